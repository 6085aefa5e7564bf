package foldersync_test

import (
	"testing"

	"harborline/client"
)

func TestARenameLosesToADeletionThatItCrossed(t *testing.T) {
	n, ann, bob := pair(t, files{"story.md": "The clerk told us.", "kept": "1"})
	n.apart(map[*desk]func(*desk){
		ann: func(d *desk) { d.remove("story.md") },
		bob: func(d *desk) { d.rename("story.md", "final.md"); d.save(files{"back": "2"}) },
	})
	settle(files{"kept": "1", "back": "2"}, ann, bob)
}

// Such a version would be under the latest key, which those who were let in meanwhile have.
func TestAFileThatWasRenamedWhileThePeerWasOffWritesNoOldTextAgain(t *testing.T) {
	const named, cut = "The clerk told us.", "A source said so, we hear."
	_, ann, bob := pair(t, files{"story.md": named, "tip.md": "The driver."})
	tip := ann.stat("tip.md")
	bob.Stop()
	bob.rename("story.md", "final.md")
	bob.rename("tip.md", "old tip.md")
	ann.Write("news:story.md", cut, client.Saved)
	must(ann.Remove(t.Context(), client.Doc{Scope: "news", Path: "tip.md"}, client.WriteOptions{}))
	bob.Start()
	settle(files{"final.md": cut}, bob, ann)
	if log := must(ann.Log(t.Context(), client.Doc{Scope: "news", Path: "final.md"})); len(log) != 3 {
		t.Errorf("the story's history is %+v", log)
	}
	if log := must(ann.Log(t.Context(), client.Doc{Scope: "news", Resource: tip.Resource})); len(log) != 2 {
		t.Errorf("the tip's history is %+v", log)
	}
}

func TestADeletionStandsThoughAnEditArrivesBeforeItIsSeen(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": draft, "notes.md": denial})
	ann.Stop()
	ann.remove("story.md")
	his := bob.Write("news:story.md", draft+oneMoreLine, client.Saved)
	ann.Start()
	settle(files{"notes.md": denial}, bob, ann)
	if waiting := must(bob.SetAside(t.Context(), "news")); len(waiting) != 1 || waiting[0].Version != his.Version {
		t.Errorf("%+v wait for review", waiting)
	}
}

func TestADeletionCoversNoEditIfTheFilesVersionWasErased(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": sourced, "notes.md": denial})
	doc := client.Doc{Scope: "news", Path: "story.md"}
	named := must(ann.Stat(t.Context(), doc)).Version
	bob.Stop()
	bob.remove("story.md")
	cut := ann.Write(doc.String(), unsourced, client.Saved)
	must(ann.Erase(t.Context(), client.EraseRequest{Doc: doc, Version: named}))
	bob.Start()
	settle(files{"notes.md": denial}, bob, ann)
	if waiting := must(ann.SetAside(t.Context(), "news")); len(waiting) != 1 || waiting[0].Version != cut.Version {
		t.Errorf("%+v wait for review", waiting)
	}
}
