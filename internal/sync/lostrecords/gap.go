// Package lostrecords works out which of a space's records a disk has lost, whom to ask for them, and when they are all back.
//
// Without them the rest make no graph, or make one of long ago, in which removed people are still members.
// A record is named by its hash, so it can be taken from anyone.
package lostrecords

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

const (
	// maxSpareBytes bounds the records that are kept in case a lost one builds on them.
	maxSpareBytes = 64 << 20
	// maxSources bounds the peers that are called.
	maxSources = 16
)

// ErrFlood reports more records than can be kept while none of them is known to be needed.
var ErrFlood = errors.New("too many records came that fill no gap")

// Gap is the records that are known to be lost.
type Gap struct {
	held    []*authority.Record
	has     map[authority.RecordID]bool
	lacking map[authority.RecordID]bool
	// spare have come from peers. Records come oldest first, so one may turn out to be needed only later.
	spare      map[authority.RecordID]*authority.Record
	spareBytes int
}

// Find returns what is lacking of the past of some intact records, and of those that other stored things cite.
func Find(intact []*authority.Record, cited []authority.RecordID) *Gap {
	g := &Gap{held: slices.Clip(intact), has: make(map[authority.RecordID]bool, len(intact)),
		lacking: map[authority.RecordID]bool{}, spare: map[authority.RecordID]*authority.Record{}}
	for _, r := range intact {
		g.has[r.ID()] = true
	}
	for _, r := range intact {
		g.need(r.Past())
	}
	g.need(cited)
	return g
}

// need takes some records, with their past, from among the spare ones. The others are lacking.
func (g *Gap) need(todo []authority.RecordID) {
	for todo = slices.Clip(todo); len(todo) > 0; todo = todo[1:] {
		switch id, r := todo[0], g.spare[todo[0]]; {
		case g.has[id]:
		case r == nil:
			g.lacking[id] = true
		default:
			delete(g.lacking, id)
			g.has[id], g.held, todo = true, append(g.held, r), append(todo, r.Past()...)
		}
	}
}

// Len counts the lacking records that are known by name. They may build on more.
func (g *Gap) Len() int { return len(g.lacking) }

// Records returns the intact records, and then those that have come back.
func (g *Gap) Records() []*authority.Record { return g.held }

// Fill takes what is lacking from some verified records.
func (g *Gap) Fill(records []*authority.Record) error {
	for _, r := range records {
		if g.has[r.ID()] || g.spare[r.ID()] != nil {
			continue
		}
		if g.spare[r.ID()], g.spareBytes = r, g.spareBytes+len(r.Bytes()); g.lacking[r.ID()] {
			g.need([]authority.RecordID{r.ID()})
		}
	}
	if g.spareBytes > maxSpareBytes && g.Len() > 0 {
		clear(g.spare)
		g.spareBytes = 0
		return ErrFlood
	}
	return nil
}

// Sources returns the other devices that are likely to have what is lacking: those of the latest hosts and, with members set, then those
// of the owners and the latest members. It is a guess, since only a graph knows who is in. It leaves out those whom a held record cuts by name.
func (g *Gap) Sources(self identity.DeviceID, members bool) (sources []identity.Chain) {
	devices := map[identity.PersonID][]identity.Chain{}
	cut := map[authority.RecordID]bool{}
	var notices []*identity.Retirement
	var hosts, owners, others, strangers []identity.PersonID
	granted, removed := map[identity.PersonID]bool{}, map[identity.PersonID]bool{}
	for _, r := range slices.Backward(g.held) {
		if chain := r.Chain(); chain != (identity.Chain{}) {
			devices[chain.Person()], strangers = append(devices[chain.Person()], chain), append(strangers, chain.Person())
		}
		switch person := r.Audience().Person; {
		case r.Notice() != nil:
			notices = append(notices, r.Notice())
		case r.Kind() == authority.KindRemove && r.Scope() == r.Space().Root():
			removed[r.Person()] = true
		case r.Kind() == authority.KindRevoke:
			cut[r.Target()] = true
		case r.Kind() != authority.KindGrant:
			owners = append(owners, r.Owners()...)
		case cut[r.ID()] || removed[person] || r.Relay():
			granted[person] = true
		case r.Level() == authority.Hold:
			hosts, granted[person] = append(hosts, person), true
		default:
			others, granted[person] = append(others, person), true
		}
	}
	people := hosts
	if members { // Whoever has no grant may have had the one that is lost.
		people = slices.Concat(hosts, owners, slices.DeleteFunc(strangers, func(p identity.PersonID) bool { return granted[p] || removed[p] }), others)
	}
	for _, person := range people {
		for _, chain := range devices[person] {
			retired := slices.ContainsFunc(notices, func(notice *identity.Retirement) bool { return notice.Retires(chain) })
			if chain.Device() != self && !retired && len(sources) < maxSources {
				sources = append(sources, chain)
			}
		}
		delete(devices, person)
	}
	return sources
}
