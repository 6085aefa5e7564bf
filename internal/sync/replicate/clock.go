package replicate

import (
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
)

// hostClocks is this node's clock, and what it knows of its hosts'.
type hostClocks struct {
	// asleep is how long the monotonic clock has stood still since the start.
	asleep time.Duration
	// compared has the latest comparison with each. It outlives its connection.
	compared map[identity.DeviceID]*clocks.Comparison
}

// clock returns the time that votes and dates are given in. It is the system's at the start, and is never set back.
func (n *Node) clock() time.Time { return n.born.Round(0).Add(n.now.Sub(n.born) + n.clocks.asleep) }

func (n *Node) clockRun() clocks.Run { return clocks.RunOf(n.born) }

// date returns a moment since the start, given by this node's clock, by the clocks of the space's hosts as far as they have been compared.
func (s *space) date(now time.Time) clocks.Date { return s.dateFor(s.n.self, now) }

// dateFor is date for the device that is to show it.
func (s *space) dateFor(shower identity.DeviceID, now time.Time) (date clocks.Date) {
	n := s.n
	var newest time.Time
	for _, host := range s.graph.Hosts() {
		askedAt := now.Add(1)
		if c := n.clocks.compared[host]; c != nil {
			askedAt = c.AskedAt()
			date.Add(clocks.HostOf(host), c, now, shower != n.self)
		} else if host == n.self {
			date.Readings = append(date.Readings, clocks.Reading{Host: clocks.HostOf(host), At: now.UnixNano(), Run: n.clockRun()})
		} else {
			continue
		}
		if list := date.Readings; askedAt.After(newest) {
			newest, list[0], list[len(list)-1] = askedAt, list[len(list)-1], list[0]
		}
	}
	date.Readings, date.Witness = date.Readings[:min(len(date.Readings), clocks.MaxReadings)], s.host && s.fresh.Witness()
	date.Unpledged = date.Witness && !s.elections.current.Choosing()
	return date
}

// parted returns this node's last comparisons with the space's former hosts.
func (s *space) parted() (last map[clocks.Host]*clocks.Comparison) {
	for _, host := range s.graph.FormerHosts() {
		collect.Put(&last, clocks.HostOf(host), s.n.clocks.compared[host])
	}
	return last
}

// offsets compares this host's clock with those that it has asked since some time.
// It reports false while an answer is still to be expected.
func (s *space) offsets(since time.Time) (map[clocks.Host]clocks.Offset, bool) {
	offsets := map[clocks.Host]clocks.Offset{clocks.HostOf(s.n.self): {Run: s.n.clockRun()}}
	for _, c := range s.channels {
		switch r := &c.link.renewal; {
		case !c.host || !c.link.well():
		case r.answeredAt.Before(since):
			if c.lease.renewsEvery() > 0 {
				return nil, false
			}
		case r.clock != nil:
			offsets[clocks.HostOf(c.link.peer)] = r.clock.Offset()
		}
	}
	return offsets, true
}
