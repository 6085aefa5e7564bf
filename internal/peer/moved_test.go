package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func deletedIn(t *testing.T, p *testnet.Peer, scope string) []client.Document {
	t.Helper()
	return slices.DeleteFunc(must(p.List(t.Context(), scope, client.ListOptions{Deleted: true}))(t), func(doc client.Document) bool { return !doc.Deleted })
}

func TestErasingAMovedDocumentErasesTheHistoryThatItLeftBehind(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
	n.reporter.Write("paper:story.md", "Ines told us.", client.Saved)
	n.editor.AwaitText("paper:story.md", "Ines told us.")
	n.intern.AwaitText("paper:story.md", "Ines told us.")
	n.intern.Stop()
	link := n.publish("paper:story.md").Link
	must(n.editor.Move(ctx, testnet.Doc("paper:story.md"), testnet.Doc("paper/probe:story.md"), confirmed))(t)
	must(n.editor.Move(ctx, testnet.Doc("paper/probe:story.md"), testnet.Doc("archive:story.md"), confirmed))(t)

	if whole := must(n.editor.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "archive", DryRun: true}))(t); !strings.Contains(strings.Join(whole.Stays, " "), "left in paper/probe") {
		t.Errorf("deleting the space would leave %q", whole.Stays)
	}
	preview := must(n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("archive:story.md"), DryRun: true}))(t)
	if !slices.Equal(preview.MovedFrom, []string{"paper", "paper/probe"}) || len(preview.Stays) > 0 || len(deletedIn(t, n.editor, "paper")) != 1 {
		t.Errorf("the preview is %+v", preview)
	}
	erased := must(n.editor.Erase(ctx, eraseOf("archive:story.md", "")))(t)
	if !slices.ContainsFunc(erased.Pending, func(h client.Holder) bool { return h.Name == "Intern" }) {
		t.Errorf("a reader of the old place is away, and the erasure is %+v", erased)
	}
	n.intern.Start()
	n.serves(link, "")
	until(t, "the old places to have nothing", func() bool {
		return len(deletedIn(t, n.reporter, "paper"))+len(deletedIn(t, n.reporter, "paper/probe"))+len(must(n.intern.List(ctx, "paper", client.ListOptions{Deleted: true}))(t)) == 0
	})
}

func TestAWriterIsToldOfTheHistoryThatTheyCannotErase(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:story.md", "The editor's.", client.Saved)
	n.reporter.AwaitText("paper:story.md", "The editor's.")
	must(n.reporter.Move(ctx, testnet.Doc("paper:story.md"), testnet.Doc("paper/probe:story.md"), confirmed))(t)
	erased := must(n.reporter.Erase(ctx, eraseOf("paper/probe:story.md", "")))(t)
	if len(erased.MovedFrom) > 0 || len(erased.Stays) != 1 || !strings.Contains(erased.Stays[0], "its history in paper") || len(deletedIn(t, n.reporter, "paper")) != 1 {
		t.Errorf("the erasure is %+v", erased)
	}
}

func TestTakingDownADocumentThatWasMovedToThePublicKeepsItsPrivateHistory(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:story.md", "A story.", client.Saved)
	must(n.editor.Move(ctx, testnet.Doc("paper:story.md"), testnet.Doc("paper/@public:story.md"), confirmed))(t)
	if erased := must(n.editor.Erase(ctx, eraseOf("paper/@public:story.md", "")))(t); len(erased.Stays) != 1 || len(deletedIn(t, n.editor, "paper")) != 1 {
		t.Errorf("the erasure is %+v", erased)
	}
}

// syncedFile syncs a scope, and returns where one of its documents is once it has come.
func syncedFile(t *testing.T, p *testnet.Peer, scope, name string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), name)
	must(p.AddFolder(t.Context(), filepath.Dir(file), scope))(t)
	testnet.Eventually(t, "the file", func() error { _, err := os.Stat(file); return err })
	return file
}

