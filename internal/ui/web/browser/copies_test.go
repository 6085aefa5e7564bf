//go:build browser

package browser

import (
	"errors"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestUndoBringsBackNothingThatWasErased(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(draft)
	n.editor.Write(draft, "A first line.\n", client.Saved)
	named := n.editor.Write(draft, "Ines spoke.\n", client.Saved)
	n.reporter.AwaitText(draft, "Ines spoke.\n")
	b := open(t, n.reporter)
	b.click("draft.md")
	b.caretAfter("Ines")
	b.press("\b\b\b\b")
	n.editor.AwaitText(draft, " spoke.\n")
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: doc, Version: named.Version}))(t)
	testnet.Eventually(t, "the erasure to arrive", func() error {
		if slices.ContainsFunc(must(n.reporter.Log(ctx, doc))(t), func(v client.Version) bool { return v.Version == named.Version }) {
			return errors.New("the version is there")
		}
		return nil
	})
	b.until(`async () => !(await import('./draft.js')).draftOf('` + named.Resource + `').replica.undoer.canUndo()`)
	b.press("z", chromedp.ModifierCtrl)
	b.press("He")
	n.editor.AwaitText(draft, "He spoke.\n")
}

func TestAgreeingToAMoveCarriesNoEditThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	must(n.editor.CreateGroup(ctx, "Courier/desk"))(t)
	n.editor.Write("Courier/desk:plan.md", "A plan.\n", client.Saved)
	b := open(t, n.editor)
	b.click("desk")
	b.click("plan.md")
	b.click("Rename or move")
	b.set("scope", "Courier")
	b.click("Save")
	b.see("Show it to more people?")
	n.editor.Write("Courier/desk:plan.md", "A plan. Ask Ines.\n", client.Saved)
	b.click("Go ahead")
	b.see("has changed")
	if _, err := n.editor.Stat(ctx, testnet.Doc("Courier:plan.md")); client.CodeOf(err) != client.CodeNotFound {
		t.Errorf("the wider scope has it: %v", err)
	}
}
