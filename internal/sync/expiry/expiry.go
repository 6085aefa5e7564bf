// Package expiry revokes the grants whose end dates have come. The hosts do that, so the granter
// need not be online. In a space without hosts, any device does that has the right,
// and one that lacks it sends nothing more to those whose time is up.
//
// A revocation is for good, and any one clock may be wrong. So once a date has come by its own clock, a node:
//
//  1. revokes, if another member says so too, and no more hosts deny it than agree. While it may lack an extension, it only bars those whose time is up;
//  2. or else goes on serving, if a host or a member who does not rely on the grant denies it;
//  3. or else serves nobody, until it hears one or the other.
//
// Its own clock may be the slow one, so a date has also come if an owner's device and another both say so.
// On the word of anyone less it revokes nothing, but sends nothing to those whose time would be up, until someone else denies it.
// A member tells the time to a host that is behind, so its word counts for the dates that come after it has left.
package expiry

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/pace"
)

// Space is the rest of a space, as one node has it. Peers are numbered from zero, for the length of a call.
type Space interface {
	Graph() *authority.Graph
	// Host reports whether this node is one, and Witnessed whether its copy has ever been whole.
	Host() bool
	Witnessed() bool
	// CaughtUp reports whether it has the records of most hosts, and of each member in reach that has told it the time.
	CaughtUp() bool
	Now() time.Time
	WakeAt(t time.Time)

	Peers() int
	Peer(i int) Peer
	// Answering reports whether a peer's connection is well, and when it last answered.
	Answering(i int) (well bool, at time.Time)
	AskAgain(i int)
	// Tell lets the peers know the latest date that has come here.
	Tell(ended authority.EndDate)
	// Reconsider follows a change in whom this node may serve.
	Reconsider()

	StoreAlleged(date authority.EndDate)
	// Expire signs the next record that ends a grant, if there is one, and Apply puts it into force.
	Expire(grant authority.RecordID) (*authority.Record, error)
	Apply(r *authority.Record) error
	// Failed hears why this node could not.
	Failed(err error)
}

// Peer is another device, and what it has said of its clock.
type Peer struct {
	ID           identity.DeviceID
	Host, Member bool
	// Ended is the latest date that has come there.
	Ended authority.EndDate
	Clock Clock
}

// Clock is a reading of another device's, in Unix seconds or zero, and when it came or zero.
type Clock struct {
	Read    int64
	HeardAt time.Time
}

// ClockSlack is how far two clocks may differ, and still agree.
const ClockSlack = 2 * time.Second

// Lead returns how far the clock is ahead of this node's, or zero if it has not told the time.
func (c Clock) Lead(now time.Time) time.Duration {
	if c.Read == 0 {
		return 0
	}
	return time.Unix(c.Read, 0).Add(now.Sub(c.HeardAt)).Sub(now)
}

// Dates are the end dates of one space. The zero value has none.
type Dates struct {
	// dated are the grants with an end date that this node has yet to see to, the earliest first.
	dated []*authority.Record
	// renewed are past their dates, and last as long as the grants that have taken their place.
	renewed []*authority.Record
	// denied is how many of dated are under rule 2, or wait for this node to catch up.
	denied int
	// dates are all the end dates that the space has had, in order.
	dates []authority.EndDate
	// attested is the latest that has come by the word of an owner's device and another.
	attested authority.EndDate
	// unsigned is the latest that is agreed to have come, and that this node could not act on.
	unsigned authority.EndDate
	// alleged is the latest that has come by a member's clock, and not by this node's. It outlasts that member's visit, and a restart.
	alleged authority.EndDate
	// ahead is the clock, of those that members have told, that is furthest ahead of this node's. It too outlasts the visit.
	ahead   Clock
	aheadOf identity.DeviceID
	// raised is the latest date that the members in reach have been asked about, and raisedAt when.
	raised   authority.EndDate
	raisedAt time.Time
}

