package replicate

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/expiry"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// Any one clock may be wrong, so none decides alone that a version is old. The date that its author signed is not used.
// A device notes by when it held the version, by the later of its own clock and its hosts', and counts up to the earlier of the two.

const (
	// dateEvery is how often a device notes the time, while versions come.
	dateEvery = time.Minute
	// A peer says the time again after clockEvery, or when its clock has been set by more than clockSlack.
	clockEvery = time.Hour
	clockSlack = expiry.ClockSlack
)

// channelClock is what the two ends of a channel have said of their clocks.
type channelClock struct {
	ours, theirs    toldTime
	saidAt, heardAt time.Time
	meetings        channelMeetings
}

// toldTime is what a channel keeps of a [protocol.Clock].
type toldTime struct {
	Now   int64
	Ended authority.EndDate
}

// reading returns what a clock reads now, that read so many seconds at some moment.
func (n *Node) reading(seconds int64, at time.Time) time.Time {
	return time.Unix(seconds, 0).Add(n.now.Sub(at))
}

func (x *channelClock) told() expiry.Clock {
	return expiry.Clock{Read: x.theirs.Now, HeardAt: x.heardAt}
}

// tellClock gives the other end the second opinions that it may need, when they have changed.
func (c *channel) tellClock(ended authority.EndDate) {
	s, x := c.space, &c.clock
	if c.membership != authority.Member || c.greeting {
		return
	}
	hostless := len(s.graph.Hosts()) == 0
	exact, dates := !c.host && (s.host || hostless), s.expiries.dates.Any() && (c.host || hostless)
	if dates && !s.n.cfg.HostsOnly && x.told().Lead(s.n.now) < -clockSlack { // It would serve past a date. An alias keeps quiet, since a clock's error can identify it.
		exact = true
	}
	var m protocol.Clock
	if dates {
		m.Ended = ended
	}
	stale := exact != (x.ours.Now != 0) || exact && (s.n.now.Sub(x.saidAt) > clockEvery || s.n.reading(x.ours.Now, x.saidAt).Sub(s.n.now).Abs() > clockSlack)
	if exact && hostless && c.addMeetings(&m) {
		stale = true
	}
	if !stale && (!dates || !x.saidAt.IsZero() && m.Ended == x.ours.Ended) {
		return
	}
	if exact {
		m.Now = s.n.now.Unix()
	}
	if exact && hostless {
		m.Stopwatch = s.Moment()
	}
	x.ours, x.saidAt = toldTime{m.Now, m.Ended}, s.n.now
	c.sendWithin(waitFor(!dates), controlLane, new(m)) // A copy, so that only a message that is sent is allocated.
}

func (c *channel) onClock(m *protocol.Clock) {
	if c.clock.theirs, c.clock.heardAt = (toldTime{m.Now, m.Ended}), c.link.n.now; c.space != nil {
		c.noteMeeting(m)
		c.space.expiries.allege() // A write may follow at once.
		c.space.wakeIn(0)
	}
}

// present returns the earlier and the later of this node's clock and its hosts' median, or
// where there are no hosts the other members'. It reports false if none of those has told the time.
func (s *space) present() (earliest, latest time.Time, ok bool) {
	var others []time.Time
	for _, c := range s.channels {
		if c.clock.theirs.Now != 0 && (c.host || c.membership == authority.Member && len(s.graph.Hosts()) == 0) {
			others = append(others, s.n.reading(c.clock.theirs.Now, c.clock.heardAt))
		}
	}
	if len(others) == 0 {
		return earliest, latest, false
	}
	slices.SortFunc(others, time.Time.Compare)
	own, other := s.n.now.Round(0), others[len(others)/2]
	if own.Sub(other).Abs() <= clockSlack {
		return own, own, true
	}
	return pace.Earlier(own, other), pace.Later(own, other), true
}

// ages knows by when a device held each of a space's versions.
type ages struct {
	line clocks.Timeline
	// nextAt is the soonest that the newest version may be dated.
	nextAt time.Time
}

func (s *space) tickAges() {
	a := &s.ages
	if _, dated := a.line.By(uint64(s.NewestVersion)); dated || s.NewestVersion == 0 || s.n.cfg.Community || !a.nextAt.IsZero() && !s.due(a.nextAt) {
		return
	}
	_, latest, ok := s.present()
	if !ok {
		return
	}
	a.nextAt = s.n.now.Add(dateEvery)
	by := latest.Unix() + 1
	if ref, err := s.n.disk.append(binary.BigEndian.AppendUint64(layout.Meta(layout.TagHeldBy, s.id, 8), uint64(by))); err == nil {
		s.noteDate(ref, by)
	}
}

// noteDate takes in a mark that is in the store.
func (s *space) noteDate(ref store.Ref, seconds int64) {
	for _, m := range s.ages.line.Add(clocks.Mark{Position: uint64(ref), By: time.Unix(seconds, 0)}) {
		s.n.disk.discard(store.Ref(m.Position))
	}
}

// ClockLead returns how far this device's clock is ahead of the time that another
// peer of a space agrees has come. It reports false if no such peer is in reach.
func (n *Node) ClockLead(space authority.SpaceID) (time.Duration, bool) {
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return 0, false
	}
	earliest, _, ok := s.present()
	return n.now.Sub(earliest), ok
}

// HeldBy returns for each of some versions a time by which this device held it, if either its clock or its
// hosts' is right. It reports false if no other clock is in reach.
func (rd *Reader) HeldBy(space authority.SpaceID, versions []item.ID) (times []time.Time, ok bool) {
	n := rd.node
	n.inPages(func(from int) bool {
		s, err := n.known(space)
		var latest time.Time
		if ok = err == nil; ok {
			_, latest, ok = s.present()
		}
		if !ok {
			return false
		}
		for _, id := range pageOf(versions, from) {
			by := latest
			if e := s.Item(id); e != nil {
				marked, _ := s.ages.line.By(uint64(e.Ref))
				by, s.NewestVersion = pace.Earlier(by, marked), max(s.NewestVersion, e.Ref) // A repair moves a version past the marks.
			}
			times = append(times, by)
		}
		return len(times) < len(versions)
	})
	return times, ok
}
