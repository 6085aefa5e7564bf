package authority

import (
	"hash/maphash"
	"math"

	"harborline/internal/identity"
)

// badges is a cache that lets a check read one line of memory. In a large space the
// way from a key to its person's grants is three to six cache misses, each dearer
// than all the rest of the check.
//
// A device gets a badge when it is first asked about, if it has one enrolment and
// that is live. So a stranger takes no room, and a cascade pays only for devices
// that were asked about since their person's grants last changed.
type badges struct {
	table []badge // open addressing; a power of two long, and at most half taken
	taken int
	seed  maphash.Seed // others choose the keys
}

// badgeNumber is one more than an index of the table; zero is no badge.
type badgeNumber int32

// badge is a device's key beside a copy of its person's live holdings, in 64 bytes.
type badge struct {
	id     identity.DeviceID
	scopes [badgeScopes]uint16
	levels [badgeScopes]levelSet
	next   badgeNumber // the same person's next badge that is not stale
	count  uint8
	state  badgeState
	rank
}

type badgeState uint8

const (
	vacant badgeState = iota
	stale
	fresh
	tooSmall // for the person's holdings
)

// badgeOf returns a device's fresh badge, or nil if it cannot have one.
func (g *Graph) badgeOf(id *identity.DeviceID) *badge {
	s := &g.badges.table[g.badges.find(id)]
	if s.state <= stale {
		p := g.devices[*id].actsFor
		if p == nil {
			return nil
		}
		if s.state == vacant && 2*g.badges.taken >= len(g.badges.table) {
			g.growBadges()
		}
		s = g.badges.fill(id, p)
	}
	if s.state == tooSmall {
		return nil
	}
	return s
}

func newBadges(size int) badges { return badges{table: make([]badge, size), seed: maphash.MakeSeed()} }

func (g *Graph) growBadges() {
	old := g.badges
	g.badges = newBadges(2 * len(old.table))
	var people []*person
	for i := range old.table {
		if s := &old.table[i]; s.state > stale {
			p := g.devices[s.id].actsFor
			p.badge, people = 0, append(people, p)
		}
	}
	for i := range old.table {
		if s := &old.table[i]; s.state > stale {
			g.badges.fill(&s.id, people[0])
			people = people[1:]
		}
	}
}

// find returns the index of a key's badge, or of the vacant one that it would take.
func (t *badges) find(id *identity.DeviceID) uint64 {
	mask := uint64(len(t.table) - 1)
	i := maphash.Bytes(t.seed, id[:]) & mask
	for t.table[i].state != vacant && t.table[i].id != *id {
		i = (i + 1) & mask
	}
	return i
}

// fill copies p into a badge that is vacant or stale.
func (t *badges) fill(id *identity.DeviceID, p *person) *badge {
	i := t.find(id)
	s := &t.table[i]
	if s.state == vacant {
		t.taken++
	}
	*s = badge{id: *id, next: p.badge, state: fresh, rank: p.rank}
	p.badge = badgeNumber(i + 1)
	for _, h := range p.holdings {
		if h.levels[liveOnly] == 0 {
			continue
		}
		if s.count == badgeScopes || h.scope > math.MaxUint16 {
			s.state = tooSmall
			break
		}
		s.scopes[s.count], s.levels[s.count] = uint16(h.scope), h.levels[liveOnly]
		s.count++
	}
	return s
}

// spoil makes p's badges stale. It must follow any change to p's standing, or to
// which devices act for p alone.
func (t *badges) spoil(p *person) {
	for p.badge != 0 {
		s := &t.table[p.badge-1]
		s.state, p.badge = stale, s.next
	}
}

// standing returns the person's standing under the lens liveOnly, using room.
func (s *badge) standing(room *[badgeScopes]holding) standing {
	for i := range s.count {
		room[i] = holding{int32(s.scopes[i]), [lenses]levelSet{liveOnly: s.levels[i]}}
	}
	return standing{room[:s.count], s.rank}
}

func (s *badge) member() bool { return s.owner() || s.count > 0 }
