package freshness

import (
	"cmp"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// Copy is one peer's copy of one space. Events are told to it by its methods,
// and [Copy.Step] then works out what follows.
type Copy struct {
	// ownerAnswered is set once a host that is gathering has seen an owner's lease, or that it has none.
	ownerAnswered bool

	phase Phase
	state State
	proof proof
	lease lease
	pause pause

	// alone is set on a host that could confirm a cut by itself.
	hosting, alone, forked bool
	// parted is set once this host has given up its proof, ahead of a stop.
	parted bool
	// bequeaths is set once it has instead given up waiting for one that parted.
	bequeaths bool
	// lostDisk is set if the store may once have had the space.
	lostDisk bool
	// settled is set once StartWait has passed. Until then a copy with no lease, or a resumed one, is hesitant while a host has yet to answer.
	settled, hesitant bool
	// recordsLate is set while this peer cannot tell that it has every record that most hosts have.
	recordsLate bool
	// awake is when the process started, last woke or first heard of the space.
	awake time.Time
	// vouched is when this peer last had every confirmed cut by other means than a lease.
	vouched time.Time
	// made is when the space was made here, if it was.
	made time.Time
	// news is when a catch-up last began, or brought something, and received when it last brought something.
	news, received time.Time
	// currentSince is when the copy became current, and asOf when it last was.
	currentSince, asOf time.Time
	// comparingSince is set while a host that counts as current is comparing with the others.
	comparingSince time.Time
	// counted are the voters among which the copy was last found current.
	counted []identity.DeviceID
	// outgrown are the sets of hosts that have been added to since this host last had all that a majority had.
	outgrown []Voters
	// next is when to step again.
	next time.Time
}

// NewCopy returns an [Unproven] copy, in a process that started at born.
// lostDisk says that the store was found empty or restored a moment ago.
func NewCopy(born, now time.Time, lostDisk bool) Copy {
	return Copy{state: Connecting, proof: proof{since: born}, awake: now, news: now, lostDisk: lostDisk, lease: lease{length: time.Nanosecond}}
}

// Resume follows the reading of the store, which says whether the copy is intact.
func (c *Copy) Resume(now time.Time, intact bool) {
	c.awake, c.news = now, now
	if intact {
		c.phase, c.proof.needed = Starting, true // Until the first step shows otherwise.
		c.lease.resume(now)
	}
}

// Make follows the making of the space on this peer.
func (c *Copy) Make(now time.Time) {
	c.made = now
	c.Trust(now)
}

// Trust takes the records that are here to be all that were ever confirmed.
// That is so for a new space. Otherwise only a person can decide it.
func (c *Copy) Trust(now time.Time) {
	c.phase, c.proof.done = max(c.phase, Starting), true
	c.lease.take(now)
}

// Vouch has an owner's device tell unproven hosts that it has every cut that was confirmed by now. It gets no lease by that.
func (c *Copy) Vouch(now time.Time) { c.phase, c.vouched = max(c.phase, Starting), now }

// Release has a host serve without the word of the others, until a majority of them answers again.
func (c *Copy) Release(now time.Time) { c.lease.released = now }

// EndRelease undoes [Copy.Release].
func (c *Copy) EndRelease() { c.lease.released = time.Time{} }

// Released reports whether [Copy.Release] is in force.
func (c *Copy) Released() bool { return !c.lease.released.IsZero() }

// Outgrow follows the confirmation of a new host, with the voters as they were before it. That takes only records,
// so a majority of the new hosts may still lack a write that a majority of the old ones has.
func (c *Copy) Outgrow(before Voters) {
	if c.hosting {
		c.outgrown = append(c.outgrown, before)
	}
}

// Outgrown reports whether this host has yet to catch up since a host was added.
func (c *Copy) Outgrown() bool { return len(c.outgrown) > 0 }

// Expect follows the start of a catch-up.
func (c *Copy) Expect(now time.Time) { c.news = now }

// Receive follows the arrival of a part of one.
func (c *Copy) Receive(now time.Time) { c.news, c.received = now, now }

// Wake follows a time in which the process did not run, which began at from. If the
// clock stood still meanwhile, as while a laptop sleeps, slept is for how long by the wall clock.
func (c *Copy) Wake(from, now time.Time, slept time.Duration) {
	c.leave(from, Connecting)
	c.phase, c.awake, c.news = min(c.phase, Starting), later(from, now), now // Nothing made before is new, even if the clock lost time.
	if slept > 0 {                                                           // So it looks, too, to a machine that is put back together with its memory.
		c.proof, c.vouched = proof{since: now, needed: c.proof.needed, done: c.Released()}, time.Time{}
		c.lease.sleep(slept)
	}
}

// SetBack follows a step back of the wall clock, which may hide a sleep of any length.
func (c *Copy) SetBack() {
	c.lease.began, c.vouched = time.Time{}, time.Time{}
}

// Part is one scope, or all that stand alike, with the peers' progress in it.
type Part struct {
	Situation
	Scope
}

// Step works out the phase, the lease and the state. It returns when to step again if nothing happens, or zero.
func (c *Copy) Step(s Situation, parts []Part) time.Time {
	c.next, c.hosting, c.alone = c.pause.end(), s.Hosting, s.alone()
	c.proof.needed, c.forked = s.Hosting || s.Voters.Has(s.Self), s.Forked
	c.Renew(s)
	c.advance(s)
	c.keepVigil(s)
	state := Current
	for _, part := range parts {
		state = min(state, c.judge(part.Situation, part.Scope))
	}
	if state == Current {
		c.outgrown = nil
		c.counted = append(append(c.counted[:0], s.Voters.Steady...), s.Voters.Changing...)
	}
	// Without this, each new group and each redial would make all a host's devices compare again.
	// But a host that this one has only just heard of may have had writes for any length of time.
	if !s.Hosting || c.state != Current || state != Fetching || len(without(s.Voters.All(), c.counted)) > 0 {
		c.comparingSince = time.Time{}
	} else if c.comparingSince = cmp.Or(c.comparingSince, s.Now); !c.past(s, c.comparingSince.Add(LagAfter)) {
		state = Current
	}
	if state != Current {
		c.leave(s.Now, state)
	} else if c.state != Current {
		c.state, c.currentSince = Current, s.Now
	}
	c.advance(s)
	c.Renew(s)
	if c.lease.length > 0 && !c.lease.own {
		if !c.past(s, c.lease.end(c.lease.began)) && c.lease.long() {
			c.past(s, s.Now.Add(c.lease.keepEvery()))
		}
	}
	if s.Hosting && !c.Serves(s.Now) {
		c.past(s, c.currentSince.Add(StartWait)) // Until then its lease is expected.
	}
	c.recordsLate = c.lacksRecords(s) || !c.hasRecords(s)
	c.settled = c.past(s, c.awake.Add(StartWait))
	c.hesitant = (s.Lease == 0 || c.lease.resumed) && !c.settled && s.anyHost(func(p Peer) bool { return p.Progress < Agreed })
	return c.next
}

// Renew takes the lease that the peers' latest answers give. [Copy.Step] does that too.
// It reads only who the voters are, and each peer's role and what it has given.
func (c *Copy) Renew(s Situation) { c.lease.renew(s, c.Witness()) }

// Steady reports whether another answer to a renewal could change nothing but when the lease ends. [Copy.Renew] will then do in place of a step.
func (c *Copy) Steady(now time.Time) bool {
	l := &c.lease
	return c.phase == Running && c.state == Current && c.settled && !c.recordsLate && c.Witness() && c.Serves(now) && !c.Waits() && !c.Paused() &&
		!l.long() && !l.resumed && l.released.IsZero()
}

// leave enters a state other than Current.
func (c *Copy) leave(at time.Time, state State) {
	if c.state == Current {
		c.asOf = later(c.currentSince, at.Add(-noticeWithin))
	}
	c.state = state
}

// past reports whether a time has come, and otherwise books a step for it.
func (c *Copy) past(s Situation, t time.Time) bool {
	if !s.Now.Before(t) {
		return true
	}
	if c.next.IsZero() || t.Before(c.next) {
		c.next = t
	}
	return false
}

// Phase returns how far the copy has come.
func (c *Copy) Phase() Phase { return c.phase }

// DoubtsDisk reports whether this peer should hear from every host before it trusts its records.
func (c *Copy) DoubtsDisk() bool { return c.phase == Unproven && c.lostDisk }

// Overall reports on the scope that stands worst, as of the last step.
func (c *Copy) Overall(now time.Time) Report { return c.report(Situation{Now: now}, c.state) }

// Serves reports whether content may go to a device or to the public. A host that is no witness yet may serve
// under a lease that it got from others, since that rests on their memory and not on its own.
func (c *Copy) Serves(now time.Time) bool {
	return (c.Witness() || c.phase != Unproven && !c.alone) && !c.hesitant && !c.forked && c.lease.held(now)
}

// LeaseAge returns how long ago the lease began.
func (c *Copy) LeaseAge(now time.Time) (age time.Duration, held bool) {
	switch {
	case !c.Serves(now) || c.lease.hostless:
		return 0, false
	case c.lease.own:
		return 0, true
	case c.lease.began.IsZero():
		return 0, false
	}
	return now.Sub(c.lease.began), true
}

// LeaseBegan returns a time before which every confirmed cut is here, if there is one. Without hosts, that is now.
func (c *Copy) LeaseBegan(now time.Time) (_ time.Time, held bool) {
	age, held := c.LeaseAge(now)
	return now.Add(-age), held || c.lease.hostless && c.Serves(now)
}

// Lends returns the age of the lease to pass on. For a host's proof, one that has ended will do too.
func (c *Copy) Lends(now time.Time, forProof bool) (age time.Duration, lent bool) {
	began := c.lease.began
	if age, lent = c.LeaseAge(now); c.lease.resumed {
		began, lent = time.Time{}, false
	}
	if began = later(began, c.vouched); forProof && !c.lease.own && !began.IsZero() {
		return now.Sub(began), now.Sub(began) < maxLentAge
	}
	return age, lent
}

// Claims returns what this peer tells a host, or a device, about its copy.
func (c *Copy) Claims(now time.Time, toHost bool) (st protocol.Standing) {
	add := func(claim protocol.Standing, holds bool) {
		if holds {
			st |= claim
		}
	}
	ready := toHost || c.Serves(now)
	if c.hosting {
		ready = ready && c.phase > Rebuilding
		add(protocol.Parting, toHost && c.parted)
		add(protocol.Heir, c.isHeir())
		add(protocol.Bequeathing, !toHost && c.bequeaths)
		add(protocol.Waiting, toHost && c.Waits())
		add(protocol.Excusing, toHost && c.proof.vigil.sure)
		add(protocol.Saving, ready || c.settled)
		add(protocol.Current, ready && c.state >= Current)
		add(protocol.Lagging, ready && c.state == Trailing && !toHost)
		add(protocol.RecordsLate, ready && c.recordsLate && !toHost)
		add(protocol.CatchingUp, c.state.InProgress() || !ready && c.state == Current && now.Before(c.currentSince.Add(StartWait)))
	} else {
		add(protocol.CatchingUp, !toHost && c.phase <= Rebuilding)
	}
	add(protocol.Ready, ready)
	add(protocol.Witness, c.Witness())
	add(protocol.Intact, c.phase != Unproven)
	add(protocol.Lapsed, c.lease.lapsed(now))
	return st
}
