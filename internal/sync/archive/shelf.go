package archive

import (
	"maps"
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Holds says what is on a shelf.
type Holds uint8

// The sorts of shelf.
const (
	// Content is one document's versions, parts and salvage.
	Content Holds = iota
	// Orders are the erasures that thinned one document.
	Orders
	// Reports are a scope's reports of those.
	Reports
)

// Shelf sums up a stack of records. They leave it in the opposite order to that in which they came.
// Its number is never used again, so one that was emptied and filled afresh has another.
type Shelf struct {
	Number, Scope uint64
	Holds         Holds
	// Resource is its document, if it has one.
	Resource item.ResourceID
	// Top is the seq of the last record to have come.
	Top             uint64
	Items, Versions int
	// Bytes is the size of its items with their blobs, BlobBytes that of the blobs, and AbsentBytes that of those that are not here.
	Bytes, BlobBytes, AbsentBytes int64
	// Shares has the size of the items that belong to no document, by signer.
	Shares map[uint32]int64
	// Newest is the latest Ref that a record came with.
	Newest store.Ref
	// No record has had a later Apart, or has a greater depth.
	LastApart store.Ref
	Depth     uint32
	// Frontier are the versions that no other here builds on.
	Frontier []Tip
	Notes
}

// Notes are what the caller keeps with a shelf.
type Notes struct {
	// Seen is the latest of the document's erasures that the records take into account.
	Seen store.Ref
	// Placed are versions that are not on any shelf, and whose place depends on this one's orders.
	Placed []Placement
}

// Tip names a record, such as a version of a frontier.
type Tip struct {
	ID  item.ID
	Seq uint64
}

// Placement is where a version is among those that are left.
type Placement struct {
	ID      item.ID
	Depth   uint32
	Parents []item.ID
}

// below is what a record has replaced in its shelf's summary.
type below struct {
	top    uint64
	newest store.Ref
	tips   []Tip
}

// push counts a new record, and gives it its place.
func (s *Shelf) push(r *Record) {
	r.Place, r.below = s.Items, below{top: s.Top, newest: s.Newest}
	s.Top, s.Newest = r.Seq, max(s.Newest, r.Ref)
	switch s.count(r, 1); {
	case r.Kind == item.Version:
		s.Frontier = slices.DeleteFunc(s.Frontier, func(tip Tip) bool {
			builtOn := slices.Contains(r.Parents, tip.ID)
			if builtOn {
				r.below.tips = append(r.below.tips, tip)
			}
			return builtOn
		})
		s.Frontier = append(s.Frontier, Tip{r.ID, r.Seq})
	case s.Holds == Content:
		r.Depth = s.Depth
	default:
		r.Depth = uint32(r.Place)
	}
	s.Depth = max(s.Depth, r.Depth)
}

// Pop takes the top record out of a summary. Earlier copies of the summary stay as they were.
func (s *Shelf) Pop(r *Record) {
	s.Top, s.Newest, s.Shares = r.below.top, r.below.newest, maps.Clone(s.Shares)
	s.Frontier = slices.DeleteFunc(slices.Concat(s.Frontier, r.below.tips), func(tip Tip) bool { return tip.Seq == r.Seq })
	s.count(r, -1)
}

func (s *Shelf) count(r *Record, sign int) {
	size := int64(sign) * int64(r.Size)
	s.Items, s.Bytes, s.BlobBytes = s.Items+sign, s.Bytes+size, s.BlobBytes+int64(sign)*int64(r.Size-r.RawSize)
	if r.Kind == item.Version {
		s.Versions += sign
	} else if !r.Kind.OfDocument() {
		if s.Shares == nil {
			s.Shares = map[uint32]int64{}
		}
		s.Shares[r.Signer] += size
	}
}
