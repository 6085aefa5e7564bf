package rulesmodel

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"harborline/internal/authority"
)

// set is a set of small numbers: records by position, people or devices.
type set uint64

func one(i int) set          { return 1 << i }
func (s set) has(i int) bool { return i >= 0 && s&one(i) != 0 }
func (s set) len() int       { return bits.OnesCount64(uint64(s)) }

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0; s &= s - 1 {
			if !yield(bits.TrailingZeros64(uint64(s))) {
				return
			}
		}
	}
}

func (s set) where(test func(int) bool) (found set) {
	for i := range s.all() {
		if test(i) {
			found |= one(i)
		}
	}
	return found
}

func (s set) any(test func(int) bool) bool {
	for i := range s.all() {
		if test(i) {
			return true
		}
	}
	return false
}

const (
	none = -1
	root = 0
)

// record has the fields of the page's table. A field that is left out is none or empty.
type record struct {
	kind                       authority.Kind
	signer, chain              int // devices
	device, via, scope, target int // records
	person                     int
	seen, list, past           set
	level                      authority.Level
	canShare, relay, learner   bool
	until, overridesPast       bool
	relayed                    bool
	owners, trustees           set
	need                       int
	approvals                  set // people in a succession, devices in a record by the hosts
	term                       int // the first record of the same term
	encoded                    *authority.Record
}

func (r *record) byHosts() bool { return r.kind != authority.KindSuccession && r.approvals != 0 }

// model answers for any subset of some records that is closed under the past.
type model struct {
	records []*record
	void    set
	ofKind  [authority.KindPolicy + 1]set
	touched map[[2]int]bool
	backing map[int]set
}

func newModel(records []*record, void set) *model {
	m := &model{void: void, touched: map[[2]int]bool{}, backing: map[int]set{}}
	for _, r := range records {
		m.add(r)
	}
	return m
}

func (m *model) add(r *record) {
	m.ofKind[r.kind] |= one(len(m.records))
	m.records = append(m.records, r)
}

func (m *model) everything() set { return one(len(m.records)) - 1 }

func (m *model) of(in set, kinds ...authority.Kind) (found set) {
	for _, k := range kinds {
		found |= in & m.ofKind[k]
	}
	return found
}

func (m *model) grants(in set) set { return m.of(in, authority.KindGrant) }
func (m *model) terms(in set) set  { return m.of(in, authority.KindGenesis, authority.KindSuccession) }

func (m *model) enrolments(in set) set { return m.of(in, authority.KindGenesis, authority.KindDevice) }

func (m *model) cuts(in set) set {
	return m.of(in&^m.void, authority.KindRevoke, authority.KindRemove, authority.KindRetire, authority.KindSuccession)
}

// within reports whether a scope is another or lies below it.
func (m *model) within(scope, above int) bool {
	return scope == above || scope != root && m.within(m.records[scope].scope, above)
}

func (m *model) adminOver(via, scope int) bool {
	return via != none && m.records[via].level == authority.Admin && m.within(scope, m.records[via].scope)
}

func (m *model) follows(later, earlier int) bool {
	return m.records[later].kind == authority.KindSuccession && m.records[later].list.any(func(t int) bool {
		return m.records[t].term == m.records[earlier].term || m.follows(t, earlier)
	})
}

func (m *model) rivals(a, b int) bool {
	return m.records[a].term != m.records[b].term && !m.follows(a, b) && !m.follows(b, a)
}

// endsSeat is rule 12.
func (m *model) endsSeat(cut, term, person int) bool {
	c := m.records[cut]
	return c.kind == authority.KindSuccession && !m.follows(term, cut) && !c.owners.has(person)
}

func (m *model) seats(in set, person int) set {
	return m.terms(in).where(func(t int) bool {
		return m.records[t].owners.has(person) && !m.cuts(in).any(func(c int) bool { return m.endsSeat(c, t, person) })
	})
}

func (m *model) owners(in set) set {
	return everyone.where(func(p int) bool { return m.seats(in, p) != 0 })
}

