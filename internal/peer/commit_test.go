package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestACommitThatKeepsChunksSaysWhyItsDocumentIsNotHere(t *testing.T) {
	testnet.Virtual(t, testACommitThatKeepsChunksSaysWhyItsDocumentIsNotHere)
}

func testACommitThatKeepsChunksSaysWhyItsDocumentIsNotHere(t *testing.T) {
	d := newDesk(t)
	d.admit(client.Write)
	d.ben.Stop()
	d.ana.Write("desk:other", "one", client.Saved)
	d.ana.Stop()
	d.host.Stop()
	d.ben.Start()
	commit := func(doc string) error {
		_, err := d.ben.Commit(t.Context(), testnet.Doc(doc), []client.Piece{client.Keep(0, 1), client.NewChunk([]byte(" two"))}, local)
		return err
	}
	wantCode(t, commit("desk:other"), client.CodeUnavailable)

	d.host.Start()
	d.ben.AwaitText("desk:other", "one")
	d.ben.AwaitStatus("to be in sync", func(s client.Status) bool { return s.Spaces[0].State == client.InSync })
	wantCode(t, commit("desk:nowhere"), client.CodeInvalid)
	if err := commit("desk:other"); err != nil {
		t.Fatal(err)
	}
	d.ben.AwaitText("desk:other", "one two")
}
