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
	Horizon authority.RecordID
	Pages   uint32
	// Index is set if the listings are of other pages, whose listings then count as this one's.
	Index    bool
	Listings []Listing
}

// Listing is the key of one version, note or page. In place of a key it can say why a version is withheld.
type Listing struct {
	Item item.ID
	Key  MessageKey
}

// Reason is why a version is withheld. If listings give several, the greatest counts.
type Reason uint8

// The reasons.
const (
	// Unexplained says nothing final. Inventories of earlier releases give no other reason.
	Unexplained Reason = iota
	// Outranked is an edit that a concurrent version wins over.
	Outranked
	// Deletion ends its document, unless there is a concurrent edit.
	Deletion
	// Departure moved its document away, which no edit undoes.
	Departure
	// Coming withholds nothing. It stands beside the key of a current version that may reach others after the page does.
	Coming
	// Belated only renamed a text that a concurrent version has replaced or deleted.
	Belated
	// Onward withholds nothing. It stands beside a [Departure], and its subject is the document that the move made.
	Onward
	// Overruled is an edit that a concurrent version wins over, though that has the shorter history.
	Overruled
	// FinalDeletion ends its document, whatever was written meanwhile.
	FinalDeletion
)

// Subject is the start of a resource's ID.
type Subject [16]byte

// SubjectOf returns what a listing without a key says of its document.
func SubjectOf(resource item.ResourceID) Subject { return Subject(resource[:]) }

// reasonAt is where a listing without a key has its reason. Zeros come before it, and the subject after it.
const reasonAt = len(MessageKey{}) - len(Subject{}) - 1

// Withhold returns the listing that withholds a version of a document.
func Withhold(version item.ID, resource item.ResourceID, why Reason) Listing {
	l := Listing{Item: version}
	l.Key[reasonAt] = byte(why)
	copy(l.Key[reasonAt+1:], resource[:])
	return l
}

// Withholds reports whether a listing has no key, and if so why, and of which document it is.
func (l Listing) Withholds() (why Reason, of Subject, withholds bool) {
	return Reason(l.Key[reasonAt]), Subject(l.Key[reasonAt+1:]), [reasonAt]byte(l.Key[:]) == [reasonAt]byte{}
}

// SealInventory returns the sealed part of a note that carries a page.
func (s *Secret) SealInventory(page Inventory) []byte {
	b := binary.BigEndian.AppendUint32(flat.AppendKey(nil, page.Horizon), page.Pages)
	for _, l := range page.Listings {
		b = flat.AppendKey(flat.AppendKey(b, l.Item), l.Key)
	}
	if page.Index {
		b = append(b, indexMark)
	}
	return s.Seal([]byte(inventoryContext), b)
}

// OpenInventory fails for a note of any other kind.
func (k MessageKey) OpenInventory(sealed []byte) (Inventory, error) {
	plain, err := k.Open([]byte(inventoryContext), sealed)
	if err != nil {
		return Inventory{}, err
	}
	r := flat.NewReader(plain)
	page := Inventory{Horizon: r.Key(), Pages: r.Uint32()}
	for range r.Len() / listingSize {
		page.Listings = append(page.Listings, Listing{r.Key(), r.Key()})
	}
	if page.Index = r.Len() > 0; page.Index && r.Uint8() != indexMark || !r.Done() {
		return Inventory{}, ErrInvalid
	}
	return page, nil
}

// indexMark ends an index page.
const indexMark = 1

const listingSize = len(item.ID{}) + len(MessageKey{})
