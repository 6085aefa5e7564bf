package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline/load/workload"
)

// upgradeTime is how long a peer is off for its upgrade.
const upgradeTime = time.Second

// addUpgrades has every peer restart once as the next release, in a random order and evenly over the event.
func (s *scheduler) addUpgrades(r *rand.Rand, e workload.Event) {
	span := s.spanOf(e)
	s.Upgrades = make([]time.Duration, len(s.Peers))
	for turn, peer := range r.Perm(len(s.Peers)) {
		id, at := PeerID(peer), span.From+(span.To-span.From-upgradeTime)/time.Duration(len(s.Peers))*time.Duration(turn)
		f := Fault{Kind: workload.Upgrade, Role: workload.Device, Span: Span{at, at + upgradeTime}, Victims: []PeerID{id}}
		if s.Upgrades[id] = at; s.Community(id) {
			f.Role = workload.Community
		}
		s.at(at-changeLead, func() {
			s.connect(id, s.now)
			s.hold(id, f.To+Settle)
			s.state[id].upSince, s.state[id].downUntil = f.To, max(s.state[id].downUntil, f.To+restartTime)
			s.Peers[id].Faults = append(s.Peers[id].Faults, len(s.Faults))
			s.Faults = append(s.Faults, f)
		})
	}
}

// mayRaiseAt returns when a device of a space's owner and most of its hosts have been upgraded. Until then it must keep its rules.
func (p *Plan) mayRaiseAt(space SpaceID) time.Duration {
	inOrder := func(peers []PeerID) (times []time.Duration) {
		for _, id := range peers {
			times = append(times, p.Upgrades[id])
		}
		slices.Sort(times)
		return times
	}
	hosts := inOrder(p.Hosts(space))
	return max(inOrder(p.People[p.Spaces[space].Owner].Devices)[0], hosts[len(hosts)/2])
}

// MayBeParked reports whether a space may have left a peer's release behind at some time in a span.
func (p *Plan) MayBeParked(space SpaceID, id PeerID, span Span) bool {
	if p.Upgrades == nil {
		return false
	}
	parked := Span{p.mayRaiseAt(space), p.Upgrades[id]}
	return parked.From < parked.To && span.Overlaps(parked)
}

// upgradeHinders reports whether a change that a device makes at time t could meet its parking, or its upgrade.
func (p *Plan) upgradeHinders(space SpaceID, id PeerID, t time.Duration) bool {
	if p.Upgrades == nil {
		return false
	}
	soon := Span{t, t + linger}
	return p.MayBeParked(space, id, soon) || soon.Contains(p.Upgrades[id])
}
