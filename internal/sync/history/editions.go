package history

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
)

// Editions answers the gate's questions about a space's public documents.
type Editions struct{ S *Space }

// editionsRead keeps what those answers have read from the disk, under the lock. Neither part can go out of date.
type editionsRead struct {
	last *item.Item
	// endOf has, for each item of a salvage, the last one, which names the versions.
	endOf map[item.ID]item.ID
}

// Current is for [gate.Editions].
func (x Editions) Current(it *item.Item) bool {
	d := x.S.Documents[it.Resource]
	return d != nil && slices.ContainsFunc(d.Heads, func(head *Entry) bool {
		return (head.ID == it.ID || it.Kind == item.Part && slices.Contains(slices.Collect(d.partsOf(head)), it.ID)) && !d.hasLost(head)
	})
}

// hasLost reports whether a head of a public document has a text, and another is shown in its place.
func (d *Document) hasLost(head *Entry) bool {
	if len(d.Heads) < 2 {
		return false
	}
	own := d.read(item.Version, head.ID)
	return own == nil || !own.Withdraws() && slices.ContainsFunc(d.Heads, func(rival *Entry) bool {
		other := d.read(item.Version, rival.ID)
		return other != nil && !other.Stub && (other.Withdraws() || other.Serial() > own.Serial() ||
			other.Serial() == own.Serial() && slices.Index(d.Heads, rival) < slices.Index(d.Heads, head))
	})
}

// Heads is for [gate.Editions].
func (x Editions) Heads(it *item.Item) (heads []*item.Item, known bool) {
	d := x.S.Documents[it.Resource]
	if d == nil {
		return nil, false
	}
	heads = d.readAll(item.Version, IDs(d.Heads))
	return heads, len(heads) == len(d.Heads)
}

// Mended is for [gate.Editions].
func (x Editions) Mended(salvage *item.Item) []*item.Item {
	d := x.S.Documents[salvage.Resource]
	if d == nil {
		return nil
	} else if len(salvage.Needs) > 0 {
		return d.readAll(item.Version, salvage.Needs)
	}
	for end := range d.speaksFor {
		d.traceSalvage(end.ID)
	}
	if end := d.read(item.Salvage, d.Scope.editions.endOf[salvage.ID]); end != nil {
		return d.readAll(item.Version, end.Needs)
	}
	return nil
}

// traceSalvage notes the items that lead up to the last of a salvage.
func (d *Document) traceSalvage(end item.ID) {
	known := &d.Scope.editions
	for id := end; known.endOf[id] == (item.ID{}); {
		it := d.read(item.Salvage, id)
		if it == nil || id != end && len(it.Needs) > 0 {
			return
		}
		if collect.Put(&known.endOf, id, end); len(it.Parents) > 0 {
			id = it.Parents[0]
		}
	}
}

// readAll returns some items of the document, or none if one cannot be read.
func (d *Document) readAll(kind item.Kind, list []item.ID) (items []*item.Item) {
	for _, id := range list {
		items = append(items, d.read(kind, id))
	}
	if slices.Contains(items, nil) {
		return nil
	}
	return items
}

func (d *Document) read(kind item.Kind, id item.ID) *item.Item {
	e, known := d.Find(id), &d.Scope.editions
	if e == nil || e.Erased || e.Kind != kind {
		return nil
	}
	if known.last == nil || known.last.ID != id || known.last.Stub {
		known.last, _ = d.Scope.Space.n.ReadStoredItem(id, e.Ref, e.RawSize) // The gate withholds what it cannot judge, and the receiver asks again.
	}
	return known.last
}
