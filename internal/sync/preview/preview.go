// Package preview holds what a host has said about a scope's documents ahead of their history:
// where each stands, its heads, and the items that readers have asked for.
//
// Nothing in a preview is counted in a digest, passed on, built on or
// given a receipt, so it can be dropped at any moment. The caller checks each item's
// signature, its blobs and its author's right, and guards the Scope with a lock.
package preview

import (
	"errors"
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// ErrTooLarge reports a list that does not fit in a device's memory.
var ErrTooLarge = errors.New("the preview is too large")

// Scope is the preview of one scope. The zero value is empty and ready for use.
type Scope struct {
	documents map[item.ResourceID]*document
	order     []item.ResourceID
	// round counts the lists that have begun.
	round int
	// heads are those that documents name, and unnamed those that have come since the last page.
	heads   map[item.ID]held
	unnamed []item.ID
	bytes   int
	fetched fetched
}

type document struct {
	protocol.Previewed
	round int
}

// held is an item, with its blobs or without. It is kept as bytes, which take a third of the room.
type held struct {
	resource   item.ResourceID
	raw, blobs []byte
}

func hold(it *item.Item, blobs []byte) held {
	return held{it.Resource, slices.Clone(it.Raw), slices.Clone(blobs)}
}

func (h held) size() int { return overhead + len(h.raw) + len(h.blobs) }

func (h held) item() *item.Item {
	it, _ := item.Parse(h.raw) // It has been parsed before.
	return it
}

// Begin starts a new list. The documents of the last one stay until [Scope.Complete].
func (s *Scope) Begin() {
	s.round++
	for _, d := range s.documents {
		d.Whole = false
	}
}

// AddHead keeps a version that the next page may name.
func (s *Scope) AddHead(it *item.Item, blobs []byte) error {
	if _, known := s.heads[it.ID]; known {
		return nil
	}
	if s.heads == nil {
		s.heads = map[item.ID]held{}
	}
	h := hold(it, blobs)
	s.heads[it.ID], s.unnamed = h, append(s.unnamed, it.ID)
	return s.grow(h.size())
}

func (s *Scope) grow(bytes int) error {
	if s.bytes += bytes; s.bytes > maxListBytes {
		return ErrTooLarge
	}
	return nil
}

// AddPage takes where some documents stand now, and drops the heads that nothing names.
func (s *Scope) AddPage(page []protocol.Previewed) error {
	if s.documents == nil {
		s.documents = map[item.ResourceID]*document{}
	}
	loose, grown := s.unnamed, 0
	for _, p := range page {
		if old := s.documents[p.Resource]; old != nil {
			loose, grown = append(loose, old.Heads...), grown-old.size()
		} else {
			s.order = append(s.order, p.Resource)
		}
		d := &document{p, s.round}
		s.documents[p.Resource], grown = d, grown+d.size()
	}
	s.unnamed = nil
	s.release(loose)
	return s.grow(grown)
}

func (d *document) size() int { return overhead + len(d.Heads)*len(item.ID{}) }

// release moves those of some heads that their documents do not name to where a reader that has begun still finds them.
func (s *Scope) release(ids []item.ID) {
	for _, id := range ids {
		h, known := s.heads[id]
		if d := s.documents[h.resource]; known && (d == nil || !slices.Contains(d.Heads, id)) {
			delete(s.heads, id)
			s.bytes -= h.size()
			s.fetched.add(id, h, nil)
		}
	}
}

// Complete ends a list, and returns the documents of earlier ones that it left out.
func (s *Scope) Complete() (gone []item.ResourceID) {
	s.order = slices.DeleteFunc(s.order, func(resource item.ResourceID) bool {
		d := s.documents[resource]
		if d.round == s.round {
			return false
		}
		delete(s.documents, resource)
		s.bytes -= d.size()
		s.release(d.Heads)
		gone = append(gone, resource)
		return true
	})
	return gone
}

// Resources lists the documents, in the order that they were first named. The caller must not change the list.
func (s *Scope) Resources() []item.ResourceID { return s.order }

// Document returns where a document stands, if it has been named.
func (s *Scope) Document(resource item.ResourceID) (protocol.Previewed, bool) {
	if d := s.documents[resource]; d != nil {
		return d.Previewed, true
	}
	return protocol.Previewed{}, false
}

func (s *Scope) find(id item.ID) (held, bool) {
	head, isHead := s.heads[id]
	if h, known := s.fetched.items[id]; known && (!isHead || len(h.blobs) > 0) {
		return h, true
	}
	return head, isHead
}

// Item returns an item, or nil.
func (s *Scope) Item(id item.ID) *item.Item {
	if h, known := s.find(id); known {
		return h.item()
	}
	return nil
}

// Blob is one blob of an item, with the rest of that item's.
type Blob struct {
	Carrier *item.Item
	Index   int
	payload []byte
}

// Data returns the ciphertext, or nil if the carrier has no such blob. The caller must not change it.
func (b Blob) Data() []byte {
	if b.Index >= len(b.Carrier.Blobs) {
		return nil
	}
	return b.payload[b.Carrier.BlobOffset(b.Index):][:b.Carrier.Blobs[b.Index].Size]
}

// Blob finds a blob of a resource where it was first carried, or in a salvage.
func (s *Scope) Blob(resource item.ResourceID, origin item.Origin) (Blob, bool) {
	if salvaged, known := s.fetched.salvaged[salvageKey{resource, origin}]; known {
		origin = salvaged
	}
	h, known := s.find(origin.Item)
	if !known || h.resource != resource {
		return Blob{}, false
	}
	it := h.item()
	return Blob{it, int(origin.Index), h.blobs}, len(h.blobs) == it.PayloadSize()
}

// AddFetched keeps an item that a reader has asked for.
func (s *Scope) AddFetched(it *item.Item, blobs []byte) {
	var origins []item.Origin
	if it.Kind == item.Salvage {
		origins = it.Origins()
	}
	s.fetched.add(it.ID, hold(it, blobs), origins)
}

// Erase drops the items of a resource that have been erased.
func (s *Scope) Erase(resource item.ResourceID, erased func(*item.Item) bool) {
	if d := s.documents[resource]; d != nil {
		for _, id := range d.Heads {
			if h, known := s.heads[id]; known && erased(h.item()) {
				delete(s.heads, id)
				s.bytes -= h.size()
			}
		}
	}
	for id, h := range s.fetched.items {
		if h.resource == resource && erased(h.item()) {
			s.fetched.drop(id)
		}
	}
}
