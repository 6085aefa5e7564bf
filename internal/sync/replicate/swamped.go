package replicate

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A device that is sent a space's live writes faster than it can take them would ask other hosts for what is only queued,
// get it out of order, and drop what waits too long, so that being late would make it later. Instead it says Overloaded.
// Its hosts and its carrier then push it no versions and hint at none, and it compares with its primary again and again.
// Each round brings what it lacks once, and in order. It takes live writes again after a round that brought few.

// swamp is a device's time of taking a space's writes in rounds.
type swamp struct {
	space *space
	on    bool
	// roundFrom is the space's count of writes when this round began. seen is that count as of movedAt.
	roundFrom, seen uint64
	movedAt         time.Time
	// absent is the bytes of blobs that it lacked then.
	absent int64
}

// swamped reports whether the other end is a device that takes versions in rounds.
func (c *channel) swamped() bool {
	return !c.host && !c.opener && c.theirs&protocol.Overloaded != 0 && (c.space.host || c.space.relaying)
}

// behind reports whether a reader takes rounds, or is seconds late with its echoes. Those show it sooner, since the
// hints that it judges by wait in the same queue. A reader whose echoes have stopped may just be away.
func (c *channel) behind() bool {
	lv := &c.link.liveness
	return c.swamped() || lv.delayed && c.link.n.now.Sub(lv.echoAt) < freshness.LagAfter
}

// swampsReaders reports whether most of a host's readers are behind, so that its writers should be held back. A few people cannot bring that about.
func (s *space) swampsReaders() bool {
	readers, swamped := 0, 0
	var people map[identity.PersonID]bool
	for _, c := range s.channels {
		if !c.feed.isReader() {
			continue
		}
		if readers++; !c.behind() {
			continue
		}
		if chain, known := s.graph.ChainOf(c.link.peer); known {
			put(&people, chain.Person(), true)
			swamped++
		}
	}
	return len(people) >= manySwamped && 2*swamped > readers
}

// tick ends the rounds if they bring nothing. Blobs count, since those that were asked for go ahead of a round.
func (sw *swamp) tick() {
	s := sw.space
	if !sw.on {
		return
	}
	if s.writes != sw.seen || s.blobs.absent != sw.absent {
		sw.seen, sw.absent, sw.movedAt = s.writes, s.blobs.absent, s.n.now
	}
	if s.wakeIn(retryEvery); s.routes.primary == nil || s.n.now.Sub(sw.movedAt) >= compareTimeout+s.n.slack() {
		sw.set(false)
	}
}

// consider begins them once many writes are late, or wait for their parents.
func (sw *swamp) consider() {
	s := sw.space
	primary := s.routes.primary
	if sw.on || s.host || !primary.serves() || primary.mode != protocol.Full || len(s.previews.byScope) > 0 {
		return
	}
	// What has yet to reach its carrier is late for want of the primary's uplink, of which rounds would take more.
	counts := func(c *channel) bool { return c == primary || primary.feed.feeding.using == nobody }
	if len(s.parked.byID) >= manyParked || s.asking.table.HintedBy(s.n.now.Add(-freshness.LagAfter), counts) >= manyLate {
		sw.set(true)
	}
}

func (sw *swamp) set(on bool) {
	s := sw.space
	if sw.on, sw.seen, sw.movedAt = on, s.writes, s.n.now; on {
		s.asking.table.ForgetItems()
		s.parked.clear()
	}
	sw.beginRound()
	s.wakeChannels()
	s.restep()
}

// beginRound comes after the last one too, for what was written before the pushes resumed.
func (sw *swamp) beginRound() {
	s := sw.space
	sw.roundFrom = s.writes
	for _, c := range s.channels {
		if c.host && c.mode == protocol.Full {
			c.compare.restartAll()
		}
	}
}

// endRound follows the end of all comparisons on a channel, and reports whether more are to follow.
func (sw *swamp) endRound(c *channel) bool {
	s := sw.space
	if !sw.on || c != s.routes.primary {
		return false
	}
	if s.writes-sw.roundFrom < manyLate {
		sw.set(false)
	} else {
		sw.beginRound()
	}
	return true
}

// leaveToRounds forgets the versions that are queued for a device that has just said that it is swamped.
func (c *channel) leaveToRounds() {
	c.hints.list = slices.DeleteFunc(c.hints.list, func(e *entry) bool { return e.kind.Carried() })
	c.queue.drop(func(o *outgoing) bool {
		if _, hint := o.message.(*protocol.Hint); hint {
			return true
		}
		it := o.item()
		carried := o.entry != nil && o.entry.kind.Carried() || it != nil && it.Kind.Carried()
		return carried && o.lane < bulkLane && !o.backfill && o.flags&(protocol.WantReceipt|protocol.Ahead) == 0
	})
}

// goesWhole reports whether an item of a round is so small that a listing, and then its blobs, would only be more work.
func (c *channel) goesWhole(o *outgoing) bool { return c.swamped() && o.entry.size <= listingBytes }
