package replicate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// expiries revokes the grants whose end dates have come. The hosts do that, so the granter
// need not be online. In a space without hosts, any device does that has the right,
// and one that lacks it sends nothing more to those whose time is up.
//
// A revocation is for good, and any one clock may be wrong. So once a date has come by its own clock, a node:
//
//  1. revokes, if another member says so too, and no more hosts deny it than agree;
//  2. or else goes on serving, if a host or a member who does not rely on the grant denies it;
//  3. or else serves nobody, until it hears one or the other.
//
// Its own clock may be the slow one, so a date has also come if an owner's device and another both say so.
// On the word of anyone less it revokes nothing, but sends nothing to those whose time would be up, until someone else denies it.
// A member tells the time to a host that is behind, so its word counts for the dates that come after it has left.
type expiries struct {
	space *space
	// dated are the grants with an end date that this node has yet to see to, the earliest first.
	dated []*authority.Record
	// renewed are past their dates, and last as long as the grants that have taken their place.
	renewed []*authority.Record
	// denied is how many of dated are under rule 2.
	denied int
	// dates are all the end dates that the space has had, in order.
	dates []authority.EndDate
	// attested is the latest that has come by the word of an owner's device and another.
	attested authority.EndDate
	// unsigned is the latest that is agreed to have come, and that this node had no right to act on.
	unsigned authority.EndDate
	// alleged is the latest that has come by a member's clock, and not by this node's. It outlasts that member's visit, and a restart.
	alleged authority.EndDate
	// ahead is the clock, of those that members have told, that is furthest ahead of this node's. It too outlasts the visit.
	ahead   channelClock
	aheadOf identity.DeviceID
	// raised is the latest date that the members in reach have been asked about, and raisedAt when.
	raised   authority.EndDate
	raisedAt time.Time
}

func (x *expiries) note(r *authority.Record) {
	if r.IsCut() {
		x.renewed = slices.DeleteFunc(x.renewed, func(grant *authority.Record) bool {
			due := x.space.graph.Heir(grant.ID()) == grant.ID()
			if due {
				x.note(grant)
			}
			return due
		})
	}
	if g := x.space.graph; r.Kind() == authority.KindRevoke && len(r.Keep()) > 0 { // Those whom it keeps may go by a date that has been seen to.
		if heir := g.Record(g.Heir(r.Target())); !slices.Contains(x.dated, heir) && !slices.Contains(x.renewed, heir) {
			x.note(heir)
		}
	}
	if r.Until() != 0 {
		at, _ := slices.BinarySearchFunc(x.dated, r, func(a, b *authority.Record) int { return cmp.Compare(a.Until(), b.Until()) })
		x.dated, x.denied = slices.Insert(x.dated, at, r), min(x.denied, at)
		if at, known := slices.BinarySearch(x.dates, r.Until()); !known {
			x.dates = slices.Insert(x.dates, at, r.Until())
		}
		x.space.wakeIn(0)
	}
}

// pending reports whether there is a date to wait for. A copy that is still being fetched may lack the revocation.
func (x *expiries) pending() bool {
	s := x.space
	return len(x.dated) > x.denied && s.witnessed && (s.host || len(s.graph.Hosts()) == 0)
}

func timeOf(date authority.EndDate) time.Time { return time.Unix(int64(date), 0) }

func (x *expiries) next() time.Time { return timeOf(x.dated[x.denied].Until()) }

// overdue reports whether a date has passed that is not settled: under rule 3, or since the last tick, as while the node was off.
func (x *expiries) overdue() bool {
	return x.pending() && (x.space.n.reached(x.next()) || x.dated[x.denied].Until() <= x.attested)
}

// bars reports whether a peer's time is up, though nobody has revoked its grant yet.
// A node that leaves the revoking to the hosts goes by its own clock, since they may be out of reach for a whole lease.
// If that clock is fast, the peer is still served by them.
func (x *expiries) bars(peer identity.DeviceID) bool {
	s, date := x.space, max(x.unsigned, x.alleged)
	if !s.host && len(x.dates) > 0 && !s.graph.IsHost(peer) && len(s.graph.Hosts()) > 0 {
		date = max(date, x.ended())
	}
	return date != 0 && x.space.graph.Overstays(peer, date)
}

// ended returns the latest date that has come, and books a tick for the next.
func (x *expiries) ended() authority.EndDate { return x.endedWith(0) }

// endedWith is ended by a clock that has some lead over this node's.
func (x *expiries) endedWith(lead time.Duration) authority.EndDate {
	s := x.space
	come, _ := slices.BinarySearch(x.dates, authority.EndDate(max(0, s.n.now.Add(lead).Unix())+1))
	if come < len(x.dates) {
		s.wakeAt(timeOf(x.dates[come]).Add(-lead))
	}
	if come == 0 {
		return 0
	}
	return x.dates[come-1]
}

