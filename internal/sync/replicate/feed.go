package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A reader may take live versions from a carrier that its primary host names: a relay, or another
// host. All else stays with the primary, which also hints at each version that it does not push.
// So a carrier that fails or lies costs the reader time, and nothing more.

// nobody is the carrier of a reader whose primary pushes to it itself.
var nobody identity.DeviceID

// feeding is what the two ends of a reader's channel to its primary have told each other.
type feeding struct {
	// asked is the carrier that the host has named, and using the one that the reader has.
	asked, using identity.DeviceID
}

// formerFeed is a carrier that is listened to a little longer, for the versions that are on their way.
type formerFeed struct {
	channel *channel
	until   time.Time
}

// goesByFeed reports whether an item is of the sort that carriers pass on.
func goesByFeed(m *protocol.Item) bool {
	return m.Flags&(protocol.Live|protocol.Bare) == protocol.Live && m.Item.Kind == item.Version
}

// fromCarrier reports whether this is a reader's channel to a carrier.
func (c *channel) fromCarrier() bool { return c.mode == protocol.Feed && c.opener && !c.space.host }

// withRelay reports whether the other end is a relay. Nobody takes records from one: while it is not
// in use it hears of no removal, so it would pass on whatever a removed member had given it.
func (c *channel) withRelay() bool {
	return c.space != nil && c.space.graph != nil && c.space.graph.IsRelay(c.link.peer)
}

// canCarry reports whether the other end would pass live versions on, if it were given them.
func (c *channel) canCarry() bool {
	return c != nil && !c.closed && c.link.well() && c.answered() && c.membership == authority.Member && c.theirs&protocol.Ready != 0
}

// supplier returns the channel on which to ask for what an item from this one needs.
func (c *channel) supplier() *channel {
	if primary := c.space.routes.primary; primary != nil && c.fromCarrier() {
		return primary
	}
	return c
}

// liveSource returns the channel on which a device expects live versions, or nil.
func (s *space) liveSource() *channel {
	primary := s.routes.primary
	if primary != nil && primary.feeding.using != nobody {
		if c := s.openedTo(primary.feeding.using); c != nil {
			return c
		}
	}
	return primary
}

func (s *space) openedTo(peer identity.DeviceID) *channel {
	if i := slices.IndexFunc(s.channels, func(c *channel) bool { return c.opener && c.link.peer == peer }); i >= 0 {
		return s.channels[i]
	}
	return nil
}

func (c *channel) onFeedFrom(m *protocol.FeedFrom) {
	switch s := c.space; {
	case s.host && !c.opener:
		c.onReadersFeed(m.Carrier)
	case c.host && c.opener:
		c.feeding.asked = m.Carrier
		s.reroute()
	}
}

// routeToCarrier moves a device to the carrier that its primary has asked for, once that is ready.
func (s *space) routeToCarrier() {
	r, using := &s.routes, nobody
	if r.primary != nil && r.primary.feeding.asked != nobody {
		for _, carrier := range [...]identity.DeviceID{r.primary.feeding.using, r.primary.feeding.asked} {
			if s.mayCarry(carrier) && s.openFeed(carrier).canCarry() {
				using = carrier
			}
		}
	}
	for _, c := range s.channels {
		if c == r.primary {
			c.useCarrier(using)
		} else if c.opener {
			c.feeding.asked = nobody
			c.useCarrier(nobody)
		}
	}
	if former := r.formerFeed.channel; former != nil && !former.closed && former != r.primary && !s.n.reached(r.formerFeed.until) {
		s.openFeed(former.link.peer)
		s.rerouteAt(r.formerFeed.until)
	} else {
		r.formerFeed = formerFeed{}
	}
}

// mayCarry reports whether this device would take versions from a peer. One that talks only to hosts shows itself to no relay.
func (s *space) mayCarry(peer identity.DeviceID) bool {
	return peer != nobody && peer != s.routes.primary.link.peer && (s.graph.IsHost(peer) || s.graph.IsRelay(peer) && !s.n.cfg.HostsOnly)
}

// openFeed keeps a channel in Feed mode to a peer, or works towards one. No answer waits for it.
func (s *space) openFeed(peer identity.DeviceID) *channel {
	hopeful := s.routes.hopeful
	c, _ := s.reach(peer, protocol.Feed, hostBackoff)
	if s.routes.hopeful = hopeful; c != nil {
		c.setMode(protocol.Feed)
	}
	return c
}

// useCarrier tells a host of a change in where this device takes its live versions from.
func (c *channel) useCarrier(carrier identity.DeviceID) {
	s, was := c.space, c.feeding.using
	if carrier == was {
		return
	}
	c.feeding.using = carrier
	c.send(controlLane, &protocol.FeedFrom{Carrier: carrier})
	if was != nobody {
		s.routes.formerFeed = formerFeed{s.openedTo(was), s.n.now.Add(feedOverlap)}
	}
}

// carrierIsBusy reports whether a version is most likely queued behind those that the carrier keeps bringing.
// While the primary says that it is behind, another host's hint may be any time ahead of it.
func (s *space) carrierIsBusy(x expectation) bool {
	primary := s.routes.primary
	return primary != nil && primary.feeding.using != nobody && s.n.now.Sub(s.routes.fedAt) < feedSilence &&
		(s.n.now.Sub(x.hinted) < feedQueued || x.from != primary && primary.theirs&protocol.Lagging != 0)
}

// doubtCarrier follows a version that has not come in time. A carrier that has brought others since the hint
// is kept: the version fell into a change of carriers, or the carrier is as busy as the host would be.
func (s *space) doubtCarrier(hinted time.Time) {
	if primary := s.routes.primary; primary.feeding.using != nobody && s.routes.fedAt.Before(hinted) {
		primary.feeding.asked = nobody
		s.reroute()
	}
}
