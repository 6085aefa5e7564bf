package plan

import (
	"math/rand/v2"
	"time"
)

// peerSet is a set with a random pick in constant time.
type peerSet struct {
	list []PeerID
	at   map[PeerID]int
}

func (s *peerSet) add(id PeerID) {
	if s.at == nil {
		s.at = map[PeerID]int{}
	}
	s.at[id] = len(s.list)
	s.list = append(s.list, id)
}

func (s *peerSet) remove(id PeerID) {
	i, last := s.at[id], s.list[len(s.list)-1]
	s.list[i], s.at[last] = last, i
	s.list = s.list[:len(s.list)-1]
	delete(s.at, id)
}

// peerState is what the scheduler knows of a peer at the moment that it has reached.
type peerState struct {
	online bool
	// upSince is when it last connected, or will again after a fault.
	upSince time.Duration
	// It stays online before busyUntil, and is given no work before downUntil.
	busyUntil, downUntil time.Duration
}

// presence tracks which devices are online, and records their sessions in the plan.
type presence struct {
	plan            *Plan
	r               *rand.Rand
	state           []peerState
	online, offline peerSet
}

// newPresence starts the workload's share of the devices, beginning with
// the pinned ones, which never leave.
func newPresence(p *Plan, pinned []PeerID) *presence {
	s := &presence{plan: p, r: p.random("presence", 0), state: make([]peerState, len(p.Peers))}
	for id := range p.Peers {
		s.state[id] = peerState{online: p.Community(PeerID(id)), upSince: SetUp, busyUntil: SetUp, downUntil: SetUp}
		if !s.state[id].online {
			s.offline.add(PeerID(id))
		}
	}
	want := share(p.Workload.OnlineFraction, len(s.offline.list))
	for _, id := range pinned {
		s.connect(id, SetUp)
		s.hold(id, Forever)
	}
	for len(s.online.list) < want {
		s.connect(pick(s.r, s.offline.list), SetUp)
	}
	return s
}

func (s *presence) connect(id PeerID, now time.Duration) {
	if s.state[id].online {
		return
	}
	s.offline.remove(id)
	s.online.add(id)
	s.state[id].online, s.state[id].upSince = true, now
	peer := &s.plan.Peers[id]
	peer.Sessions = append(peer.Sessions, Span{now, Forever})
}

// hold keeps a device online until a time.
func (s *presence) hold(id PeerID, until time.Duration) {
	s.state[id].busyUntil = max(s.state[id].busyUntil, until)
}

// swapIn connects a device in place of an idle one, if a few draws find one.
func (s *presence) swapIn(id PeerID, now time.Duration) {
	if s.state[id].online {
		return
	}
	for range min(len(s.online.list), draws) {
		if idle := pick(s.r, s.online.list); s.state[idle].busyUntil < now {
			s.online.remove(idle)
			s.offline.add(idle)
			s.state[idle].online = false
			sessions := s.plan.Peers[idle].Sessions
			sessions[len(sessions)-1].To = now
			break
		}
	}
	s.connect(id, now)
}

// wave connects a share of the offline devices, each at a random moment of a span.
func (s *presence) wave(fraction float64, span Span) {
	for range share(fraction, len(s.offline.list)) {
		id, at := pick(s.r, s.offline.list), span.From+time.Duration(s.r.Int64N(int64(span.To-span.From)))
		s.connect(id, at)
		s.hold(id, at)
		s.state[id].downUntil = max(s.state[id].downUntil, at+lead)
	}
}
