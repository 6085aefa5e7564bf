package vault

import (
	"cmp"
	"slices"
)

// used notes a use of the scope's indexes. If all indexes together have outgrown
// their budget, it drops those of the scopes that were used longest ago.
// One that is too large for the budget does not count, since every use of another scope would drop it.
func (s *scope) used() {
	v := s.v
	s.lastUse.Store(v.clock.Add(1))
	if v.indexBytes.Load() <= maxIndexBytes {
		return
	}
	type use struct {
		scope *scope
		last  int64
	}
	var others []use
	var largest *scope
	spared := int64(0)
	v.mu.RLock()
	for _, scopes := range v.spaces {
		for _, other := range scopes {
			if size := other.paths.bytes.Load(); size > max(spared, maxIndexBytes/2) {
				largest, spared = other, size
			}
			if last := other.lastUse.Load(); other != s && last > 0 {
				others = append(others, use{other, last})
			}
		}
	}
	v.mu.RUnlock()
	slices.SortFunc(others, func(a, b use) int { return cmp.Compare(a.last, b.last) })
	for _, other := range others {
		if other.scope != largest && v.indexBytes.Load()-spared > maxIndexBytes {
			other.scope.shed()
		}
	}
}

// shed drops the scope's indexes. It waits for nothing: one that is busy stays.
func (s *scope) shed() {
	if x := &s.paths; x.mu.TryLock() {
		s.v.indexBytes.Add(-x.bytes.Swap(0))
		x.slots, x.byPath, x.clashes, x.renamed, x.order, x.locked, x.unshown, x.unread, x.replacements = nil, nil, nil, nil, nil, nil, nil, nil, nil
		x.staleMu.Lock()
		x.stale = nil
		x.staleMu.Unlock()
		x.mu.Unlock()
	}
	if x := &s.notes; x.mu.TryLock() {
		s.forgetNotes()
		x.mu.Unlock()
	}
}
