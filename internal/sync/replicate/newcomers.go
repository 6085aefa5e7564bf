package replicate

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// newcomers are hosts that this node saw being appointed, and has not yet seen catch up. A host cannot
// always tell a space that is new to it from one that it has lost. Being told that it is a newcomer lets it start.
type newcomers struct {
	space *space
	hosts []identity.DeviceID
	since time.Time
	// listed is set if this node's home had the space down as hosted before this process got it.
	listed bool
}

// hostedBefore reports whether anything shows that this node is no newcomer itself: its home's list,
// a vote that it cast with another disk, or a dismissal. Whoever calls it one may have missed all that.
func (nc *newcomers) hostedBefore() bool {
	s := nc.space
	own := s.voting.book.Latest(s.n.self)
	return nc.listed || own != nil && own.Disk != s.n.diskID() || s.voting.past.dismissed(s.n.self)
}

// dismissed reports whether a device has ever stopped being a host.
func (h *hostHistory) dismissed(host identity.DeviceID) bool {
	after := h.hosts
	for _, t := range slices.Backward(h.terms) {
		if slices.Contains(t.Hosts, host) && !slices.Contains(after, host) {
			return true
		}
		after = t.Hosts
	}
	return false
}

func (nc *newcomers) note(hosts []identity.DeviceID) {
	if len(hosts) > 0 {
		nc.since = nc.space.n.now
		nc.set(slices.Concat(nc.hosts, hosts))
	}
}

func (nc *newcomers) set(hosts []identity.DeviceID) {
	s := nc.space
	nc.hosts = hosts
	s.n.disk.remember(stateMark(tagNewcomers, s.id, hosts))
	s.wakeChannels()
}

// forget drops those that have caught up. It drops them all once a majority
// of the hosts is at work, because any of them may then catch up out of this node's sight.
func (nc *newcomers) forget() {
	s := nc.space
	all := nc.hosts
	if len(all) == 0 {
		return
	}
	age, leased := s.fresh.LeaseAge(s.n.now)
	working := leased && s.n.now.Add(-age).After(later(nc.since, s.n.born))
	left := slices.DeleteFunc(slices.Clone(all), func(host identity.DeviceID) bool {
		return working || slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == host && c.theirs&protocol.Witness != 0 })
	})
	if len(left) < len(all) {
		nc.set(left)
	}
}
