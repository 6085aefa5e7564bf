package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnImportKnowsWhatHasHappenedSinceItLastReadAHistory(t *testing.T) {
	t.Parallel()
	ctx, rita := t.Context(), testnet.Device(t, "rita")
	must(rita.CreateSpace(ctx, client.SpaceRequest{Name: "paper", NoHosts: true}))(t)
	expect := func(held bool, path, text string) {
		t.Helper()
		out, err := rita.Import(ctx, "paper", func(yield func(client.File, error) bool) {
			yield(client.File{Path: path, Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
		}, local)
		if len(out.LeftOut)+len(out.Documents) != 1 || len(out.LeftOut) == 1 != held {
			t.Fatalf("%s as %q gave %+v, %v", path, text, out, err)
		}
	}
	for i := range 8 {
		expect(false, "a", fmt.Sprint("Ships wait. ", strings.Repeat("More. ", i)))
	}
	expect(true, "a", "Ships wait. More. ") // These are the bytes of a remembered version.
	must(rita.Move(ctx, testnet.Doc("paper:a"), testnet.Doc("paper:b"), local))(t)
	rita.Write("paper:b", "We met Robin there.", client.Local)
	rita.Write("paper:b", "We met a clerk there.", client.Local)
	must(rita.Move(ctx, testnet.Doc("paper:b"), testnet.Doc("paper:c"), local))(t)
	for _, path := range []string{"a", "b", "c"} {
		expect(true, path, "We met Robin there. It rained.")
	}
	expect(false, "c", "We met a clerk there. It rained.")
}
