// Package replacehosts has a space's hosts replace each other, within the policy that an owner granted.
//
// Every host works out for itself which steps are due. One proposes a step, and it is taken once most
// of them approve. A replacement is three steps: recruit a learner, promote it once it is filled, and
// dismiss the old host. This file decides the steps, with no I/O and no clock. [Keeper] carries them out.
package replacehosts

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// Waits are how long a host may be unfit before it is replaced.
type Waits struct {
	// Usual applies while the space can lose another host, and when many peers went down together.
	Usual time.Duration
	// Urgent applies when one more failure would pause the space, and to a host that is full.
	Urgent time.Duration
}

// Condition is how a host or a learner looks to the host that judges it.
type Condition uint8

// The conditions, from the best to the worst.
const (
	// Filled answers, and has caught up.
	Filled Condition = iota
	// Filling answers, and is catching up.
	Filling
	// Full answers, and takes no writes.
	Full
	// Silent does not answer for this space.
	Silent
)

// Unranked is the rank of a peer that does not offer to host for anyone, or that the directory lacks.
const Unranked = -1

// Host is one of a space's hosts or learners.
type Host struct {
	ID      identity.DeviceID
	Learner bool
	// Named is set if the policy does not let the hosts dismiss it.
	Named     bool
	Condition Condition
	// For is how long it has been in that condition.
	For time.Duration
	// Down is set if it is silent, and the network finds it down too.
	Down bool
	// WithMany is set if it went down together with many other peers, as in a partition.
	WithMany bool
	// Leaving is set if its operator wants it emptied, and Expelled if the network has put it out.
	Leaving, Expelled bool
	// WrittenOff is set if it is silent, and two operators have signed that it is gone for good.
	WrittenOff bool
	// Rank is its place among the peers that the space would choose today, from 0.
	Rank int
	// Misplaced is set if others rank so much better that one of them should take its place.
	Misplaced bool
	Provider  mesh.Provider

	// due is set by judged, if it is to be replaced.
	due bool
}

// Space is what a host knows about one space.
type Space struct {
	// Want is how many hosts the policy asks for, besides the named ones.
	Want  int
	Hosts []Host
	// MayBalance is set if this is a good time to replace a host that is only misplaced, or one too many of its provider.
	MayBalance bool
}

// Action is a kind of step.
type Action uint8

// The actions.
const (
	// Recruit makes the best-ranked willing peer a learner.
	Recruit Action = iota + 1
	// Rebalance does the same, if that peer ranks well enough to replace a misplaced host, or one too many of a provider.
	Rebalance
	// Promote makes a learner a host.
	Promote
	// Dismiss revokes a host's or a learner's grant.
	Dismiss
)

// Step is one change. Peer is zero for the two actions that look for one.
type Step struct {
	Action Action
	Peer   identity.DeviceID
}

// Steps returns the steps that a host agrees to, the most pressing first.
func (s Space) Steps(waits Waits) (steps []Step) {
	s = s.judged(waits)
	var voters, chosen, learners []Host
	for _, h := range s.Hosts {
		switch {
		case h.Learner:
			learners = append(learners, h)
		case h.Named:
			voters = append(voters, h)
		default:
			voters, chosen = append(voters, h), append(chosen, h)
		}
	}
	due := func(h Host) bool { return h.due }
	slices.SortFunc(chosen, s.worstFirst)
	staying := len(chosen) - count(chosen, due)

	for _, h := range chosen {
		others := slices.DeleteFunc(slices.Clone(voters), func(o Host) bool { return o.ID == h.ID })
		sound := len(others) > 1 && 2*count(others, Host.filled) > len(others)
		if sound && (h.Expelled || len(chosen) > s.Want && due(h)) {
			steps = append(steps, Step{Dismiss, h.ID})
		}
	}
	if len(chosen) > s.Want && staying == len(chosen) && count(chosen[1:], Host.filled) >= s.Want {
		steps = append(steps, Step{Dismiss, chosen[0].ID})
	}
	misplaced, crowded := s.misplaced(), s.crowded()
	for _, l := range learners {
		improves := misplaced || crowded && s.room(l.Provider) > 0
		wanted := staying < s.Want || improves && len(chosen) == s.Want && l.Rank != Unranked && !l.Misplaced
		switch {
		case l.Named:
		case !wanted, l.Leaving, l.Expelled, l.WrittenOff, l.Condition >= Full && l.For >= waits.Urgent && (l.Down || l.For >= leastToAnswer), l.Condition == Filling && l.For >= max(waits.Usual, leastToFill):
			steps = append(steps, Step{Dismiss, l.ID})
		case l.filled():
			steps = append(steps, Step{Promote, l.ID})
		}
	}
	switch {
	case len(learners) > 0:
	case staying < s.Want:
		steps = append(steps, Step{Action: Recruit})
	case s.MayBalance && (misplaced || crowded) && len(chosen) == s.Want && count(voters, Host.filled) == len(voters):
		steps = append(steps, Step{Action: Rebalance})
	}
	return steps
}