func (m *model) byOwner(r *record) bool { return m.seats(r.past, personOf(r.signer)) != 0 }

// unseats reports whether some cuts end every seat that makes a record's signer an owner.
func (m *model) unseats(cuts set, r *record) bool {
	p := personOf(r.signer)
	seats := m.seats(r.past, p)
	return seats != 0 && seats == seats.where(func(t int) bool { return cuts.any(func(c int) bool { return m.endsSeat(c, t, p) }) })
}

func (m *model) retires(cut, enrolment int) bool {
	return m.records[cut].kind == authority.KindRetire && passesThrough(m.records[enrolment].chain, m.records[cut].chain)
}

// mayCut is rule 3.
func (m *model) mayCut(c *record, grant int) bool {
	return m.hasRight(c, grant) ||
		c.kind == authority.KindRevoke && c.via != none && m.records[c.via].level == authority.Hold && (m.records[grant].until || m.givenADate(grant, c.past))
}

// idle reports whether a revoke rests only on the date that a grant was given, and that grant is live in its past.
func (m *model) idle(c *record, grant int) bool {
	return !c.byHosts() && !m.hasRight(c, grant) && !m.records[grant].until && m.live(c.past).has(grant)
}

// hasRight is rule 3 without what a host may do by a date.
func (m *model) hasRight(c *record, grant int) bool {
	g := m.records[grant]
	for up := g.via; up != none; up = m.records[up].via {
		if up == c.via {
			return true
		}
	}
	return m.byOwner(c) || g.person == personOf(c.signer) ||
		authority.Read <= g.level && g.level <= authority.Write && m.adminOver(c.via, g.scope)
}

// givenADate reports whether a later grant in a past gives a grant's audience an end date by a right to cut it.
func (m *model) givenADate(grant int, past set) bool {
	g := m.records[grant]
	return m.grants(past).any(func(i int) bool {
		later := m.records[i]
		return later.until && later.past.has(grant) && later.person == g.person && later.target == g.target && later.scope == g.scope && m.mayCut(later, grant)
	})
}

// fenced is rule 4.
func (m *model) fenced(c, g *record) bool {
	cuts := m.cuts(g.past)
	return cuts.any(func(k int) bool { return m.retires(k, c.device) || c.via != none && m.kills(k, c.via) }) ||
		g.past.has(c.via) && (m.unfounded(c.via) || m.annulled(c.via)) ||
		!c.byHosts() && m.unseats(cuts, c)
}

func (m *model) touches(cut, grant int) bool {
	answer, known := m.touched[[2]int{cut, grant}]
	if !known {
		answer = m.touchesItself(cut, grant) || m.touchesThroughBacker(cut, grant)
		m.touched[[2]int{cut, grant}] = answer
	}
	return answer
}

// touchesItself is rules 4, 5, 7 and 13.
func (m *model) touchesItself(cut, grant int) bool {
	c, g := m.records[cut], m.records[grant]
	switch c.kind {
	case authority.KindRevoke:
		return c.target == grant && !m.unfounded(cut) && !m.idle(c, grant) && !m.fenced(c, g)
	case authority.KindRemove:
		overridden := g.list.has(cut) || g.overridesPast && g.past.has(cut)
		return g.person == c.person && m.within(g.scope, c.scope) && m.mayCut(c, grant) && !overridden && !m.fenced(c, g)
	case authority.KindRetire:
		if g.byHosts() || !m.retires(cut, g.device) {
			return false
		}
		return c.relayed && (g.past.has(cut) || m.void.has(grant)) || !c.relayed && !c.list.has(grant)
	default:
		if m.terms(g.past).any(func(t int) bool { return m.records[t].term == c.term }) {
			return false
		}
		return g.via == none && !g.byHosts() && !c.owners.has(personOf(g.signer)) && !c.past.has(grant) ||
			!c.owners.has(g.person) && c.list.any(func(t int) bool { return m.records[t].owners.has(g.person) })
	}
}

