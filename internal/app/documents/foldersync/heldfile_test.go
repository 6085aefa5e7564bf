package foldersync_test

import (
	"os"
	"testing"

	"harborline/client"
)

// restless runs a test twice: with the peer running through some steps, and stopped for them.
func restless(t *testing.T, name string, test func(t *testing.T, meanwhile func(d *desk, steps func()))) {
	t.Run(name+"/running", func(t *testing.T) { test(t, func(_ *desk, steps func()) { steps() }) })
	t.Run(name+"/stopped", func(t *testing.T) {
		test(t, func(d *desk, steps func()) {
			d.Stop()
			steps()
			d.Start()
		})
	})
}

// awaitOnlyHeld waits until a folder has nothing left to do but for one held file.
func (d *desk) awaitOnlyHeld(name string) {
	d.t.Helper()
	d.awaitFolder("only "+name+" to be held", func(f client.Folder) bool {
		return isAtRest(f) && len(f.Problems) == 1 && f.Problems[0].Kind == client.ProblemHeld && f.Problems[0].Path == name
	})
}

func TestAHeldSaveChangesNothingWhereverItGoes(t *testing.T) {
	const stale = withName + oneMoreLine
	// Each returns where the held file ends up.
	for how, then := range map[string]func(first, second *desk) (*desk, string){
		"renamed": func(d, _ *desk) (*desk, string) {
			d.rename("story.md", "mine.md")
			return d, "mine.md"
		},
		"renamed and saved anew": func(d, _ *desk) (*desk, string) {
			d.rename("story.md", "mine.md")
			d.replace("mine.md", stale+"More.\n")
			return d, "mine.md"
		},
		"put over another": func(d, _ *desk) (*desk, string) {
			d.rename("story.md", "other.md")
			return d, "other.md"
		},
		"dragged": func(d, second *desk) (*desk, string) {
			d.drag("story.md", second)
			return second, "story.md"
		},
		"dragged and saved anew": func(d, second *desk) (*desk, string) {
			d.replace("story.md", stale+"More.\n")
			check(d.t, os.Rename(d.path("story.md"), second.path("mine.md")))
			return second, "mine.md"
		},
	} {
		restless(t, how, func(t *testing.T, meanwhile func(*desk, func())) {
			_, ann, bob, second := withSecond(t, files{"story.md": withName, "other.md": storyText}, false)
			want := files{"story.md": withoutName, "other.md": storyText}
			bob.save(story(withoutName))
			settle(want, ann, bob)
			before := ann.stat("story.md").Version
			ann.replace("story.md", stale)
			ann.awaitOnlyHeld("story.md")
			var in *desk
			var name string
			meanwhile(ann, func() { in, name = then(ann, second) })
			in.awaitOnlyHeld(name)
			ann.awaitFolder("it to come to rest", isAtRest)
			in.discard(name)
			settle(want, ann, bob)
			if settle(files{}, second); ann.stat("story.md").Version != before {
				t.Error("the story has changed")
			}
			ann.wantDocuments("other.md", "story.md")
		})
	}
}

func TestAHeldSaveThatIsCorrectedAfterARenameOrADragIsItsDocuments(t *testing.T) {
	const corrected = withoutName + oneMoreLine
	for _, dragged := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			_, ann, bob, second := withSecond(t, story(withName), false)
			bob.save(story(withoutName))
			settle(story(withoutName), ann, bob)
			resource, in := ann.stat("story.md").Resource, ann
			ann.replace("story.md", withName+oneMoreLine)
			ann.awaitOnlyHeld("story.md")
			if dragged {
				in = second
			}
			check(t, os.Rename(ann.path("story.md"), in.path("mine.md")))
			in.awaitOnlyHeld("mine.md")
			in.replace("mine.md", corrected)
			if dragged {
				ann.AwaitText("news/second:mine.md", corrected)
				ann.awaitEnd(resource, client.MovedAway)
			} else if ann.AwaitText("news:mine.md", corrected); ann.stat("mine.md").Resource != resource {
				t.Error("it is another document")
			}
		})
	}
}

