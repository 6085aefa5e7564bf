package measure

import (
	"slices"
	"sync"
	"time"

	"harborline/load/plan"
)

// lineage knows which write each one was built on, and so whose chunks it needs to be read.
type lineage struct {
	content *plan.Content
	// versions has each write's own version, and writes has the write that a version repeats, merges included.
	versions map[plan.WriteID]Tag
	writes   map[Tag]plan.WriteID
	parents  map[Tag]Tag
	// parts has one PartStored of each item.
	parts   map[Tag]Observation
	sources sync.Map
}

// Merged is the Other of a Delivery whose version only repeats the write, and is not the one that its author made.
const Merged Tag = 1

func newLineage(content *plan.Content) *lineage {
	return &lineage{content: content, versions: map[plan.WriteID]Tag{}, writes: map[Tag]plan.WriteID{}, parents: map[Tag]Tag{}, parts: map[Tag]Observation{}}
}

func (l *lineage) note(o Observation) {
	switch id := plan.WriteID(o.ID); {
	case o.Item == 0:
	case o.Kind == Stored:
		l.parents[o.Item] = o.Other
	case o.Kind == PartStored:
		l.parts[o.Item] = o
	case o.Kind == Delivery:
		if l.writes[o.Item] = id; o.Other != Merged || l.versions[id] == 0 {
			l.versions[id] = o.Item
		}
	}
}

// base returns the write that one was built on. An earlier write has a lower ID, which also ends any cycle of tags.
func (l *lineage) base(w plan.WriteID) plan.WriteID {
	if base, known := l.writes[l.parents[l.versions[w]]]; known && base < w {
		return base
	}
	return plan.None
}

// leading returns the parts that have the first kept chunks of a document's first write, of so many in all.
// It returns none if that takes the version's own item too.
func (l *lineage) leading(first plan.WriteID, kept, all int) (parts []Tag) {
	last := l.parts[l.versions[first]]
	if all -= int(last.ID); all < kept {
		return nil
	}
	for part := l.parts[last.Other]; part.ID > 0 && all >= 0; part = l.parts[part.Other] {
		if all -= int(part.ID); all < kept {
			parts = append(parts, part.Item)
		}
	}
	if all != 0 { // Some of the blobs are pages, which any item may have.
		return nil
	}
	return parts
}

// needs returns when a device gained what a write keeps of an earlier one. A device that is
// catching up fetches only those items at once, and may leave the rest of that write until last.
func (l *lineage) needs(w, source plan.WriteID, arrivals map[plan.WriteID]*Observation, stored map[Tag]*Observation) (gained []*Observation) {
	if kept, all := l.content.Prefix(w); kept > 0 {
		for _, part := range l.leading(source, kept, all) {
			gained = append(gained, stored[part])
		}
	}
	if len(gained) == 0 || slices.Contains(gained, nil) {
		return []*Observation{arrivals[source]}
	}
	return gained
}

// whole turns each write's own delivery to a device into the last of those that it needs.
// A write with no delivery was there from the start, or is reported as missing by itself.
// So was one that the device held until after the write had come.
func (l *lineage) whole(arrivals map[plan.WriteID]*Observation, stored map[Tag]*Observation, heldUntil func(plan.WriteID) time.Duration) map[plan.WriteID]*Observation {
	whole := make(map[plan.WriteID]*Observation, len(arrivals))
	for w, last := range arrivals {
		sources, known := l.sources.Load(w)
		if !known {
			sources, _ = l.sources.LoadOrStore(w, l.content.Sources(w, l.base))
		}
		for _, source := range sources.([]plan.WriteID) {
			if arrivals[w].At < heldUntil(source) {
				continue
			}
			for _, o := range l.needs(w, source, arrivals, stored) {
				if o != nil && o.At > last.At {
					last = o
				}
			}
		}
		whole[w] = last
	}
	return whole
}