// touchesThroughBacker is rule 16.
func (m *model) touchesThroughBacker(cut, grant int) bool {
	c := m.records[cut]
	return m.records[grant].byHosts() && !c.past.has(grant) && m.backers(grant).any(func(b int) bool {
		resigns := (c.kind == authority.KindRevoke || c.kind == authority.KindRemove) && !c.byHosts() && personOf(c.signer) == m.records[b].person
		return !resigns && m.kills(cut, b)
	})
}

// kills is rule 6.
func (m *model) kills(cut, grant int) bool {
	c := m.records[cut]
	for child, at := none, grant; at != none; child, at = at, m.records[at].via {
		spared := c.kind == authority.KindSuccession && c.past.has(child) ||
			(c.kind == authority.KindRevoke || c.kind == authority.KindRemove) && c.list.has(child)
		if !spared && m.touches(cut, at) {
			return true
		}
	}
	return false
}

func (m *model) live(in set) set {
	return m.grants(in).where(func(g int) bool {
		return !m.unfounded(g) && !m.annulled(g) && !m.cuts(in).any(func(c int) bool { return m.kills(c, g) })
	})
}

func (m *model) devices(in set) (live set) {
	for e := range m.enrolments(in).all() {
		if !m.cuts(in).any(func(c int) bool { return m.retires(c, e) }) {
			live |= one(m.records[e].chain)
		}
	}
	return live
}

// policy is rule 14.
func (m *model) policy(in set) *record {
	standing := m.of(in, authority.KindPolicy).where(func(p int) bool {
		unaware := m.cuts(in).where(func(c int) bool { return !m.records[c].past.has(p) })
		return !unaware.any(func(c int) bool { return m.retires(c, m.records[p].device) }) && !m.unseats(unaware, m.records[p])
	})
	var best *record
	for p := range standing.all() {
		r := m.records[p]
		if standing.any(func(later int) bool { return m.records[later].past.has(p) }) {
			continue
		}
		if best == nil || r.need < best.need || r.need == best.need && lowerID(r, best) {
			best = r
		}
	}
	if best == nil || best.need == 0 {
		return nil
	}
	return best
}

func lowerID(a, b *record) bool {
	x, y := a.encoded.ID(), b.encoded.ID()
	return bytes.Compare(x[:], y[:]) < 0
}

func isHosts(g *record) bool { return g.level == authority.Hold && !g.relay && !g.learner }

// holders returns the live devices of the people who have a live grant of some sort.
func (m *model) holders(in set, sort func(*record) bool) set {
	live := m.live(in)
	return m.devices(in).where(func(d int) bool {
		return live.any(func(g int) bool { return m.records[g].person == personOf(d) && sort(m.records[g]) })
	})
}

func (m *model) unfounded(i int) bool { return m.records[i].byHosts() && m.backers(i) == 0 }

// annulled reports whether a grant is by the hosts, founded and void.
func (m *model) annulled(g int) bool {
	return m.records[g].kind == authority.KindGrant && m.void.has(g) && m.records[g].byHosts() && !m.unfounded(g)
}

// backers is rule 15. An unfounded record has none.
func (m *model) backers(i int) set {
	if found, known := m.backing[i]; known {
		return found
	}
	r := m.records[i]
	policy, hosts := m.policy(r.past), m.holders(r.past, isHosts)
	var found set
	if approving := peopleOf(hosts & r.approvals).len(); policy != nil && approving >= 2 && 2*approving > peopleOf(hosts).len() &&
		(r.kind == authority.KindGrant || m.records[r.target].byHosts() || policy.list.has(r.target)) {
		found = m.live(r.past).where(func(g int) bool {
			return isHosts(m.records[g]) && peopleOf(hosts&r.approvals).has(m.records[g].person)
		})
	}
	m.backing[i] = found
	return found
}

