package freshness

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// proof is a host's evidence that it has every cut that it ever helped to confirm. Nothing on a disk
// shows that all of it was rolled back, so no proof is stored there, and each boot and each sleep needs a new one.
type proof struct {
	// since is when the process started, or last woke from a sleep.
	since time.Time
	// needed is set while this peer is a host or has a vote.
	needed bool
	done   bool
	// heard has the hosts and admins' devices whose records have all come since then, with what each last claimed.
	heard map[identity.DeviceID]protocol.Standing
	// legacy is the last process's proof, or the one that this process gave up in parting.
	legacy *Legacy
	// standby is the device that an owner has called its trustees' standby. That has no store, and so no records to wait for.
	standby identity.DeviceID
	// vigil rests on this process's memory, so it ends with the proof.
	vigil vigil
}

// Awaited are the peers that a host has yet to hear from, and whose records would prove it.
type Awaited struct{ Hosts, Admins []identity.DeviceID }

// prove completes the proof once the host inherits one, or has the records of
//
//  1. a host or an owner whose lease began after this process did; or
//  2. a witness in every majority that it could have been in; or
//  3. every other host, and every admin's device too if the hosts' disks are not enough.
//     Its own store or one of those devices' must then be intact.
//
// So hosts that were rolled back together are not each other's witnesses. Where the owner has
// chosen to do without a lease, any host or admin will do whose store is intact.
func (c *Copy) prove(s Situation) {
	pr := &c.proof
	if !c.Proving() || c.parted {
		return
	}
	c.disinherit(s)
	// This host may have given its word in the same election, and forgotten it. And one that waits must know if it has proven anyone.
	s.Peers = slices.DeleteFunc(slices.Clone(s.Peers), func(p Peer) bool { return p.says(protocol.Choosing | protocol.Waiting) })
	for _, p := range s.Peers {
		if p.Progress >= Agreed && (p.Role >= Admin || s.Voters.Has(p.ID) || slices.Contains(s.Admins, p.ID)) {
			if pr.heard == nil {
				pr.heard = map[identity.DeviceID]protocol.Standing{}
			}
			pr.heard[p.ID] = p.Says
			if p.Role == Owner && p.says(protocol.OwnsAlone) {
				pr.standby = s.Standby
			}
		}
	}
	switch awaited := c.Awaited(s); {
	case c.isAfterStart(s, later(shownLease(s), c.lease.began)), s.any(c.leasedAnew), witnessed(s), c.inherits(s): // Rules 1 and 2.
		pr.done = true
	case s.Lease == 0:
		pr.done = len(without(c.intact(s), []identity.DeviceID{s.Self})) > 0
	case len(awaited.Hosts)+len(awaited.Admins) > 0:
	case c.hostsSuffice(s): // Rule 3. If all have been away, they may have been replaced.
		pr.done = c.heardWitness(s) || c.leaseLasts(s) || c.hasListened(s)
	default:
		pr.done = c.phase != Unproven || len(without(c.intact(s), s.Voters.All())) > 0
	}
	if pr.done {
		pr.heard = nil
	}
}

// witnessed reports whether half of the hosts are witnesses whose records are here, so that the rest are no majority.
func witnessed(s Situation) bool {
	in, size := s.Voters.worstSet(s.those(Peer.testifies))
	return 2*in >= size
}

func (c *Copy) leaseLasts(s Situation) bool { return s.Now.Before(c.lease.end(shownLease(s))) }

// Awaited returns whom a host waits for under rule 3 of its proof. It is empty for a witness.
func (c *Copy) Awaited(s Situation) (a Awaited) {
	if !c.Proving() {
		return a
	}
	heard := func(id identity.DeviceID) bool {
		_, heard := c.proof.heard[id]
		return heard || id == s.Self
	}
	if a.Hosts = slices.DeleteFunc(s.Voters.All(), heard); s.alone() || len(a.Hosts) == 0 && !c.hostsSuffice(s) {
		a.Admins = slices.DeleteFunc(without(s.Admins, []identity.DeviceID{c.proof.standby}), heard)
	}
	return a
}

// hostsSuffice reports whether the hosts together still have every confirmed cut. They may not if this one could confirm by itself.
// Nor may they if most of their stores are new or were put back. With no witness
// among them one such store is too many, since another may have been rolled back with no trace.
func (c *Copy) hostsSuffice(s Situation) bool {
	intact := c.intact(s)
	return !s.alone() && (len(without(s.Voters.All(), intact)) == 0 || c.heardWitness(s) && s.Voters.Prevails(intact))
}

func (c *Copy) heardWitness(s Situation) bool {
	return slices.ContainsFunc(s.Voters.All(), func(id identity.DeviceID) bool { return c.proof.heard[id]&protocol.Witness != 0 })
}

// intact returns the peers, of this one and those that it has heard, whose stores are not new, damaged or known to have been put back.
func (c *Copy) intact(s Situation) (peers []identity.DeviceID) {
	if c.phase != Unproven {
		peers = append(peers, s.Self)
	}
	for id, says := range c.proof.heard {
		if says&protocol.Intact != 0 {
			peers = append(peers, id)
		}
	}
	return peers
}

// isAfterStart reports whether a lease began after this process.
func (c *Copy) isAfterStart(s Situation, began time.Time) bool {
	return isAfter(s, began, c.proof.since)
}

// isAfter reports whether a lease began after some time. It allows for a slow clock at the other end, which makes a lease seem newer.
func isAfter(s Situation, began, t time.Time) bool {
	return began.Add(-s.Now.Sub(began) / leaseMargin).After(t)
}

// leasedAnew reports whether a host or an owner, asked since the start, answered with a lease of no age, as a [Copy.Welcome] is.
// No other clock has timed that, so it needs no allowance, however long the answer took.
func (c *Copy) leasedAnew(p Peer) bool {
	return p.Role >= Owner && p.Leased.Equal(p.Gave) && p.Leased.After(c.proof.since)
}

// shownLease returns when the latest lease that a host or an owner has shown began.
// An admin's does not count, since the forgotten cut could be that admin's removal.
func shownLease(s Situation) (began time.Time) {
	for _, p := range s.Peers {
		if p.Role >= Owner {
			began = later(began, p.Leased)
		}
	}
	return began
}

// Witness reports whether this peer has forgotten nothing that it once confirmed, so that its word counts.
func (c *Copy) Witness() bool { return c.phase != Unproven && !c.Proving() && !c.forked }

// Proving reports whether this peer needs a proof, and has none yet.
func (c *Copy) Proving() bool { return c.proof.needed && !c.proof.done }

// Proven reports whether this peer has a proof, and so would be a witness as a host too.
func (c *Copy) Proven() bool { return c.proof.done }
