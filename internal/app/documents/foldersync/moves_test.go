package foldersync_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
)

func form(who string) string { return "Interview with " + who + "\n\nConsent:\n\nNotes:\n" }

func agreed(who string) string {
	return "Interview with " + who + "\n\nConsent: may be named\n\nNotes:\n"
}

// replace saves a file as most editors do, so that it is another file with the same name.
func (d *desk) replace(name, text string) {
	d.t.Helper()
	d.save(files{name + ".tmp": text})
	d.rename(name+".tmp", name)
}

// Bob notes the consent of Ida, in 1.md, while Ann rearranges the files.
func TestAFileThatIsMovedIntoADirectoryWhileThatIsListedKeepsItsDocument(t *testing.T) {
	slow.Test(t)
	const moved = 100
	before, after := files{}, files{}
	for i := range moved {
		text := fmt.Sprint(i)
		before[fmt.Sprintf("old/%d/stays", i)], before["moves"+text] = "", text
		after[fmt.Sprintf("new/%d/stays", i)], after[fmt.Sprintf("new/%d/moved", i)] = "", text
	}
	_, ann, bob := pair(t, before)
	var documents []string
	for i := range moved {
		documents = append(documents, ann.stat(fmt.Sprint("moves", i)).Resource)
	}
	bob.rename("old", "new")
	for i := range moved {
		bob.rename(fmt.Sprint("moves", i), fmt.Sprintf("new/%d/moved", i))
		time.Sleep(100 * time.Microsecond) // This spreads the moves over the listing.
	}
	ann.awaitEach(after)
	settle(after, ann, bob)
	for i, document := range documents {
		if ann.stat(fmt.Sprintf("new/%d/moved", i)).Resource != document {
			t.Errorf("file %d became a new document", i)
		}
	}
}

func TestAnEditFollowsItsFileThroughAnyShuffle(t *testing.T) {
	for what, c := range map[string]struct {
		shuffle func(*desk)
		want    files
	}{
		"renumbered": {func(d *desk) {
			d.rename("2.md", "3.md")
			d.rename("1.md", "2.md")
			d.save(files{"1.md": form("Kim")})
		}, files{"1.md": form("Kim"), "2.md": agreed("Ida"), "3.md": form("Joe")}},
		"renumbered by copying": {func(d *desk) {
			d.save(files{"3.md": form("Joe"), "2.md": form("Ida"), "1.md": form("Kim")})
		}, files{"1.md": form("Kim"), "2.md": agreed("Ida"), "3.md": form("Joe")}},
		"swapped": {func(d *desk) {
			d.rename("1.md", "spare")
			d.rename("2.md", "1.md")
			d.rename("spare", "2.md")
		}, files{"1.md": form("Joe"), "2.md": agreed("Ida")}},
		"renamed and edited": {func(d *desk) {
			d.rename("1.md", "Ida.md")
			d.save(files{"Ida.md": form("Ida") + "\nCall back.\n", "1.md": form("Kim")})
		}, files{"1.md": form("Kim"), "Ida.md": agreed("Ida") + "\nCall back.\n", "2.md": form("Joe")}},
		"copied and edited": {func(d *desk) {
			d.save(files{"copy.md": form("Ida"), "1.md": form("Ida") + "\nCall back.\n"})
		}, files{"1.md": agreed("Ida") + "\nCall back.\n", "copy.md": form("Ida"), "2.md": form("Joe")}},
		"overwritten": {func(d *desk) { d.rename("2.md", "1.md") }, files{"1.md": form("Joe"), "": agreed("Ida")}},
		"renumbered and saved anew": {func(d *desk) {
			d.rename("2.md", "3.md")
			d.rename("1.md", "2.md")
			d.save(files{"1.md": form("Kim")})
			d.replace("2.md", form("Ida")+"\nCall back.\n")
		}, files{"1.md": form("Kim"), "2.md": form("Ida") + "\nCall back.\n", "3.md": form("Joe"), "": agreed("Ida")}},
	} {
		t.Run(what, func(t *testing.T) {
			n, ann, bob := pair(t, files{"1.md": form("Ida"), "2.md": form("Joe")})
			n.apart(map[*desk]func(*desk){ann: c.shuffle, bob: saving(files{"1.md": agreed("Ida")})})
			if _, clashes := c.want[""]; clashes { // two documents then have one name
				bob.acceptLeftBehind()
				converge(having(slices.Collect(maps.Values(c.want))...), ann, bob)
			} else {
				settle(c.want, ann, bob)
			}
		})
	}
}

