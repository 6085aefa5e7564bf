package replicate

import (
	"slices"

	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// bulkNews is what has come of a host's word that it has had bulk, which it does not pass on.
type bulkNews uint8

const (
	noBulk bulkNews = iota
	bulkHinted
	// bulkSought will be found by the comparison that is under way.
	bulkSought
)

// onBulkHint follows a hint that names no items.
func (cs *comparisons) onBulkHint(set *history.ItemSet) {
	c := cs.channel
	s := c.space
	if v := &cs.sets[set.Slot]; s.host && c.host {
		if v.bulk == noBulk {
			c.restep()
		}
		v.bulk = bulkHinted
	}
	if s.host && !s.hearsAllHosts() { // The host that it should come from may be the one out of reach.
		cs.book(set, pace.CompareSoon)
	}
	if primary := s.routes.primary; primary != nil && primary.link.liveness.silent() {
		primary.link.liveness.suspect()
	}
}

// seekBulk follows the start of a comparison.
func (v *comparison) seekBulk() {
	if v.bulk == bulkHinted {
		v.bulk = bulkSought
	}
}

// foundBulk follows the end of one.
func (cs *comparisons) foundBulk(set *history.ItemSet) {
	if v := &cs.sets[set.Slot]; v.bulk == bulkSought {
		v.bulk = noBulk
		cs.channel.restep()
	}
}

// awaitsBulk reports whether a host may have bulk that is late in coming from a third.
// It is in step with this one then, and says so, but the two are no majority.
func (cs *comparisons) awaitsBulk() bool {
	s := cs.channel.space
	lags := func(other *channel) bool { return other.host && other.theirs&protocol.Lagging != 0 }
	return slices.ContainsFunc(cs.sets, func(v comparison) bool { return v.bulk != noBulk }) &&
		(!s.hearsAllHosts() || slices.ContainsFunc(s.channels, lags))
}

func (s *space) hearsAllHosts() bool {
	heard := 1
	for _, c := range s.channels {
		if c.host && c.inSync() {
			heard++
		}
	}
	return heard >= len(s.graph.Hosts())
}
