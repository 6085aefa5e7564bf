package seal

import (
	"bytes"
	"slices"
	"testing"

	"harborline/internal/sync/item"
)

func TestAMessageKeyOpensOnlyItsMessage(t *testing.T) {
	secret, context := Domain{Purpose: ForEpoch}.NewSecret(), []byte("context")
	sealed, other := secret.Seal(context, []byte("one")), secret.Seal(context, []byte("one"))
	key := must(secret.MessageKey(sealed))
	if plain, err := key.Open(context, sealed); err != nil || !bytes.Equal(plain, []byte("one")) {
		t.Fatalf("it opens as %q, %v", plain, err)
	}
	for _, wrong := range [][2][]byte{{context, other}, {nil, sealed}, {context, sealed[:nonceSize-1]}} {
		if _, err := key.Open(wrong[0], wrong[1]); err == nil {
			t.Errorf("it opens %x with the context %q", wrong[1], wrong[0])
		}
	}
}

func TestAFullPageOfAnInventoryFitsANote(t *testing.T) {
	secret := Domain{Purpose: ForEpoch}.NewSecret()
	page := Inventory{Horizon: [32]byte{1}, Pages: 2, Index: true, Listings: slices.Repeat([]Listing{{item.ID{3}, MessageKey{4}}}, MaxListings)}
	sealed := secret.SealInventory(page)
	key, _ := secret.MessageKey(sealed) // A wrong one opens nothing.
	got, err := key.OpenInventory(sealed)
	if err != nil || got.Horizon != page.Horizon || got.Pages != 2 || !got.Index || !slices.Equal(got.Listings, page.Listings) || len(sealed) > item.MaxSmallSealed {
		t.Errorf("%d bytes open as %+v, %v", len(sealed), got, err)
	}
}
