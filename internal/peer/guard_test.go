package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnImportAsksBeforeItWritesAnyFile(t *testing.T) {
	const statement = "The statement of the clerk, as he gave it."
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper/probe:statement.md", statement, client.Saved)
	n.editor.AwaitText("paper/probe:statement.md", statement)
	texts := []string{"A call with Ines.", "", strings.Repeat("Another call. ", 100_000), statement, "A last call."}
	files := func(yield func(client.File, error) bool) {
		for i, text := range texts {
			if !yield(client.File{Path: fmt.Sprint(i), Size: int64(len(text)), Content: strings.NewReader(text)}, nil) {
				return
			}
		}
	}
	heldFor(t, errorOf(n.editor.Import(ctx, "paper", files, unasked)))
	heldFor(t, n.editor.CheckPut(ctx, testnet.Doc("paper:3"), strings.NewReader(statement)))
	must(0, n.editor.CheckPut(ctx, testnet.Doc("paper:2"), strings.NewReader(texts[2])))(t)
	if docs := must(n.editor.List(ctx, "paper", client.ListOptions{}))(t); len(docs) > 0 {
		t.Fatalf("before consent, the space has %d files", len(docs))
	}
	texts[3] = "Nothing to ask about."
	must(n.editor.Import(ctx, "paper", files, unasked))(t)
	for i, text := range texts {
		n.intern.AwaitText(fmt.Sprint("paper:", i), text)
	}
}

func TestEveryWayOutWarnsOfALockFile(t *testing.T) {
	n, ctx, lock := newPaper(t), t.Context(), testnet.Doc("paper/probe:case/.~lock.questions.txt#")
	n.editor.Write(lock.String(), "Ann Lindqvist,ann-laptop", client.Saved)
	folder, wide := testnet.Doc("paper/probe:case/"), testnet.Doc("paper:case/")
	for way, warnings := range map[string][]client.Warning{
		"copy":             heldFor(t, errorOf(n.editor.Copy(ctx, client.Selection{Doc: folder}, wide, unasked))).Warnings,
		"move":             heldFor(t, errorOf(n.editor.Move(ctx, lock, testnet.Doc("paper:notes.txt"), unasked))).Warnings,
		"move of a folder": heldFor(t, errorOf(n.editor.MoveTree(ctx, folder, wide, unasked))).Warnings,
		"publish":          must(n.editor.Publish(ctx, client.PublishRequest{Doc: lock}))(t).Warnings,
		"share":            heldFor(t, errorOf(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: lock, Who: "Intern", Level: client.Read}))).Warnings,
	} {
		if len(warnings) != 1 || warnings[0].Field != "its name" {
			t.Errorf("%s warns of %+v", way, warnings)
		}
	}
}

func TestTheGuardAsksBeforeAGuestGetsADraftFromBeforeHisShare(t *testing.T) {
	const named, cut, later = "The invoices came from Ines.", "The invoices came from a clerk.", "The invoices came from a clerk in May."
	c, ctx, questions := newColleagues(t), t.Context(), testnet.Doc("news:questions.md")
	gus := testnet.Device(t, "Gus", c.host)
	download := func(text string) {
		c.ana.Write("news:story.md", text, client.Saved)
		c.ana.AwaitText("news:story.md", text)
	}
	download(named)
	download(cut)
	c.ana.Write(questions.String(), "May we say so?", client.Saved)
	for _, doc := range []client.Doc{testnet.Doc("news:story.md"), questions} {
		must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: doc, Who: gus.Self.Card, Level: client.Read}))(t)
	}
	download(named + " Or Ivo.") // With no admin online, the guest would have been passed only the next.
	download(later)
	heldFor(t, errorOf(c.ana.Put(ctx, questions, strings.NewReader(named+" Or Ivo."), unasked)))
	heldFor(t, errorOf(c.ana.Put(ctx, questions, strings.NewReader(named), unasked)))
	for _, given := range []string{cut, later} {
		must(c.ana.Put(ctx, questions, strings.NewReader(given), unasked))(t)
	}
}

func TestDamageHidesNoGuestFromTheGuard(t *testing.T) {
	t.Parallel()
	const memo = "The clerk is called Ines."
	ana, disk, current := redactAlone(t)
	must(ana.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc("paper:tip"), Who: testnet.Device(t, "Gus").Self.Card, Level: client.Read}))(t)
	ana.Write("paper:memo", memo, client.Local)
	ana.AwaitText("paper:memo", memo)
	sealed := must(ana.Running.Hosting.Node.Reader.Item(located(t, ana, "paper:tip").Scope.Space, current))(t).Sealed
	ana.Stop()
	rotFirst(disk, sealed)
	heldFor(t, errorOf(ana.Start().Put(t.Context(), testnet.Doc("paper:tip"), strings.NewReader(memo), local)))
}
