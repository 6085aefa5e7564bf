package copylink

import (
	"reflect"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

func TestTheLinksOfALargeRequestFitItsNotes(t *testing.T) {
	var links, read []Link
	for i := range 500 {
		links = append(links, Link{Original: item.ResourceID{byte(i)}, At: int64(i), Seen: make([]item.ID, 1+i%maxSeen), Copy: item.ResourceID{1}})
	}
	values := pages(links)
	for _, value := range values {
		var page []Link
		if err := codec.Unmarshal(value, &page); err != nil || len(value) > seal.MaxNoteValue {
			t.Fatalf("a note of %d bytes: %v", len(value), err)
		}
		read = append(read, page...)
	}
	if !reflect.DeepEqual(read, links) || len(values) > len(links)/3 {
		t.Errorf("%d of %d links came back from %d notes", len(read), len(links), len(values))
	}
	if value := pages([]Link{{Seen: make([]item.ID, 1000), Made: make([]item.ID, 24)}})[0]; len(value) > seal.MaxNoteValue {
		t.Errorf("a link with many heads takes %d bytes", len(value))
	}
}