func TestAHeldFileThatIsDraggedBackIsItsDocumentsAgain(t *testing.T) {
	const edited = secretText + " He keeps a ledger."
	for how, c := range map[string]struct {
		change     func(wide *desk)
		name, text string
	}{
		"renamed":    {func(d *desk) { d.rename("tip.md", "clerk.md") }, "clerk.md", secretText},
		"edited":     {saving(files{"tip.md": edited}), "tip.md", edited},
		"saved anew": {func(d *desk) { d.replace("tip.md", edited) }, "tip.md", edited},
		"both":       {func(d *desk) { d.replace("tip.md", edited); d.rename("tip.md", "clerk.md") }, "clerk.md", edited},
	} {
		restless(t, how, func(t *testing.T, meanwhile func(*desk, func())) {
			_, ann, bob, narrow := withSecond(t, files{}, false)
			narrow.save(files{"tip.md": secretText})
			ann.AwaitText("news/second:tip.md", secretText)
			settle(files{"tip.md": secretText}, narrow)
			before := must(ann.List(t.Context(), "news/second", client.ListOptions{}))
			narrow.drag("tip.md", ann)
			ann.awaitOnlyHeld("tip.md")
			narrow.awaitProblem(client.ProblemUnsent, "tip.md")
			meanwhile(ann, func() {
				c.change(ann)
				ann.drag(c.name, narrow)
			})
			ann.AwaitText("news/second:"+c.name, c.text)
			settle(files{c.name: c.text}, narrow)
			settle(files{}, ann, bob)
			if after := must(ann.List(t.Context(), "news/second", client.ListOptions{Deleted: true})); len(after) != 1 || after[0].Resource != before[0].Resource {
				t.Errorf("the first place lists %+v", after)
			}
		})
	}
}

func TestASaveOfAnErasedVersionStaysHeldWhereverItGoes(t *testing.T) {
	for _, how := range []string{"renamed", "dragged"} {
		restless(t, how, func(t *testing.T, meanwhile func(*desk, func())) {
			n, ann, bob, second := withSecond(t, story(withName), false)
			bob.Stop()
			eve, named := n.member("Eve", client.Admin, false), ann.stat("story.md").Version
			eve.AwaitText("news:story.md", withName)
			ann.Stop()
			eve.Write("news:story.md", withoutName, client.Saved)
			eve.erase("story.md", named)
			eve.Write("news:later", "1", client.Saved)
			ann.save(story(withName + oneMoreLine))
			ann.Start()
			ann.awaitOnlyHeld("story.md")
			in := map[string]*desk{"renamed": ann, "dragged": second}[how]
			meanwhile(ann, func() { check(t, os.Rename(ann.path("story.md"), in.path("mine.md"))) })
			in.awaitOnlyHeld("mine.md")
			ann.awaitFile("story.md", withoutName)
		})
	}
}

func TestASaveThatLacksAColleaguesWordsStaysHeldInAnotherFolder(t *testing.T) {
	_, ann, bob, second := withSecond(t, story(draft), false)
	bob.save(story(draft + denial))
	settle(story(draft+denial), ann, bob)
	ann.replace("story.md", "Breaking.\n\n"+draft)
	ann.awaitOnlyHeld("story.md")
	ann.drag("story.md", second)
	second.awaitOnlyHeld("story.md")
	ann.awaitProblem(client.ProblemUnsent, "story.md")
	ann.Stop()
	second.replace("story.md", "Breaking now.\n\n"+draft)
	ann.Start()
	second.awaitOnlyHeld("story.md")
	second.replace("story.md", "Breaking now.\n\n"+draft+denial)
	ann.AwaitText("news/second:story.md", "Breaking now.\n\n"+draft+denial)
}
