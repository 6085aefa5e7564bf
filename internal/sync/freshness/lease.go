package freshness

import (
	"slices"
	"time"

	"harborline/internal/identity"
)

// lease is the right to send content to devices. It rests on one fact: this peer has
// every cut that was confirmed before the lease began. A confirmed cut is on a majority
// of the hosts, and the lease came from a majority, so one host is in both.
type lease struct {
	began time.Time
	// length is zero where no lease is needed. It is renewed all the same, unless there are no hosts to give one.
	length   time.Duration
	hostless bool
	// own is set on a host that is a majority by itself, or is released. Its lease always begins now.
	own bool
	// released is when the host's operator gave up the other hosts, or zero. A majority that answers after that ends it.
	released time.Time
	// resumed is set if it is from before a start or a sleep, so that only the wall clock tells its age.
	resumed bool
	// kept is what the store has of it, and keptAt when this process stored that.
	kept   KeptLease
	keptAt time.Time
}

// take replaces the lease by one that began at some time, if that is newer.
func (l *lease) take(began time.Time) {
	if began.After(l.began) {
		l.began, l.resumed = began, false
	}
}

// renew takes the best lease that the peers' answers give.
func (l *lease) renew(s Situation, witness bool) {
	l.length, l.hostless = 0, s.Voters.Len() == 0
	if s.leased() {
		l.length = s.Lease
	}
	if l.own && witness { // It has been so until now.
		l.take(s.Now)
	}
	votes := make([]*Peer, 0, usualVoters)
	for i := range s.Peers {
		p := &s.Peers[i]
		// A device passes no lease on, since it could be the one that was revoked.
		if p.Role == Host {
			l.take(p.Leased)
		}
		if !p.Gave.IsZero() && s.Voters.Has(p.ID) {
			votes = append(votes, p)
		}
	}
	voted := make([]identity.DeviceID, 0, usualVoters)
	if witness && !s.Abstains && s.Voters.Has(s.Self) {
		voted = append(voted, s.Self)
	}
	if l.own = len(voted) > 0 && s.Voters.Majority(voted); l.own {
		l.released = time.Time{}
	}
	slices.SortFunc(votes, func(a, b *Peer) int { return b.Gave.Compare(a.Gave) })
	for _, vote := range votes {
		if voted = append(voted, vote.ID); s.Voters.Majority(voted) {
			if l.take(vote.Gave); vote.Gave.After(l.released) {
				l.released = time.Time{}
			}
			break
		}
	}
	if l.own = l.own || !l.released.IsZero() && witness && s.Hosting; l.own {
		l.take(s.Now)
	}
}

// end returns when a lease that began at some time runs out.
func (l *lease) end(began time.Time) time.Time { return began.Add(l.length - l.length/leaseMargin) }

func (l *lease) held(now time.Time) bool { return l.length == 0 || l.own || now.Before(l.end(l.began)) }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