// judged returns the space with the hosts marked that are due.
func (s Space) judged(waits Waits) Space {
	voters := slices.DeleteFunc(slices.Clone(s.Hosts), func(h Host) bool { return h.Learner })
	// Once a replacement is under way, its cost is paid, so there is nothing to gain by waiting.
	underWay := len(voters) < len(s.Hosts) || count(voters, Host.chosen) > s.Want
	brittle := 2*(count(voters, Host.answers)-1) <= len(voters)
	s.Hosts = slices.Clone(s.Hosts)
	for i, h := range s.Hosts {
		patient := h.Condition == Silent && !underWay && (!brittle || h.WithMany)
		s.Hosts[i].due = h.Leaving || h.Expelled || h.WrittenOff || h.Condition >= Full && h.For >= waits.Urgent && (!patient || h.For >= waits.Usual)
	}
	return s
}

func (h Host) answers() bool { return h.Condition != Silent }
func (h Host) chosen() bool  { return !h.Learner && !h.Named }
func (h Host) filled() bool  { return h.Condition == Filled }

// copies counts the hosts that answer, and have room.
func (s Space) copies() int {
	return count(s.Hosts, func(h Host) bool { return !h.Learner && h.Condition < Full })
}

// yields reports whether a space should recruit nobody yet, since too many are being filled that need it as much.
// It takes their copies. Only a write-off makes many spaces due at once.
func (s Space) yields(filling []int) bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.WrittenOff }) &&
		count(filling, func(copies int) bool { return copies <= s.copies() }) >= maxFilling
}

// room returns how many more hosts a provider may have, if its loss is to leave a majority. Those that are on their way out do not count.
func (s Space) room(p mesh.Provider) int {
	seats := s.Want + count(s.Hosts, func(h Host) bool { return h.Named && !h.Learner })
	return max(1, (seats-1)/2) - count(s.Hosts, func(h Host) bool {
		return p.Shares(h.Provider) && !h.Learner && (h.Named || !h.Misplaced && !h.due)
	})
}

// misplaced and crowded report whether the space would be better off without one of the hosts that it may dismiss.
func (s Space) misplaced() bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.chosen() && h.Misplaced })
}

func (s Space) crowded() bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.chosen() && s.surplus(h) })
}

// surplus reports whether a host is of a provider that has too many.
func (s Space) surplus(h Host) bool { return h.Rank != Unranked && s.room(h.Provider) < 0 }

// Prefer orders some ranked peers as recruits: those whose providers have room go first.
// A move that only balances takes no other, unless a host is misplaced and there is no such peer.
func (s Space) Prefer(ranked []mesh.Entry, action Action, waits Waits) []mesh.Entry {
	s = s.judged(waits)
	var roomy, rest []mesh.Entry
	for _, e := range ranked {
		if s.room(e.Provider) > 0 {
			roomy = append(roomy, e)
		} else {
			rest = append(rest, e)
		}
	}
	if action == Rebalance && (len(roomy) > 0 || !s.misplaced()) {
		return roomy
	}
	return append(roomy, rest...)
}

// worstFirst orders hosts by how readily they are dismissed. An unranked one may be the newsroom's own, and goes last.
func (s Space) worstFirst(a, b Host) int {
	unwanted := func(h Host) int {
		if h.Misplaced || s.surplus(h) {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(b.Condition, a.Condition), unwanted(b)-unwanted(a), cmp.Compare(b.Rank, a.Rank), slices.Compare(a.ID[:], b.ID[:]))
}

func count[T any](list []T, test func(T) bool) (n int) {
	for _, x := range list {
		if test(x) {
			n++
		}
	}
	return n
}

// WentDownWithMany reports whether so many of a network's peers went down at about the same time as one
// that the cause is probably common, and will pass. downFor has how long each peer that is down has been so.
func WentDownWithMany(since time.Duration, downFor []time.Duration, peers int, waits Waits) bool {
	together := 0
	for _, other := range downFor {
		if (other - since).Abs() <= waits.Urgent {
			together++
		}
	}
	return together >= max(3, peers/manyOneIn) || together >= 2 && 3*together >= peers
}
