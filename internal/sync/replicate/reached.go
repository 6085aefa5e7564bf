package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A standby's hint is only for a reader whose primary's push has not arrived. TCP tells the primary which have, at no cost.
// It passes that on in one message, and the standby then sends those readers nothing. Without that word, for whatever reason, the hints go.

// pushedLately are the live items that a host has yet to tell its fellows it has delivered.
type pushedLately struct {
	list []*history.Entry
	// at is when to look.
	at time.Time
}

func (p *pushedLately) add(e *history.Entry, flags protocol.ItemFlags) {
	s := spaceOf(e.Scope.Space)
	if flags&(protocol.Live|protocol.Bulk) != protocol.Live || e.Kind == item.Envelope || !s.standing.feeds || len(p.list) >= protocol.MaxIDs {
		return
	}
	if p.list = append(p.list, e); p.at.IsZero() {
		p.at = s.n.now.Add(acknowledgedWithin).Truncate(flushGrid / 2)
		s.wakeAt(p.at)
	}
}

func (p *pushedLately) tick(s *space) {
	if !s.due(p.at) {
		return
	}
	list := p.list
	*p = pushedLately{}
	if !slices.ContainsFunc(s.channels, (*channel).standsBy) {
		return
	}
	var pushed pace.Batches[*history.Scope, item.ID]
	for _, e := range list {
		pushed.Add(e.Scope, e.ID)
	}
	var readers []protocol.ReaderTag
	for _, c := range s.channels {
		if len(readers) < protocol.MaxReached && c.hasAllPushes() {
			readers = append(readers, protocol.TagOf(c.link.peer))
		}
	}
	for _, c := range s.channels {
		if len(readers) > 0 && c.standsBy() && !c.progress().crowded() {
			pushed.Each(func(sc *history.Scope, ids []item.ID) {
				c.sendWithin(reachedDelay, storedLane, &protocol.Reached{Scope: sc.ID, IDs: ids, Readers: readers})
			})
		}
	}
}

// standsBy reports whether the other end is a host that is some device's standby.
func (c *channel) standsBy() bool { return c.host && c.theirs&protocol.StandsBy != 0 }

// hasAllPushes reports whether the other end is a reader whose machine has acknowledged everything that this host has for it.
// The acknowledgements of one that is far away may be those of a proxy, such as Tor's.
func (c *channel) hasAllPushes() bool {
	return c.feed.isReader() && !c.follower.carried() && !c.delivery().busy() && c.inSync() && !c.owesAnything() && c.lag.reasons == 0 &&
		c.theirs&protocol.NoRoom == 0 && c.link.liveness.distance() < acknowledgedWithin/2 && c.link.port.Delivered()
}

func (c *channel) onReached(m *protocol.Reached) {
	s := c.space
	if !c.host || !s.host {
		return
	}
	readers, ids := slices.Sorted(slices.Values(m.Readers)), map[item.ID]bool{}
	for _, id := range m.IDs {
		ids[id] = true
	}
	for _, o := range s.channels {
		if _, reached := slices.BinarySearch(readers, protocol.TagOf(o.link.peer)); reached && !o.host {
			o.hints.withdraw(ids)
		}
	}
}
