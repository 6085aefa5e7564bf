package measure

import (
	"sync"

	"harborline/load/plan"
)

// lineage knows which write each one was built on, and so whose chunks it needs to be read.
type lineage struct {
	content *plan.Content
	// versions has each write's own version, and writes has the write that a version repeats, merges included.
	versions map[plan.WriteID]Tag
	writes   map[Tag]plan.WriteID
	parents  map[Tag]Tag
	sources  sync.Map
}

// Merged is the Other of a Delivery whose version only repeats the write, and is not the one that its author made.
const Merged Tag = 1

func newLineage(content *plan.Content) *lineage {
	return &lineage{content: content, versions: map[plan.WriteID]Tag{}, writes: map[Tag]plan.WriteID{}, parents: map[Tag]Tag{}}
}

func (l *lineage) note(o Observation) {
	switch id := plan.WriteID(o.ID); {
	case o.Item == 0:
	case o.Kind == Stored:
		l.parents[o.Item] = o.Other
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

// whole turns each write's own delivery to a device into the last of those that it needs.
// A write with no delivery was there from the start, or is reported as missing by itself.
func (l *lineage) whole(arrivals map[plan.WriteID]*Observation) map[plan.WriteID]*Observation {
	whole := make(map[plan.WriteID]*Observation, len(arrivals))
	for w, last := range arrivals {
		sources, known := l.sources.Load(w)
		if !known {
			sources, _ = l.sources.LoadOrStore(w, l.content.Sources(w, l.base))
		}
		for _, source := range sources.([]plan.WriteID) {
			if o := arrivals[source]; o != nil && o.At > last.At {
				last = o
			}
		}
		whole[w] = last
	}
	return whole
}
