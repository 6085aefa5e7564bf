package replicate

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// newcomers are hosts that this node saw being appointed, and has not yet seen catch up. A host cannot
// tell a space that is new to it from one that it has lost. Being told that it is a newcomer lets it start.
type newcomers struct {
	space *space
	hosts []identity.DeviceID
	since time.Time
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
