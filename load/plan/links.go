package plan

import (
	"math/rand/v2"

	"harborline/load/workload"
)

// Links tells which link each peer has. It needs only the workload, so that a
// community peer's worker need not derive a whole plan.
type Links struct {
	workload workload.Workload
	// order is each role's peers, shuffled.
	order map[workload.Role][]int
}

// DealLinks deals each role's classes out in proportion to their shares.
func DealLinks(w workload.Workload) *Links {
	l := &Links{w, map[workload.Role][]int{}}
	for _, role := range workload.Roles() {
		l.order[role] = l.random(string(role), 0).Perm(w.Peers(role))
	}
	return l
}

func (l *Links) random(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(derive(l.workload.Seed, "links/"+purpose, index)))
}

// Role returns a peer's role.
func (l *Links) Role(id PeerID) workload.Role {
	if int(id) < l.workload.CommunityPeers {
		return workload.Community
	}
	return workload.Device
}

// Of returns a peer's link, if its role has any.
func (l *Links) Of(id PeerID) (workload.LinkClass, bool) {
	role, index := l.Role(id), int(id)
	classes, order := l.workload.Links.Classes(role), l.order[role]
	if len(classes) == 0 || id < 0 {
		return workload.LinkClass{}, false
	}
	if role == workload.Device {
		index -= l.workload.CommunityPeers
	}
	var place, total float64
	if index < len(order) {
		place = (float64(order[index]) + 0.5) / float64(len(order))
	} else {
		place = l.random("cascade", index).Float64() // one of the people whom a cascade adds
	}
	for _, class := range classes {
		total += class.Share
	}
	place *= total
	for _, class := range classes[:len(classes)-1] {
		if place -= class.Share; place < 0 {
			return class, true
		}
	}
	return classes[len(classes)-1], true
}
