package vault

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

func TestAPublicVersionIsCheckedOnceAndAForgedOneEveryTime(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		published := r.owner.put(r.public, "story", "text")
		it := ok(ok(r.owner.scope(r.public)).item(item.Version, published.Version))
		var ps proofs
		if first := ok(ps.open(it)); !ps.has(it.ID) || !reflect.DeepEqual(first, ok(ps.open(it))) {
			t.Error("it is not remembered, or reads otherwise the second time")
		}
		raw := bytes.Clone(it.Raw)
		raw[bytes.Index(raw, it.Sealed)+item.KeyNameSize] ^= 1
		for range 2 {
			if _, err := ps.open(ok(item.Parse(raw))); !errors.Is(err, document.ErrInvalid) {
				t.Errorf("a forged version gives %v", err)
			}
		}
	})
}
