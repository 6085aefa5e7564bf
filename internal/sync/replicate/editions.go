package replicate

import (
	"slices"

	"harborline/internal/sync/item"
)

// editions answers the gate's questions about a space's public documents.
type editions struct{ s *space }

// editionsRead keeps what those answers have read from the disk, under the lock. Neither part can go out of date.
type editionsRead struct {
	last *item.Item
	// endOf has, for each item of a salvage, the last one, which names the versions.
	endOf map[item.ID]item.ID
}

func (x editions) Current(it *item.Item) bool {
	d := x.s.documents[it.Resource]
	return d != nil && slices.ContainsFunc(d.heads, func(head *entry) bool {
		return (head.id == it.ID || it.Kind == item.Part && slices.Contains(slices.Collect(d.partsOf(head)), it.ID)) && !d.hasLost(head)
	})
}

// hasLost reports whether a head of a public document has a text, and another is shown in its place.
func (d *document) hasLost(head *entry) bool {
	if len(d.heads) < 2 {
		return false
	}
	own := d.read(item.Version, head.id)
	return own == nil || !own.Withdraws() && slices.ContainsFunc(d.heads, func(rival *entry) bool {
		other := d.read(item.Version, rival.id)
		return other != nil && !other.Stub && (other.Withdraws() || other.Serial() > own.Serial() ||
			other.Serial() == own.Serial() && slices.Index(d.heads, rival) < slices.Index(d.heads, head))
	})
}

func (x editions) Heads(it *item.Item) (heads []*item.Item, known bool) {
	d := x.s.documents[it.Resource]
	if d == nil {
		return nil, false
	}
	heads = d.readAll(item.Version, ids(d.heads))
	return heads, len(heads) == len(d.heads)
}

func (x editions) Mended(salvage *item.Item) []*item.Item {
	d := x.s.documents[salvage.Resource]
	if d == nil {
		return nil
	} else if len(salvage.Needs) > 0 {
		return d.readAll(item.Version, salvage.Needs)
	}
	for end := range d.speaksFor {
		d.traceSalvage(end.id)
	}
	if end := d.read(item.Salvage, d.scope.editions.endOf[salvage.ID]); end != nil {
		return d.readAll(item.Version, end.Needs)
	}
	return nil
}

// traceSalvage notes the items that lead up to the last of a salvage.
func (d *document) traceSalvage(end item.ID) {
	known := &d.scope.editions
	for id := end; known.endOf[id] == (item.ID{}); {
		it := d.read(item.Salvage, id)
		if it == nil || id != end && len(it.Needs) > 0 {
			return
		}
		if put(&known.endOf, id, end); len(it.Parents) > 0 {
			id = it.Parents[0]
		}
	}
}

// readAll returns some items of the document, or none if one cannot be read.
func (d *document) readAll(kind item.Kind, list []item.ID) (items []*item.Item) {
	for _, id := range list {
		items = append(items, d.read(kind, id))
	}
	if slices.Contains(items, nil) {
		return nil
	}
	return items
}

func (d *document) read(kind item.Kind, id item.ID) *item.Item {
	e, known := d.find(id), &d.scope.editions
	if e == nil || e.erased || e.kind != kind {
		return nil
	}
	if known.last == nil || known.last.ID != id || known.last.Stub {
		known.last, _ = d.scope.s.n.readStoredItem(id, e.ref, e.rawSize) // The gate withholds what it cannot judge, and the receiver asks again.
	}
	return known.last
}
