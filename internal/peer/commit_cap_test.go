package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/tools/testnet"
)

func TestAnAppendPastTheCapOnChunksIsTooLarge(t *testing.T) {
	testnet.Virtual(t, testAnAppendPastTheCapOnChunksIsTooLarge)
}

func testAnAppendPastTheCapOnChunksIsTooLarge(t *testing.T) {
	d := newDesk(t)
	d.host.Stop()
	log := testnet.Doc("desk:log")
	commit := func(pieces ...client.Piece) error {
		_, err := d.ana.Commit(t.Context(), log, pieces, local)
		return err
	}
	all, line := client.Keep(0, -1), client.NewChunk([]byte("x"))
	const first = 64
	for _, pieces := range [][]client.Piece{slices.Repeat([]client.Piece{line}, first), slices.Repeat([]client.Piece{all}, document.MaxKept/first), {all, line}} {
		if err := commit(pieces...); err != nil {
			t.Fatal(err)
		}
	}
	wantCode(t, commit(all, line), client.CodeTooLarge)
	_, err := d.ana.Chunks(t.Context(), log, "")
	wantCode(t, err, client.CodeTooLarge)
}
