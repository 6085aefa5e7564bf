package foldersync

import (
	"fmt"
	"testing"

	"harborline/internal/sync/item"
)

func TestFilesThatAreUpToDateTakeNoPlaceInABatch(t *testing.T) {
	f := &folder{Manager: &Manager{}, index: &index{byResource: map[item.ResourceID]*record{}}}
	f.view = f.emptyView()
	const sent, arriving = 2 * maxBatch, maxBatch + 1
	for i := range sent + arriving {
		doc := &listed{resource: item.ResourceID{byte(i), byte(i >> 8)}, path: fmt.Sprint(i), version: item.ID{1}}
		if f.catalog.set(doc.resource, doc, f.queue); i < sent {
			f.index.byResource[doc.resource] = &[]record{{Name: doc.path, Version: doc.version}, {Name: "renamed", Moved: true, Version: doc.version}}[i%2]
		}
	}
	if got := len(f.nextQueued()); got != sent+maxBatch || !f.more {
		t.Errorf("a pass takes %d documents, want %d; more: %v", got, sent+maxBatch, f.more)
	}
}
