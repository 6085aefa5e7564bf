//go:build browser

package browser

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestACommentOnATextThatHasGrownTooLongIsNotCalledCut(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(commented, story, client.Saved)
	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(commented), Passage: &client.Passage{Quote: "the north channel"}, Text: "Which?"}))(t)
	n.editor.Write(commented, story+strings.Repeat("Filler.\n", 1<<17), client.Saved)
	b := open(t, n.editor)
	b.click("dredging.md")
	b.seeIn(".thread", "Its passage cannot be placed")
}