// Note follows the addition of a record to the graph.
func (x *Dates) Note(s Space, r *authority.Record) {
	if r.IsCut() {
		x.renewed = slices.DeleteFunc(x.renewed, func(grant *authority.Record) bool {
			due := s.Graph().Heir(grant.ID()) == grant.ID()
			if due {
				x.Note(s, grant)
			}
			return due
		})
	}
	if g := s.Graph(); r.Kind() == authority.KindRevoke && len(r.Keep()) > 0 { // Those whom it keeps may go by a date that has been seen to.
		if heir := g.Record(g.Heir(r.Target())); !slices.Contains(x.dated, heir) && !slices.Contains(x.renewed, heir) {
			x.Note(s, heir)
		}
	}
	if r.Until() != 0 {
		at, _ := slices.BinarySearchFunc(x.dated, r, func(a, b *authority.Record) int { return cmp.Compare(a.Until(), b.Until()) })
		x.dated, x.denied = slices.Insert(x.dated, at, r), min(x.denied, at)
		if at, known := slices.BinarySearch(x.dates, r.Until()); !known {
			x.dates = slices.Insert(x.dates, at, r.Until())
		}
		s.WakeAt(s.Now())
	}
}

// pending reports whether there is a date to wait for. A copy that is still being fetched may lack the revocation.
func (x *Dates) pending(s Space) bool {
	return len(x.dated) > x.denied && s.Witnessed() && (s.Host() || len(s.Graph().Hosts()) == 0)
}

func timeOf(date authority.EndDate) time.Time { return time.Unix(int64(date), 0) }

func (x *Dates) next() time.Time { return timeOf(x.dated[x.denied].Until()) }

// Overdue reports whether a date has passed that is not settled: under rule 3, or since the last tick, as while the node was off.
func (x *Dates) Overdue(s Space) bool {
	return x.pending(s) && (!s.Now().Before(x.next()) || x.dated[x.denied].Until() <= x.attested)
}

// Bars reports whether a peer's time is up, though nobody has revoked its grant yet.
// A node that leaves the revoking to the hosts goes by its own clock, since they may be out of reach for a whole lease.
// If that clock is fast, the peer is still served by them.
func (x *Dates) Bars(s Space, peer identity.DeviceID) bool {
	date := x.comeFor(s, peer)
	return date != 0 && s.Graph().Overstays(peer, date)
}

func (x *Dates) comeFor(s Space, peer identity.DeviceID) authority.EndDate {
	date := max(x.unsigned, x.alleged)
	if len(x.dates) > 0 && !s.Host() && !s.Graph().IsHost(peer) && len(s.Graph().Hosts()) > 0 {
		date = max(date, x.ended(s))
	}
	return date
}

// TakesUntil returns the date by which this node judges a peer's own new work, or zero. What it takes counts as saved before the revocation,
// so it takes none from someone whose time is up, or may be under rule 3. They hand that over once they are revoked, as anyone does who is removed.
func (x *Dates) TakesUntil(s Space, peer identity.DeviceID) authority.EndDate {
	if x.Overdue(s) {
		return max(x.comeFor(s, peer), x.ended(s), x.attested)
	}
	return x.comeFor(s, peer)
}

// ended returns the latest date that has come, and books a tick for the next.
func (x *Dates) ended(s Space) authority.EndDate { return x.endedWith(s, 0) }

// endedWith is ended by a clock that has some lead over this node's.
func (x *Dates) endedWith(s Space, lead time.Duration) authority.EndDate {
	come, _ := slices.BinarySearch(x.dates, authority.EndDate(max(0, s.Now().Add(lead).Unix())+1))
	if come < len(x.dates) {
		s.WakeAt(timeOf(x.dates[come]).Add(-lead))
	}
	if come == 0 {
		return 0
	}
	return x.dates[come-1]
}

func (x *Dates) attest(s Space) {
	var byOwner, latest, second authority.EndDate
	for i := range s.Peers() {
		c := s.Peer(i)
		if ended := c.Ended; ended > 0 && c.Member {
			if latest, second = max(latest, ended), max(second, min(latest, ended)); s.Graph().IsOwner(c.ID) {
				byOwner = max(byOwner, ended)
			}
		}
	}
	x.attested = min(byOwner, second)
}

// latestClaimed returns the latest date that has come by any member's clock.
func (x *Dates) latestClaimed(s Space) authority.EndDate {
	date := x.alleged
	for i := range s.Peers() {
		c := s.Peer(i)
		if !c.Member || c.Clock.HeardAt.IsZero() {
			continue
		}
		if _, known := slices.BinarySearch(x.dates, c.Ended); known {
			date = max(date, c.Ended)
		}
		if c.ID == x.aheadOf || c.Clock.Lead(s.Now()) > max(ClockSlack, x.ahead.Lead(s.Now())) {
			x.ahead, x.aheadOf = c.Clock, c.ID
		}
	}
	return max(date, x.endedWith(s, x.ahead.Lead(s.Now())))
}

