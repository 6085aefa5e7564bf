package plan

import (
	"math/rand/v2"
	"slices"
	"time"
)

// actor picks a device of the owner, or of someone whom one of the grants lets
// write, to act at time t. If none is online, one comes online.
func (s *scheduler) actor(r *rand.Rand, owner PersonID, grants []GrantID, t time.Duration) PeerID {
	for _, online := range [...]bool{true, false} {
		s.candidates = s.candidates[:0]
		consider := func(person PersonID, since time.Duration) {
			for _, id := range s.People[person].Devices {
				if state := &s.state[id]; state.online == online && state.downUntil <= t && s.knows(id, since, t) {
					s.candidates = append(s.candidates, id)
				}
			}
		}
		consider(owner, SetUp)
		for _, id := range grants {
			if g := &s.Grants[id]; g.Write && g.To == Forever {
				consider(g.Person, g.From)
			}
		}
		if len(s.candidates) > 0 {
			id := pick(r, s.candidates)
			s.swapIn(id, s.now)
			s.hold(id, t+linger)
			return id
		}
	}
	return None
}

// knows reports whether a device is certain, at time t, to have a record made at since.
func (s *scheduler) knows(id PeerID, since, t time.Duration) bool {
	return since == SetUp || s.state[id].online && s.Settled(max(since, s.state[id].upSince)) <= t
}

func (s *scheduler) change(t time.Duration) {
	r := s.changeRand
	revoke := r.Float64() < s.Workload.Authority.RevokeFraction
	for range draws {
		space := pick(r, s.Spaces)
		signer := s.actor(r, space.Owner, nil, t)
		if signer == None || s.upgradeHinders(s.Scopes[space.Root].Space, signer, t) {
			continue
		}
		scopes := append([]ScopeID{space.Root}, space.Groups...)
		if revoke && s.revoke(signer, scopes, t) || s.grant(signer, pick(r, scopes), t) || s.grant(signer, space.Root, t) {
			return
		}
	}
	s.Unplaced++
}

func (s *scheduler) revoke(signer PeerID, scopes []ScopeID, t time.Duration) bool {
	var live []GrantID
	for _, scope := range scopes {
		for _, id := range s.Scopes[scope].Grants {
			g := s.Grants[id]
			issuer, issued := s.issuer[id]
			own := issued && issuer == signer && g.From+linger < t
			if g.To == Forever && !s.spared[id] && int(g.Person) < s.Workload.People && (own || s.knows(signer, g.From, t)) {
				live = append(live, id)
			}
		}
	}
	if len(live) == 0 {
		return false
	}
	id := pick(s.changeRand, live)
	s.Grants[id].To = t
	s.Changes = append(s.Changes, Change{At: t, Signer: signer, Grant: id, Revoke: true})
	return true
}

func (s *scheduler) grant(signer PeerID, scope ScopeID, t time.Duration) bool {
	person := s.newcomer(signer, scope, t)
	if person == None {
		return false
	}
	id := s.addGrant(Grant{Person: person, Scope: scope, Write: s.changeRand.Float64() >= readerShare, Span: Span{t, Forever}})
	s.issuer[id] = signer
	s.Changes = append(s.Changes, Change{At: t, Signer: signer, Grant: id})
	return true
}

// newcomer draws someone who, as far as the signer knows, is not in the scope:
// for a group a member of its parent, and otherwise anyone.
func (s *scheduler) newcomer(signer PeerID, scope ScopeID, t time.Duration) PersonID {
	parent := s.Scopes[scope].Parent
	for range draws {
		person := PersonID(s.people.draw(s.changeRand, s.Workload.People))
		if parent != None {
			if len(s.Scopes[parent].Grants) == 0 {
				break
			}
			g := s.Grants[pick(s.changeRand, s.Scopes[parent].Grants)]
			if person = g.Person; g.To != Forever {
				continue
			}
		}
		inside := person == s.Spaces[s.Scopes[scope].Space].Owner || slices.ContainsFunc(s.People[person].Grants, func(id GrantID) bool {
			g := s.Grants[id]
			return g.Scope == scope && (g.Cascaded || !s.knows(signer, g.To, t))
		})
		if !inside && !s.isSuspended(person) {
			return person
		}
	}
	return None
}
