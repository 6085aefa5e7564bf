package replicate

import (
	"slices"

	"harborline/internal/sync/carry"
	"harborline/internal/sync/protocol"
)

// A relay has a space's records and a host's lease, and passes that host's live versions on through the gate.
// It keeps recent items in memory and stores none, gives no receipt and dials only hosts. It first hears of a space when a host needs it.

// relayer is a relay's part in a space.
type relayer struct {
	space  *space
	orders carry.Orders[*channel]
	// calling is set while it asks all the hosts for a backlog.
	calling bool
}

// feedsRelay reports whether this is a relay's channel to a host that sends it versions.
func (fd *feed) feedsRelay() bool {
	return fd.channel.space.relaying && fd.channel.host && fd.channel.mode == protocol.Feed
}

// isNewsToRelay reports whether a relay would pass an item on, should it be genuine. Two hosts may both send it one.
func (fd *feed) isNewsToRelay(m *protocol.Item) bool {
	c := fd.channel
	awaited := c.host && c.space.relay.orders.Has(m.Item.ID) && m.Item.Kind.Carried() && m.Flags&protocol.Bare == 0
	return m.Item.Space == c.space.id && (awaited || fd.feedsRelay() && c.link.n.carried.IsNews(m))
}

// passOn sends a verified item to the readers that wait for it, or a live one to all.
// One that is far behind is skipped, and fetches it from its host.
func (p *relayer) passOn(m *protocol.Item, from *channel) error {
	s := p.space
	if s.lacksAny(m.Item.Heads) {
		s.overtakers.hold(from, m)
		return nil
	}
	if !s.entitled(m.Item) {
		return errNotEntitled
	}
	news := s.n.carried.IsNews(m)
	s.n.carried.Add(s.n.now, m)
	if p.came(m, from); news {
		s.spread(nil, m, from)
	}
	return nil
}

// resign drops the versions that are still to be passed on. A relay that is made a host must send only what it has
// stored, and their readers have been told of them by their own hosts.
func (p *relayer) resign() {
	*p = relayer{space: p.space}
	for _, c := range p.space.channels {
		c.queue.dropPushes()
	}
}

// takesFeed reports whether this node, as a host or a relay, sends live versions on a channel in Feed mode.
func (fd *feed) takesFeed() bool {
	c := fd.channel
	s := c.space
	if c.opener { // A relay that has been called gets none until it has readers.
		return c.mode == protocol.Feed && s.host && slices.Contains(s.steering.carrying, c.link.peer)
	}
	return c.mode == protocol.Feed && !c.host && (s.host || s.relaying)
}
