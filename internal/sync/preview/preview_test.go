package preview

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// version signs a version of one of several documents, with one blob.
func version(t *testing.T, document byte, blob []byte) *item.Item {
	t.Helper()
	it, err := item.Sign(identity.NewDevice(identity.NewRecovery()), item.Body{Stamp: item.Stamp{Heads: []authority.RecordID{{1}}}, Kind: item.Version,
		Epoch: item.ID{1}, Nonce: [32]byte{document}, Blobs: []item.Blob{{ID: item.HashBlob(blob), Size: uint32(len(blob))}}})
	if err != nil {
		t.Fatal(err)
	}
	return it
}

func (s *Scope) show(t *testing.T, head *item.Item, blobs []byte) {
	t.Helper()
	if err := errors.Join(s.AddHead(head, blobs), s.AddPage([]protocol.Previewed{{Resource: head.Resource, Heads: []item.ID{head.ID}}})); err != nil {
		t.Fatal(err)
	}
}

func TestMemoryFollowsTheDocumentsAndNotTheirChanges(t *testing.T) {
	var s Scope
	blob := make([]byte, 200<<10)
	first := version(t, 1, blob)
	s.show(t, first, blob)
	once := s.bytes
	for range 200 {
		s.show(t, version(t, 1, blob), blob)
	}
	if s.bytes != once || s.fetched.bytes > maxFetchedBytes || s.Item(first.ID) != nil {
		t.Errorf("it takes %d bytes for a list that took %d, and %d besides", s.bytes, once, s.fetched.bytes)
	}
}

func TestANewListDropsWhatItLeavesOutOnlyOnceItIsComplete(t *testing.T) {
	var s Scope
	stays, goes := version(t, 1, []byte("a")), version(t, 2, []byte("b"))
	s.show(t, stays, nil)
	s.show(t, goes, nil)
	s.Begin()
	s.show(t, stays, nil)
	if _, named := s.Document(goes.Resource); !named {
		t.Error("a document went while the list was coming")
	}
	if gone := s.Complete(); !slices.Equal(gone, []item.ResourceID{goes.Resource}) || !slices.Equal(s.Resources(), []item.ResourceID{stays.Resource}) {
		t.Errorf("%v went, and %v stay", gone, s.Resources())
	}
}

func TestABlobIsFoundOnlyInItsOwnDocumentAndUntilItIsErased(t *testing.T) {
	var s Scope
	data := []byte("ciphertext")
	head := version(t, 1, data)
	origin := item.Origin{Item: head.ID}
	s.show(t, head, nil)
	if _, found := s.Blob(head.Resource, origin); found {
		t.Error("a bare head has its blob")
	}
	s.AddFetched(head, data)
	if blob, found := s.Blob(head.Resource, origin); !found || !bytes.Equal(blob.Data(), data) {
		t.Error("the fetched blob is not found")
	}
	if _, found := s.Blob(item.ResourceID{9}, origin); found {
		t.Error("another document reaches the blob")
	}
	if s.Erase(head.Resource, func(*item.Item) bool { return true }); s.Item(head.ID) != nil {
		t.Error("the erased head is still here")
	}
}
