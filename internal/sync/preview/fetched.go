package preview

import "harborline/internal/sync/item"

// fetched is the latest items that no document names as a head.
type fetched struct {
	items map[item.ID]held
	// queue has them from the oldest, and some that have been dropped.
	queue []item.ID
	bytes int
	// salvaged has where the copy of each erased blob is, and origins the blobs that each salvage has copied.
	salvaged map[salvageKey]item.Origin
	origins  map[item.ID][]item.Origin
}

type salvageKey struct {
	resource item.ResourceID
	origin   item.Origin
}

func (f *fetched) add(id item.ID, h held, origins []item.Origin) {
	if old, known := f.items[id]; known && len(old.blobs) >= len(h.blobs) {
		return
	}
	if f.items == nil {
		f.items, f.salvaged, f.origins = map[item.ID]held{}, map[salvageKey]item.Origin{}, map[item.ID][]item.Origin{}
	}
	f.drop(id)
	for ; f.bytes+h.size() > maxFetchedBytes && len(f.queue) > 0; f.queue = f.queue[1:] {
		f.drop(f.queue[0])
	}
	f.items[id], f.queue, f.bytes = h, append(f.queue, id), f.bytes+h.size()
	if origins != nil {
		f.origins[id] = origins
	}
	for i, origin := range origins {
		f.salvaged[salvageKey{h.resource, origin}] = item.Origin{Item: id, Index: uint16(i)}
	}
}

func (f *fetched) drop(id item.ID) {
	h, known := f.items[id]
	if !known {
		return
	}
	for _, origin := range f.origins[id] {
		if key := (salvageKey{h.resource, origin}); f.salvaged[key].Item == id {
			delete(f.salvaged, key)
		}
	}
	delete(f.origins, id)
	delete(f.items, id)
	f.bytes -= h.size()
}
