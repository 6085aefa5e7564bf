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
