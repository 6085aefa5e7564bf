package foldersync

import (
	"syscall"
	"testing"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

func TestAFailedReadCostsAnOldIndexNoLength(t *testing.T) {
	x, err := openIndex(store.OS, t.TempDir(), naming{}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer x.log.Close()
	doc := vault.Doc{Resource: item.ResourceID{1}}
	x.put(record{Kind: earlier, Resource: doc.Resource, Hashes: &[]length{{Bytes: 1}}})
	if x.dropHashes(func(*record) ([]vault.Revision, error) { return nil, syscall.EMFILE }) {
		t.Error("it is called done")
	}
	x.addLength(doc, length{Bytes: 7}) // The file is edited before the next try.
	done := x.dropHashes(func(*record) ([]vault.Revision, error) { return []vault.Revision{{Size: 42}}, nil })
	if !done || !x.hadLength(doc.Resource, 42) || !x.hadLength(doc.Resource, 7) || x.all(earlier)[0].Hashes != nil {
		t.Errorf("its lengths are %v", x.lengths(doc.Resource))
	}
}
