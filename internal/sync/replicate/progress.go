package replicate

import (
	"slices"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// This file is delivery's report of how far it has got. Freshness, receipts and status read it, and not the parts behind it.
// An answer that is too hopeful makes a peer say that it is in sync when it is not.

// spaceProgress is how delivery stands in a space.
type spaceProgress struct{ s *space }

func (s *space) progress() spaceProgress { return spaceProgress{s} }

// overdue reports whether an item has waited too long for one that it needs.
func (p spaceProgress) overdue() bool { return p.s.parked.overdue }

// awaits reports whether this node has heard of an item of the scope that has not come, in a preview either, or has yet to heed an erasure.
// A document whose missing piece has been waited for in vain is reported as incomplete instead.
func (p spaceProgress) awaits(sc *history.Scope) bool {
	s := p.s
	return s.asking.table.Hinted() || s.swarm.pulls.Missing() > 0 || s.outbox.ownWork.putsOffErasure(sc) ||
		slices.ContainsFunc(s.parked.lot.All(), func(pi *parkedItem) bool {
			return !pi.Gone() && pi.Message.Item.Scope == sc.ID && !s.parked.isStuck(pi.Message.Item.Resource) && s.previews.item(pi.Message.Item.ID) == nil
		})
}

// expects reports whether an item will be stored without being asked for.
func (p spaceProgress) expects(id item.ID) bool {
	return p.s.parked.has(id) || p.s.promiser(id) != nil
}

// swamped reports whether so much is late that the absence of an item says nothing.
func (p spaceProgress) swamped() bool { return p.s.asking.trailing }

// narrow reports whether this host's uplink is too slow for it to be anyone's first choice.
func (p spaceProgress) narrow() bool { return p.s.steering.width.Narrow() }

// channelProgress is how delivery stands with the other end of a channel.
type channelProgress struct{ c *channel }

func (c *channel) progress() channelProgress { return channelProgress{c} }

// late reports whether the other end may have had items for a while that have not come.
func (p channelProgress) late() bool {
	c := p.c
	return c.compare.awaitsBulk() || c.space.asking.overdueFrom(c)
}

// settled reports whether the two ends have found out what each lacks.
func (p channelProgress) settled() bool { return p.c.compare.settled() }

// comparing reports whether they are finding that out for a scope that they share.
func (p channelProgress) comparing(sc *history.Scope) bool {
	return p.c.shares(sc.Main) && !p.c.compare.sets[sc.Main.Slot].until.IsZero()
}

// crowded reports whether so many questions and answers wait to be sent that no more should be added.
func (p channelProgress) crowded() bool { return p.c.queue.length(storedLane) >= maxQueuedLive }

// sendingBulk reports whether an import or a backlog waits to be sent.
func (p channelProgress) sendingBulk() bool { return p.c.queue.length(bulkLane) > 0 }

// carries reports whether a live write is on its way to the other end, or only waits for its turn.
func (p channelProgress) carries(e *history.Entry) bool { return p.c.queue.carries(e) }

// heldBack reports whether the other end has asked this device to hold its writes.
func (p channelProgress) heldBack() bool { return p.c.pushBack.asked() }

// agreement returns how far two ends that have exchanged their records have got with one scope's items, or with nil all that they share.
func (p channelProgress) agreement(sc *history.Scope) freshness.Progress {
	c, s := p.c, p.c.space
	progress, previewed := freshness.Agreed, false
	for _, set := range s.Sets[:len(c.compare.sets)] {
		switch v := &c.compare.sets[set.Slot]; {
		case !v.shared || c.mode != protocol.Full || sc != nil && set.In != sc:
		case v.agreement == announced:
			progress = freshness.Matched
		case v.agreement == listed && s.previews.sentBy(c, set.In) != nil && s.previews.of(set.In).showsAll():
			previewed = true
		case !c.view().Summarises(c.link.peer):
			return freshness.Agreed
		default:
			return freshness.Comparing
		}
	}
	if previewed {
		return freshness.Previewed
	}
	return progress
}

// claims returns what delivery adds to the standing that the other end is told.
func (p channelProgress) claims(current bool) (st protocol.Standing) {
	c, s := p.c, p.c.space
	if c.saysOverloaded() || s.asking.trailing && c == s.routes.primary {
		st |= protocol.Overloaded
	}
	if c.lag.reasons != 0 && c.mode == protocol.Full && (current || s.host == c.host) {
		st |= protocol.Lagging
	}
	if c.lag.reasons&lagRecords != 0 {
		st |= protocol.RecordsLate
	}
	return st | c.neighbourClaims()
}

// promised reports whether the other end is a host that is sending a backlog of a scope.
func (p channelProgress) promised(sc *history.Scope) bool { return p.c.promises.of(sc.Main) != nil }