// levels is rule 8: a person's level on each scope, by some live grants.
func (m *model) levels(in, live set, person int) (levels [64]authority.Level) {
	scopes := m.of(in, authority.KindGenesis, authority.KindGroup)
	owner := m.seats(in, person) != 0
	for before := [64]authority.Level{authority.Admin + 1}; before != levels; {
		before = levels
		for s := range scopes.all() {
			if owner {
				levels[s] = authority.Admin
			}
			for i := range live.all() {
				switch g := m.records[i]; {
				case g.person == person && (g.scope == s || (g.level == authority.Admin || g.level == authority.Hold) && m.within(s, g.scope)):
					levels[s] = max(levels[s], g.level)
				case g.target != none && g.scope == s && levels[g.target] >= authority.Read:
					levels[s] = max(levels[s], min(g.level, levels[g.target]))
				}
			}
		}
	}
	return levels
}

func (m *model) members(in set) set {
	return m.holders(in, func(*record) bool { return true }) | m.devices(in).where(func(d int) bool { return m.seats(in, personOf(d)) != 0 })
}

func (m *model) withPast(s set) set {
	for i := range s.all() {
		s |= m.records[i].past
	}
	return s
}

func (m *model) membership(in, members set, device int) authority.Membership {
	if members.has(device) {
		return authority.Member
	}
	p := personOf(device)
	reasons := in.where(func(i int) bool {
		r := m.records[i]
		return i == root || r.owners.has(p) || r.kind == authority.KindGrant && r.person == p
	})
	if m.enrolments(in).any(func(e int) bool {
		return m.records[e].chain == device && reasons.any(func(i int) bool {
			return m.members(m.withPast(one(e)|one(i))).has(device) || m.annulled(i) && m.devices(m.withPast(one(e))).has(device)
		})
	}) {
		return authority.Former
	}
	return authority.Stranger
}

// wellFormed is the table of records, with rules 2, 11 and 15.
func (m *model) wellFormed(r *record) bool {
	if r.via != none && m.records[r.via].person != personOf(r.signer) {
		return false
	}
	if r.byHosts() {
		holds := m.grants(r.past).any(func(g int) bool {
			return m.records[g].level == authority.Hold && m.records[g].person == personOf(r.signer)
		})
		return holds && r.via == none && r.approvals.has(r.signer) && (r.kind == authority.KindGrant && r.level == authority.Hold && plainHold(r) ||
			r.kind == authority.KindRevoke && m.records[r.target].level == authority.Hold && r.list == 0)
	}
	switch r.kind {
	case authority.KindDevice:
		return r.target == none && m.seats(r.past, personOf(r.chain)) != 0 || r.target != none && m.records[r.target].person == personOf(r.chain)
	case authority.KindGroup:
		return r.via == none && m.byOwner(r) || m.adminOver(r.via, r.scope)
	case authority.KindGrant:
		return m.narrows(r)
	case authority.KindRevoke:
		return m.mayCut(r, r.target)
	case authority.KindRemove:
		return r.via != none || m.byOwner(r) || r.person == personOf(r.signer)
	case authority.KindPolicy:
		return m.byOwner(r) && !r.list.any(func(g int) bool { return m.records[g].level != authority.Hold })
	case authority.KindSuccession:
		return !r.list.any(func(i int) bool {
			t := m.records[i]
			return t.trustees != 0 && (t.trustees&r.approvals).len() < t.need || t.trustees == 0 && 2*(t.owners&r.approvals).len() <= t.owners.len()
		})
	default:
		return true
	}
}

func plainHold(g *record) bool {
	return g.via == none && g.person != none && g.scope == root && !g.canShare
}

// narrows is rule 2.
func (m *model) narrows(g *record) bool {
	if g.level == authority.Hold && !plainHold(g) ||
		g.target != none && (g.canShare || !slices.Contains([]authority.Level{authority.Read, authority.Comment, authority.Write}, g.level)) {
		return false
	}
	if g.via == none {
		return m.byOwner(g)
	}
	via := m.records[g.via]
	return m.adminOver(g.via, g.scope) || g.target == none && via.canShare && via.scope == g.scope && g.level <= via.level
}