func (x *expiries) attest() {
	var byOwner, latest, second authority.EndDate
	for _, c := range x.space.channels {
		if ended := c.clock.theirs.Ended; ended > 0 && c.membership == authority.Member {
			if latest, second = max(latest, ended), max(second, min(latest, ended)); x.space.graph.IsOwner(c.link.peer) {
				byOwner = max(byOwner, ended)
			}
		}
	}
	x.attested = min(byOwner, second)
}

// latestClaimed returns the latest date that has come by any member's clock.
func (x *expiries) latestClaimed() authority.EndDate {
	s, date := x.space, x.alleged
	for _, c := range s.channels {
		if c.membership != authority.Member || c.clock.heardAt.IsZero() {
			continue
		}
		if _, known := slices.BinarySearch(x.dates, c.clock.theirs.Ended); known {
			date = max(date, c.clock.theirs.Ended)
		}
		if c.link.peer == x.aheadOf || c.clock.lead(s.n) > max(clockSlack, x.ahead.lead(s.n)) {
			x.ahead, x.aheadOf = c.clock, c.link.peer
		}
	}
	return max(date, x.endedWith(x.ahead.lead(s.n)))
}

// denies reports whether the other end says that a date has not come, and has nothing to gain by that.
// What it said before the date was raised does not count, since it may have left just then.
func (x *expiries) denies(c *channel, date authority.EndDate) bool {
	if c.clock.theirs.Ended >= date || c.membership != authority.Member || c.clock.heardAt.IsZero() || !c.link.well() || x.space.graph.Overstays(c.link.peer, date) {
		return false
	}
	if later(c.clock.heardAt, c.link.renewal.answeredAt).Before(x.raisedAt) {
		c.link.renewal.askWithin(0)
		x.space.wakeIn(retryEvery)
		return false
	}
	return true
}

// allege follows what the members in reach say of the dates.
func (x *expiries) allege() {
	s := x.space
	if x.alleged == 0 && !x.pending() {
		return
	}
	date := x.latestClaimed()
	if date != x.raised {
		x.raised, x.raisedAt = date, s.n.now
	}
	for _, c := range s.channels {
		if date > x.ended() && x.denies(c, date) {
			date, x.ahead = c.clock.theirs.Ended, channelClock{}
		}
	}
	if date <= x.ended() || !x.pending() {
		date = 0
	}
	if date != x.alleged {
		x.alleged = date
		s.n.disk.remember(binary.BigEndian.AppendUint64(meta(tagAlleged, s.id, 8), uint64(date)))
		s.wakeChannels()
	}
}

// opinions reports whether rule 1 holds for a grant whose date has come by this node's clock, and whether rule 2 does.
func (x *expiries) opinions(grant *authority.Record) (agreed, denied bool) {
	s := x.space
	hostsFor, hostsAgainst := 1, 0
	for _, c := range s.channels {
		switch {
		case c.membership != authority.Member || c.clock.heardAt.IsZero():
		case c.clock.theirs.Ended >= grant.Until():
			if agreed = true; c.host {
				hostsFor++
			}
		case c.host:
			denied, hostsAgainst = true, hostsAgainst+1
		case !denied:
			person, _ := s.graph.PersonOf(c.link.peer)
			denied = !s.graph.ReliesOn(person, grant.Audience())
		}
	}
	return agreed && hostsFor >= hostsAgainst, denied
}

func (x *expiries) tick() {
	s := x.space
	if s.graph == nil {
		return
	}
	x.attest()
	x.allege()
	ended, wasOverdue := x.ended(), x.overdue()
	for _, c := range s.channels {
		c.tellClock(ended)
	}
	for x.denied = 0; x.overdue(); {
		grant := x.dated[x.denied]
		if agreed, denied := x.opinions(grant); x.settle(grant, agreed) {
			x.dated = remove(x.dated, grant)
		} else if denied {
			x.denied++
		} else {
			return
		}
	}
	if wasOverdue {
		s.wakeChannels()
	}
}

// settle revokes a grant if that is agreed, and reports whether there is no more to do about it.
func (x *expiries) settle(grant *authority.Record, agreed bool) bool {
	s := x.space
	if s.graph.Heir(grant.ID()) != grant.ID() {
		x.renewed = append(x.renewed, grant)
		return true
	} else if !agreed && s.graph.Live(grant.ID()) {
		return false
	}
	cut, err := s.graph.Expire(s.n.cfg.Device, grant.ID())
	if (cut != nil || err != nil) && !agreed {
		return false
	}
	for cut != nil {
		if err = s.apply([]*authority.Record{cut}, nil); err != nil || s.graph.IsVoid(cut.ID()) {
			break
		}
		cut, err = s.graph.Expire(s.n.cfg.Device, grant.ID())
	}
	if err != nil {
		x.unsigned = max(x.unsigned, grant.Until())
		s.n.cfg.Log.Debug("a grant's end is left to other peers", "error", err)
	}
	return true
}
