package history

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
)

// noteCited keeps the heads of a new public item, on a host that uses relays.
func (sc *Scope) noteCited(e *Entry, it *item.Item) {
	if s := sc.Space; s.effects.UsesRelays() && sc.ID == s.id.Public() && e.Kind.Carried() {
		collect.Put(&sc.Recent.Cited, e.Seq, slices.Clone(it.Heads))
	}
}

// Recent finds a scope's latest versions and parts: between half of carriedItems and all of it. Keys, which may come by the thousand, do not count.
type Recent struct {
	// They come after the seq from. The latest count of them come after next.
	From, next uint64
	count      int
	// Cited has the authority heads of the public ones, by seq.
	Cited map[uint64][]authority.RecordID
}

func (r *Recent) add(seq uint64) {
	if r.next == 0 { // What came before is archived.
		r.From, r.next = seq-1, seq-1
	}
	if r.count++; r.count == carriedItems/2 {
		r.From, r.next, r.count = r.next, seq, 0
		maps.DeleteFunc(r.Cited, func(seq uint64, _ []authority.RecordID) bool { return seq <= r.From })
	}
}