func awaitFolderProblem(t *testing.T, p *testnet.Peer, kind client.ProblemKind, name string) {
	t.Helper()
	until(t, "the folder to list "+name, func() bool {
		return slices.ContainsFunc(must(p.Folders(t.Context()))(t), func(f client.Folder) bool {
			return slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool { return p.Kind == kind && p.Path == name })
		})
	})
}

func TestAPublishedFileThatLeavesItsFolderKeepsItsLinkOrSaysSo(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:story.md", "A story.", client.Saved)
	n.editor.Write("paper/probe:notes.md", "Notes.", client.Saved)
	link := n.publish("paper:story.md").Link
	from, to := syncedFile(t, n.editor, "paper", "story.md"), filepath.Join(filepath.Dir(syncedFile(t, n.editor, "paper/probe", "notes.md")), "story.md")
	must(0, os.Link(from, to))(t) // A drag whose first half is seen first.
	n.reporter.AwaitText("paper/probe:story.md", "A story.")
	must(0, os.Remove(from))(t)
	until(t, "the link to follow", func() bool {
		_, err := n.editor.PublicCopy(ctx, testnet.Doc("paper/probe:story.md"))
		return err == nil
	})
	n.serves(link, "A story.")

	must(0, os.Remove(to))(t)
	awaitFolderProblem(t, n.editor, client.ProblemWithdrawn, "story.md")
	n.serves(link, "")
}

func TestErasingADraggedFileTellsOfTheHistoryThatTheEraserCannotSee(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	outsider := testnet.Device(t, "Outsider", n.host)
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Hosts: []string{n.host.Self.Card}}))(t)
	n.editor.Write("paper:story.md", "A story.", client.Saved)
	n.editor.Write("desk:notes.md", "Notes.", client.Saved)
	from, to := syncedFile(t, n.editor, "paper", "story.md"), filepath.Join(filepath.Dir(syncedFile(t, n.editor, "desk", "notes.md")), "story.md")
	must(0, os.Rename(from, to))(t)
	n.editor.AwaitText("desk:story.md", "A story.")
	n.editor.Share(outsider, "desk", client.Admin)
	outsider.AwaitText("desk:story.md", "A story.")
	if erased := must(outsider.Erase(ctx, eraseOf("desk:story.md", "")))(t); len(erased.Stays) != 1 || !strings.Contains(erased.Stays[0], "moved from") {
		t.Errorf("the erasure is %+v", erased)
	}
}

func TestNeitherAFilesDateNorItsDragTiesAnAliasToItsPerson(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	admitSource(t, c.ana, "harbour")
	then := time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
	must(c.ana.Put(ctx, testnet.Doc("harbour:tip.md"), strings.NewReader("A tip."), client.WriteOptions{Time: then}))(t)
	if tip := must(c.ana.Stat(ctx, testnet.Doc("harbour:tip.md")))(t); tip.Time.Equal(then) {
		t.Error("the source can see the file's date")
	}
	c.ana.Write("news:story.md", "A story.", client.Saved)
	from, to := syncedFile(t, c.ana, "harbour", "tip.md"), filepath.Join(filepath.Dir(syncedFile(t, c.ana, "news", "story.md")), "tip.md")
	must(0, os.Link(from, to))(t)
	awaitFolderProblem(t, c.ana, client.ProblemHeld, "tip.md")
	must(c.ana.AllowFile(ctx, to))(t)
	c.ana.AwaitText("news:tip.md", "A tip.")
	must(0, os.Remove(from))(t)
	until(t, "the deletion", func() bool { return len(deletedIn(t, c.ana, "harbour")) > 0 })
	if log := must(c.ana.Log(ctx, testnet.Doc("harbour:tip.md")))(t); slices.ContainsFunc(log, func(v client.Version) bool { return v.Action == client.MovedAway }) {
		t.Errorf("the source's space names the newsroom's document: %+v", log)
	}
}
