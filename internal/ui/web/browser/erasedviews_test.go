//go:build browser

package browser

import (
	"bytes"
	"image"
	"image/png"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const sourceName = "Ines Duarte"

func TestErasingEmptiesEveryViewThatIsOpen(t *testing.T) {
	t.Parallel()
	views := map[string]func(b *tab){
		"history": func(b *tab) { b.click("draft.md"); b.click("History") },
		"search": func(b *tab) {
			b.press("/")
			b.press("spoke")
		},
		"comments": func(b *tab) { b.click("draft.md"); b.click("Comments"); b.seeIn(".comments", sourceName) },
	}
	for name, show := range views {
		for _, what := range []string{"document", "version", "space"} {
			t.Run(name+" "+what, func(t *testing.T) {
				t.Parallel()
				n, ctx := newNewsroom(t), t.Context()
				n.editor.Write(draft, "A source spoke.\n", client.Saved)
				slip := n.editor.Write(draft, sourceName+" spoke.\n", client.Saved)
				must(n.editor.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(draft), Text: "Is that wise?", Passage: &client.Passage{Quote: sourceName}}))(t)
				n.reporter.AwaitText(draft, sourceName+" spoke.\n")
				b := open(t, n.reporter)
				show(b)
				b.see(sourceName)
				switch what {
				case "document":
					must(n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(draft)}))(t)
				case "version":
					must(n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(draft), Version: slip.Version}))(t)
				default:
					must(n.editor.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "Courier"}))(t)
				}
				b.seeNo("body", sourceName)
			})
		}
	}
}

func TestErasingAPictureEmptiesItsOwnPage(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	var photo bytes.Buffer
	must(0, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 8, 8))))(t)
	n.editor.Write("Courier:face.png", photo.String(), client.Saved)
	b := open(t, n.reporter)
	b.click("face.png")
	b.until(`() => document.querySelector('main img')?.naturalWidth === 8`)
	must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier:face.png")}))(t)
	b.until(`() => !document.querySelector('main img')`)
}

func TestErasingAMovedStoryEmptiesTheEditorAtItsOldPlace(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, sourceName+" spoke.\n", 0, "Courts desk")[0]
	must(n.editor.CreateGroup(ctx, "Courier/Investigations"))(t)
	a.caretAfter("spoke.")
	must(n.editor.Move(ctx, testnet.Doc(draft), testnet.Doc("Courier/Investigations:draft.md"), client.WriteOptions{}))(t)
	a.see("What you had typed follows it")
	b := open(t, n.editor)
	b.click("Investigations")
	b.click("draft.md")
	b.click("Erase")
	b.seeIn("dialog", "That includes its history and comments where it was moved from")
	b.inspect("erase-moved")
	b.submit("Erase")
	a.see("This document has been erased")
	a.seeNo("body", sourceName)
}

func TestErasingClosesAChangeThatIsBeingReviewed(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, "One.\n", 0, "Courts desk")[0]
	must(n.editor.CreateGroup(ctx, "Courier/Investigations"))(t)
	there := testnet.Doc("Courier/Investigations:draft.md")
	a.typeAcrossMove(n, "One.", " "+sourceName)
	b := open(t, n.editor)
	b.click("Inbox")
	b.click("Read the change")
	b.see(sourceName)
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: there}))(t)
	b.seeNo("body", sourceName)
}

func TestErasingClosesAComparisonOfWordings(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "The director was cleared.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.cut()
	a.caretAfter("was ")
	a.write("not ")
	a.see("On this device only")
	b.selectText("cleared", 0)
	b.write("convicted")
	b.see("Saved on all hosts")
	mend()
	b.click("Compare wordings")
	b.seeIn("dialog", "convicted")
	must(n.editor.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "Courier"}))(t)
	b.seeNo("body", "convicted")
}