func TestARenumberingIsFollowedAsItHappens(t *testing.T) {
	start, want := files{}, files{"0.md": form("Kim")}
	const count = 50
	for i := range count {
		start[fmt.Sprint(i, ".md")], want[fmt.Sprint(i+1, ".md")] = form(fmt.Sprint(i)), form(fmt.Sprint(i))
	}
	_, ann, bob := pair(t, start)
	first, last := ann.stat("0.md").Resource, ann.stat(fmt.Sprint(count-1, ".md")).Resource
	for i := count; i > 0; i-- {
		bob.rename(fmt.Sprint(i-1, ".md"), fmt.Sprint(i, ".md"))
	}
	bob.save(files{"0.md": form("Kim")})
	settle(want, ann, bob)
	if ann.stat("1.md").Resource != first || ann.stat(fmt.Sprint(count, ".md")).Resource != last {
		t.Error("the documents stayed with their names")
	}
	ann.wantVersions("0.md", 1)
	ann.wantVersions("25.md", 2)
}

func TestAnEditFollowsARenamedDirectory(t *testing.T) {
	n, ann, bob := pair(t, files{"old/story.md": "One.\n\nTwo.\n", "ida/notes.md": form("Ida")})
	n.apart(map[*desk]func(*desk){
		ann: saving(files{"old/story.md": "First.\n\nTwo.\n", "ida/notes.md": agreed("Ida")}),
		bob: func(d *desk) {
			d.rename("old", "new")
			d.replace("new/story.md", "One.\n\nSecond.\n")
			// This directory may get the number of the one that is deleted, but is not that one.
			d.remove("ida")
			d.save(files{"kim/notes.md": form("Kim")})
		},
	})
	ann.acceptLeftBehind()
	settle(files{"new/story.md": "First.\n\nSecond.\n", "ida/notes.md": agreed("Ida"), "kim/notes.md": form("Kim")}, ann, bob)
}

func TestSavingThroughASyncedNameKeepsTheDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": "0"})
	resource := ann.stat("story.md").Resource
	for i, name := range []string{"story.md.new", "sedAbc123", "story (1).md"} {
		text := fmt.Sprint("text ", i)
		bob.save(files{name: text})
		ann.AwaitText("news:"+name, text)
		bob.rename(name, "story.md")
		if settle(files{"story.md": text}, ann, bob); ann.stat("story.md").Resource != resource {
			t.Fatalf("a save by way of %s made a new document", name)
		}
	}
}

// The rename takes several batches, and the peer stops in the middle of them.
func TestARenameOfManyFilesKeepsEveryHistory(t *testing.T) {
	slow.Test(t)
	const count = 5000
	all := files{}
	for i := range count {
		all[fmt.Sprintf("top/%d/%d", i/100, i)] = fmt.Sprint(i % 10)
	}
	ann := newNewsroom(t).ann
	ann.save(all)
	ann.awaitFileCount(count)
	before := ann.resources()
	ann.rename("top", "renamed")
	ann.AwaitText("news:renamed/0/0", "0")
	ann.Stop()
	ann.Start()
	for _, name := range slices.Sorted(maps.Keys(all)) { // One wait for them all would test its speed.
		if strings.HasSuffix(name, "99") {
			ann.AwaitText("news:renamed"+name[len("top"):], all[name])
		}
	}
	ann.awaitFileCount(count)
	after := ann.resources()
	for name, resource := range before {
		if got := after["renamed"+name[len("top"):]]; got != resource || len(after) != count {
			t.Fatalf("%s is now the document %q, one of %d", name, got, len(after))
		}
	}
	if _, err := os.Stat(ann.path("top")); err == nil {
		t.Error("some files came back under their old names")
	}
}

func TestDeletingOneOfTwoHardLinksLeavesTheOthersDocument(t *testing.T) {
	for how, text := range map[string]string{"unchanged": form("nobody"), "edited": form("Kim")} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"blank.md": form("nobody"), "form.md": form("nobody")})
			before := ann.stat("form.md").Resource
			ann.Stop()
			ann.remove("form.md")
			check(t, os.Link(ann.path("blank.md"), ann.path("form.md")))
			ann.Start()
			ann.awaitState(client.FolderInSync)
			ann.Stop()
			ann.remove("blank.md")
			ann.save(files{"form.md": text})
			ann.Start()
			if settle(files{"form.md": text}, ann, bob); ann.stat("form.md").Resource != before {
				t.Error("the document of the deleted file has taken the name")
			}
		})
	}
}

// Each name keeps its bytes, size and date, and gets the inode that the other had, as on a stick that is plugged in again.
func TestFilesThatAreNumberedAnewKeepTheirDocuments(t *testing.T) {
	want := files{"ida.md": form("Ida"), "joe.md": form("Joe")}
	_, ann, bob := pair(t, want)
	before := ann.resources()
	ann.Stop()
	old := ann.backUp()
	ann.rename("ida.md", "spare")
	ann.rename("joe.md", "ida.md")
	ann.rename("spare", "joe.md")
	old.putBack(ann, true, "ida.md", "joe.md")
	ann.Start()
	if settle(want, ann, bob); !maps.Equal(ann.resources(), before) {
		t.Error("the files have swapped documents")
	}
	ann.wantVersions("ida.md", 1)
}
