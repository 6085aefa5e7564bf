package foldersync_test

import (
	"os"
	"testing"

	"harborline/client"
)

func TestWorkWithTheNameOfALeftoverIsSentOrListed(t *testing.T) {
	_, ann, bob := pair(t, files{"story/one.md": "1"})
	resource := ann.stat("story/one.md").Resource
	sent := files{"cases/4913/filing.pdf": "a", "4913": "b", "#metoo#/notes.md": "c", "drafts~/one.md": "d", "Report.part/one.md": "e", "~$/x": "f", ".env.backup": "l", ".notes.2026Q1": "n", ".list.csv.Draft2": "o"}
	listed := files{"Report 2.part": "g", "~$100 budget.txt": "h", "._notes.md": "i", "code/.git/config": "j", ".harborline-notes": "k", ".list.csv.Ab12Cd": "m"}
	bob.save(sent)
	bob.save(listed)
	check(t, os.WriteFile(bob.path(".list.csv.Draft3"), []byte("p"), 0o600)) // as rsync makes it
	bob.rename("story", "story~")
	for _, name := range []string{"Report 2.part", "~$100 budget.txt", "._notes.md", "code/.git", ".harborline-notes", ".list.csv.Ab12Cd", ".list.csv.Draft3"} {
		bob.awaitProblem(client.ProblemSkipped, name)
	}
	sent["story~/one.md"] = "1"
	settle(sent, ann)
	if ann.stat("story~/one.md").Resource != resource {
		t.Error("the rename made a new document")
	}
}

func TestANameThatIsLeftOutDeletesNothing(t *testing.T) {
	start := files{"a.md": "1", "b.md": "2", "dir/c.md": "3", "d.md": "4", "gone.md": "5"}
	_, ann, bob := pair(t, start)
	bob.rename("a.md", "a.md~")
	bob.rename("b.md", "b.part")
	bob.save(files{"b.part": "2, edited"})
	bob.rename("dir", ".svn")
	bob.rename("d.md", "d\u202e.md")
	bob.remove("gone.md")
	delete(start, "gone.md")
	bob.awaitFiles(files{"a.md": "1", "a.md~": "1", "b.md": "2", "b.part": "2, edited", "dir/c.md": "3", ".svn/c.md": "3", "d.md": "4", "d\u202e.md": "4"})
	settle(start, ann)
	for name := range start {
		ann.wantVersions(name, 1)
	}
}

func TestLeftoversBlockNoDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"one.pages/index": "1", "two.pages/index": "2", "three.pages/index": "3", "gone/index": "4"})
	bob.save(files{"one.pages/.DS_Store": "\x00", "three.pages/index~": "a backup", "gone/Thumbs.db": "\x00", "drafts~": "another"})
	check(t, os.MkdirAll(bob.path("two.pages/Data/empty"), 0o755))
	want := files{"one.pages": "one", "two.pages": "two", "three.pages": "three", "drafts~/a": "inside"}
	for _, name := range []string{"one.pages", "two.pages", "three.pages", "gone"} {
		ann.remove(name)
	}
	ann.save(want)
	for name, text := range want {
		bob.awaitFile(name, text)
	}
	// What may be the user's has only moved aside.
	converge(having("one", "two", "three", "inside", "a backup", "another"), bob)
}

// The filesystem of this test tells all names apart, as NTFS does these two, while the folder expects it not to.
func TestTwoFilesWhoseNamesFoldAlikeAreBothKept(t *testing.T) {
	n, ann, _ := pair(t, files{"Maße.txt": "sizes"})
	cat := n.member("Cat", client.Write, true).add("news")
	settle(files{"Maße.txt": "sizes"}, cat)
	cat.save(files{"Masse.txt": "mass"})
	if got := converge(having("sizes", "mass"), ann, cat); got["Maße.txt"] != "sizes" {
		t.Errorf("got %q", got)
	}
	ann.wantVersions("Maße.txt", 1)
}

func TestAFileThatIsStillReceivedUnderRsyncsNameIsNoDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"list.csv": "name"})
	file := must(os.Create(bob.path(".list.csv.AB12CD")))
	must(file.WriteString("name, Robin"))
	bob.awaitProblem(client.ProblemInUse, ".list.csv.AB12CD")
	bob.rename(".list.csv.AB12CD", "list.csv")
	check(t, file.Close())
	settle(files{"list.csv": "name, Robin"}, ann, bob)
	ann.wantDocuments("list.csv")
}
