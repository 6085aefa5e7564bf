package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func pathsOf(copied client.Imported) (paths []string) {
	for _, doc := range copied.Documents {
		paths = append(paths, doc.Path)
	}
	return paths
}

func TestAFolderIsCopiedThroughTheGuardAndReplacesNothing(t *testing.T) {
	n, ctx, memo, long := newPaper(t), t.Context(), signedMemo(t), strings.Repeat("A recording. ", 400_000)
	from, to := client.Selection{Doc: testnet.Doc("paper/probe:leak/")}, testnet.Doc("paper:port")
	for name, text := range map[string]string{"leak/memo.docx": memo, "leak/deep/long": long, "leak/empty": "", "leaky": "Not this."} {
		n.editor.Write("paper/probe:"+name, text, client.Local)
	}
	_, err := n.editor.Copy(ctx, from, to, local)
	held := heldFor(t, err)
	if !slices.Equal(held.Readers, []string{"Intern"}) || len(held.Warnings) == 0 || len(must(n.editor.List(ctx, "paper", client.ListOptions{}))(t)) > 0 {
		t.Fatalf("it was held with %+v, or something was copied", held)
	}
	n.editor.Write("paper/probe:leak/new", "Unseen.", client.Local)
	opts := confirmed
	opts.Base = held.Version
	_, err = n.editor.Copy(ctx, from, to, opts)
	wantCode(t, err, client.CodeConflict)

	first := must(n.editor.Copy(ctx, from, to, confirmedAndSaved))(t)
	if got := pathsOf(first); !slices.Equal(got, []string{"port/deep/long", "port/empty", "port/memo.docx", "port/new"}) {
		t.Fatalf("it copied %q", got)
	}
	n.intern.AwaitText("paper:port/memo.docx", memo)
	n.intern.AwaitText("paper:port/deep/long", long)
	n.editor.AwaitText("paper/probe:leak/new", "Unseen.")
	if again := must(n.editor.Copy(ctx, from, to, confirmed))(t); again.Documents[0].Version != first.Documents[0].Version {
		t.Error("copying again wrote another version")
	}
	n.editor.Write("paper:port/new", "Edited.", client.Local)
	_, err = n.editor.Copy(ctx, from, to, confirmed)
	wantCode(t, err, client.CodeExists)
	n.reporter.AwaitText("paper:port/new", "Edited.")

	must(n.reporter.Remove(ctx, testnet.Doc("paper:port/new"), client.WriteOptions{}))(t)
	until(t, "the deletion", func() bool { return len(must(n.editor.List(ctx, "paper", client.ListOptions{}))(t)) == 3 })
	if again, err := n.editor.Copy(ctx, from, to, confirmed); len(again.LeftOut) != 1 || err == nil {
		t.Errorf("what a colleague removed came back unasked: %+v, %v", again, err)
	}
}

func TestOnlyWhatASearchFindsIsCopied(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	message := func(body string) string {
		return "From a@example.org Mon Jan  1 10:00:00 2001\nMessage-ID: <1@example.org>\nSubject: Port\n\n" + body + "\n\n"
	}
	n.editor.Write("paper/probe:mail/inbox.mbox", message("Ines told us.")+strings.Repeat(message("The dredger."), 201), client.Local) // more than a page
	newSpace(t, n.editor, "own")
	n.editor.Write("own:note", "A dredger.", client.Local)
	from := client.Selection{Query: "dredger"}
	_, err := n.editor.Copy(ctx, client.Selection{Query: "dredger note"}, testnet.Doc("paper:found"), local)
	wantCode(t, err, client.CodeHeld)
	if got := pathsOf(must(n.editor.Copy(ctx, from, testnet.Doc("paper:found"), confirmed))(t)); len(got) != 202 || got[201] != "found/note" {
		t.Fatalf("it copied %q", got)
	}
	n.intern.AwaitText("paper:found/mail/inbox message 2.mbox", message("The dredger."))
	n.intern.AwaitText("paper:found/mail/inbox message 202.mbox", message("The dredger."))
}

func TestACopyThatCannotBeMadeIsRefused(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:a", "text", client.Saved)
	n.intern.AwaitText("paper:a", "text")
	one := client.Selection{Doc: testnet.Doc("paper:a")}
	for _, c := range []struct {
		by   *testnet.Peer
		from client.Selection
		to   string
		want client.Code
	}{
		{n.intern, one, "paper:b", client.CodeForbidden},
		{n.editor, one, "paper/@public:b", client.CodeInvalid},
		{n.editor, one, "paper:../b", client.CodeInvalid},
		{n.editor, client.Selection{}, "paper:b", client.CodeInvalid},
		{n.editor, client.Selection{Doc: one.Doc, Query: "text"}, "paper:b", client.CodeInvalid},
		{n.editor, client.Selection{Query: "absent"}, "paper:b", client.CodeNotFound},
		{n.editor, client.Selection{Doc: testnet.Doc("paper:absent/")}, "paper:b", client.CodeNotFound},
	} {
		if _, err := c.by.Copy(ctx, c.from, testnet.Doc(c.to), confirmed); client.CodeOf(err) != c.want {
			t.Errorf("%+v to %s: %v", c.from, c.to, err)
		}
	}
}

func TestACopyIntoASourcesSpaceIsCleanedAndOneOutOfItAsks(t *testing.T) {
	n, ctx, memo := newPaper(t), t.Context(), signedMemo(t)
	tips := must(n.editor.InviteSource(ctx, client.SourceRequest{Name: "heron", Confirmed: true}))(t).Scope
	n.editor.Write("paper:memo.docx", memo, client.Local)
	there := client.Doc{Scope: tips, Path: "memo.docx"}
	copied := must(n.editor.Copy(ctx, client.Selection{Doc: testnet.Doc("paper:memo.docx")}, there, confirmed))(t)
	if len(copied.Removed) == 0 || string(must(n.editor.ReadAll(ctx, there, ""))(t)) == memo {
		t.Errorf("it was not cleaned: %+v", copied)
	}
	_, err := n.editor.Copy(ctx, client.Selection{Doc: client.Doc{Scope: tips}, Query: "memo"}, testnet.Doc("paper:back"), local)
	wantCode(t, err, client.CodeHeld)
}

func TestCopyingResultsAgainCopiesNoCopyAndNothingErased(t *testing.T) {
	ctx, from := t.Context(), client.Selection{Query: "dredger"}
	for _, folder := range []string{"found/", ""} {
		p, to := testnet.Device(t, "Ann"), client.Doc{Scope: "desk", Path: folder}
		for _, name := range []string{"leak", "desk"} {
			must(p.CreateSpace(ctx, client.SpaceRequest{Name: name, NoHosts: true}))(t)
		}
		p.Write("leak:a.txt", "The dredger.", client.Local)
		p.Write("leak:in.mbox", "From a@example.org Mon Jan  1 10:00:00 2001\nMessage-ID: <1@example.org>\n\nThe dredger.\n", client.Local)
		for range 3 {
			if got := pathsOf(must(p.Copy(ctx, from, to, confirmed))(t)); !slices.Equal(got, []string{folder + "a.txt", folder + "in message 1.mbox"}) {
				t.Fatalf("it copied %q", got)
			}
		}
		must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("desk:" + folder + "a.txt")}))(t)
		if again, err := p.Copy(ctx, from, to, confirmed); len(again.LeftOut) != 1 {
			t.Errorf("an erased copy came back unasked: %+v, %v", again, err)
		}
	}
}
