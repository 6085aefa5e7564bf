//go:build browser

package browser

import (
	"encoding/binary"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// crowd is a Yjs update in which each of n authors types one letter into an empty text.
func crowd(first, n uint64) []byte {
	update := binary.AppendUvarint(nil, n)
	for i := range n {
		update = append(binary.AppendUvarint(append(update, 1), first+i), "\x00\x04\x01\x04text\x01x"...)
	}
	return append(update, 0)
}

// Placing the second crowd among the first takes Yjs minutes.
func TestAnEditThatIsSlowToApplyDoesNotHangTheTab(t *testing.T) {
	t.Parallel()
	const authors = 40_000
	n := newNewsroom(t)
	n.editor.Write(draft, "One.\n", client.Saved)
	held := must(n.editor.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t)
	save := client.TypedSave{Doc: client.Doc{Scope: "Courier", Resource: held.Document.Resource}, Base: held.Base, Origin: held.Origin, Since: time.Now()}
	for i, text := range []string{"First.", "What readers get."} {
		save.Text, save.Update, save.Whole = text, crowd(uint64(1+i*authors), authors), i == 0
		must(n.editor.SaveTyped(t.Context(), save))(t)
		save.Base = []string{must(n.editor.Stat(t.Context(), testnet.Doc(draft)))(t).Version}
	}
	n.reporter.AwaitText(draft, "What readers get.")
	b := open(t, n.reporter)
	b.click("draft.md")
	b.editorReads("What readers get.")
	b.caretAfter("get.")
	b.press(" More.")
	n.editor.AwaitText(draft, "What readers get. More.")
}