// denies reports whether the other end says that a date has not come, and has nothing to gain by that.
// What it said before the date was raised does not count, since it may have left just then.
func (x *Dates) denies(s Space, i int, date authority.EndDate) bool {
	c := s.Peer(i)
	well, answeredAt := s.Answering(i)
	if c.Ended >= date || !c.Member || c.Clock.HeardAt.IsZero() || !well || s.Graph().Overstays(c.ID, date) {
		return false
	}
	if pace.Later(c.Clock.HeardAt, answeredAt).Before(x.raisedAt) {
		s.AskAgain(i)
		s.WakeAt(s.Now().Add(pace.RetryEvery))
		return false
	}
	return true
}

// Allege follows what the members in reach say of the dates.
func (x *Dates) Allege(s Space) {
	if x.alleged == 0 && !x.pending(s) {
		return
	}
	date := x.latestClaimed(s)
	if date != x.raised {
		x.raised, x.raisedAt = date, s.Now()
	}
	for i := range s.Peers() {
		if date > x.ended(s) && x.denies(s, i, date) {
			date, x.ahead = s.Peer(i).Ended, Clock{}
		}
	}
	if date <= x.ended(s) || !x.pending(s) {
		date = 0
	}
	if date != x.alleged {
		x.alleged = date
		s.StoreAlleged(date)
		s.Reconsider()
	}
}

// opinions reports whether rule 1 holds for a grant whose date has come by this node's clock, and whether rule 2 does.
func (x *Dates) opinions(s Space, grant *authority.Record) (agreed, denied bool) {
	hostsFor, hostsAgainst := 1, 0
	for i := range s.Peers() {
		c := s.Peer(i)
		switch {
		case !c.Member || c.Clock.HeardAt.IsZero():
		case c.Ended >= grant.Until():
			if agreed = true; c.Host {
				hostsFor++
			}
		case c.Host:
			denied, hostsAgainst = true, hostsAgainst+1
		case !denied:
			person, _ := s.Graph().PersonOf(c.ID)
			denied = !s.Graph().ReliesOn(person, grant.Audience())
		}
	}
	return agreed && hostsFor >= hostsAgainst, denied
}

// Tick revokes the grants that are due.
func (x *Dates) Tick(s Space) {
	if s.Graph() == nil {
		return
	}
	x.attest(s)
	x.Allege(s)
	ended, wasOverdue := x.ended(s), x.Overdue(s)
	s.Tell(ended)
	for x.denied = 0; x.Overdue(s); {
		grant := x.dated[x.denied]
		agreed, denied := x.opinions(s, grant)
		behind := agreed && !s.CaughtUp()
		switch {
		case x.settle(s, grant, agreed && !behind):
			x.dated = collect.Remove(x.dated, grant)
		case behind:
			x.unsigned = max(x.unsigned, grant.Until())
			x.denied++
		case denied:
			x.denied++
		default:
			return
		}
	}
	if wasOverdue {
		s.Reconsider()
	}
}

// settle revokes a grant if that is agreed, and reports whether there is no more to do about it.
func (x *Dates) settle(s Space, grant *authority.Record, agreed bool) bool {
	if s.Graph().Heir(grant.ID()) != grant.ID() {
		x.renewed = append(x.renewed, grant)
		return true
	} else if !agreed && s.Graph().Live(grant.ID()) {
		return false
	}
	revocation, err := s.Expire(grant.ID())
	if (revocation != nil || err != nil) && !agreed {
		return false
	}
	for revocation != nil {
		if err = s.Apply(revocation); err != nil || s.Graph().IsVoid(revocation.ID()) {
			break
		}
		revocation, err = s.Expire(grant.ID())
	}
	if err != nil {
		x.unsigned = max(x.unsigned, grant.Until())
		s.Failed(err)
	}
	return true
}

// Any reports whether the space has ever had an end date.
func (x *Dates) Any() bool { return len(x.dates) > 0 }

// Open reports whether a grant's end has yet to be seen to.
func (x *Dates) Open() bool { return len(x.dated) > 0 }

// Forget drops those grants, before the records are noted again.
func (x *Dates) Forget() { x.dated = nil }

// Restore takes what [Space.StoreAlleged] was last given, at the start.
func (x *Dates) Restore(alleged authority.EndDate) { x.alleged = alleged }
