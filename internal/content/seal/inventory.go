package seal

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

const inventoryContext = "harborline inventory 1"

// Inventory is one page of a list of what may still be read of the items under earlier epochs.
type Inventory struct {
	// Horizon is set on the pages that were made with it, and Pages is then how many they are.
	Horizon  authority.RecordID
	Pages    uint32
	Listings []Listing
}

// Listing is the key of one version or note. A zero key says that the version is withheld.
type Listing struct {
	Item item.ID
	Key  MessageKey
}

// SealInventory returns the sealed part of a note that carries a page.
func (s *Secret) SealInventory(page Inventory) []byte {
	b := binary.BigEndian.AppendUint32(flat.AppendKey(nil, page.Horizon), page.Pages)
	for _, l := range page.Listings {
		b = flat.AppendKey(flat.AppendKey(b, l.Item), l.Key)
	}
	return s.Seal([]byte(inventoryContext), b)
}

// OpenInventory fails for a note of any other kind.
func (s *Secret) OpenInventory(sealed []byte) (Inventory, error) {
	plain, err := s.Open([]byte(inventoryContext), sealed)
	if err != nil {
		return Inventory{}, err
	}
	r := flat.NewReader(plain)
	page := Inventory{Horizon: r.Key(), Pages: r.Uint32()}
	for range r.Len() / listingSize {
		page.Listings = append(page.Listings, Listing{r.Key(), r.Key()})
	}
	if !r.Done() {
		return Inventory{}, ErrInvalid
	}
	return page, nil
}

const listingSize = len(item.ID{}) + len(MessageKey{})
