package api_test

import (
	"crypto/rand"
	"io"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// desk returns a device with no other peer, and a document in its one space.
func desk(t testing.TB) (*testnet.Peer, client.Doc) {
	t.Helper()
	ana := testnet.Device(t, "Ana")
	space, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"})
	if err != nil {
		t.Fatal(err)
	}
	return ana, client.Doc{Scope: space.Space, Path: "draft"}
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func put(t testing.TB, p *testnet.Peer, doc client.Doc, content io.Reader) {
	t.Helper()
	if _, err := p.Put(t.Context(), doc, content, client.WriteOptions{Wait: client.Pending}); err != nil {
		t.Fatal(err)
	}
}
