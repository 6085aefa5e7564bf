package authority

import (
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// This file is rules 11 to 13: who the owners are, and what ends with an owner's seat.

// term is the genesis, or all the successions that say the same.
type term struct {
	Charter
	follows []*term
	// lineage has the index in Graph.terms of itself and of all that it follows, however distantly.
	lineage bitset
	index   int32
	// records are where it is held. It has one cut for each, unless it is the genesis.
	records  []position
	cuts     []*cut
	followed bool
	// void is set if it ends nothing. It still has seats, which its rival ends, so that what was signed by them stays well formed.
	void bool
	// dropped are the owners of the terms that it follows whom it does not list.
	dropped []*person
	seats   []*seat
}

func (t *term) in(v view) bool { return slices.ContainsFunc(t.records, v.has) }

func (t *term) lists(p *person) bool { return slices.Contains(t.Owners, p.id) }

// seat is one person's place among the owners of one term.
type seat struct {
	term   *term
	holder *person
	// enders are the terms that end it.
	enders []*term
}

// endedBy is rule 12.
func (s *seat) endedBy(t *term) bool {
	return !t.void && !s.term.lineage.has(t.index) && !t.lists(s.holder)
}

func (s *seat) live() bool { return len(s.enders) == 0 }

func (s *seat) liveIn(v view) bool {
	return s.term.in(v) && !slices.ContainsFunc(s.enders, func(t *term) bool { return t.in(v) })
}

func (s *seat) cuts(yield func(*cut) bool) { cutsOf(slices.Values(s.enders))(yield) }

func cutsOf(terms iter.Seq[*term]) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for t := range terms {
			for _, c := range t.cuts {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// ownerIn reports whether the records in v alone make p an owner.
func (p *person) ownerIn(v view) bool {
	return slices.ContainsFunc(p.seats, func(s *seat) bool { return s.liveIn(v) })
}

// knownTo returns the past of a record, which need not be held. If some of that past is
// not held either, as in a preview of several cuts, it returns all that is.
func (g *Graph) knownTo(r *Record) view {
	if at, held := g.positions[r.id]; held {
		return g.pastOf(at)
	}
	if parents, err := g.parentsOf(r, g.linksOf(r), nil); err == nil {
		return g.pastOf(parents...)
	}
	return view{{0, g.next()}}
}

// ownerBefore reports whether a record's past makes p an owner.
func (g *Graph) ownerBefore(p *person, r *Record) bool {
	if len(g.terms) == 1 || len(p.seats) == 0 {
		return p.owner()
	}
	return p.ownerIn(g.knownTo(r))
}

// unseaters yields the successions that do not list p, and that are not in the past of a record which p made
// as an owner. Each ends every seat by which p made it.
func (g *Graph) unseaters(p *person, made *Record) iter.Seq[*cut] {
	return cutsOf(func(yield func(*term) bool) {
		for _, t := range g.terms[1:] {
			if !t.void && !t.lists(p) && !t.in(g.knownTo(made)) && !yield(t) {
				return
			}
		}
	})
}

// unseats reports whether succession c touches x (rule 13).
func (g *Graph) unseats(c *cut, x *grant) bool {
	made := x.via == nil && !x.record.ByHosts() && !c.term.lists(x.signer.person) && !g.pastOf(c.at).has(x.at)
	return !c.term.void && (made || slices.Contains(c.term.dropped, x.to)) && !c.term.in(g.pastOf(x.at))
}

// unseating yields the successions that touch x, and reports whether yield let it finish.
func (g *Graph) unseating(x *grant, yield func(*cut) bool) bool {
	if len(g.terms) == 1 || x.via != nil && (x.to == nil || len(x.to.seats) == 0) {
		return true
	}
	for c := range cutsOf(slices.Values(g.terms)) {
		if g.unseats(c, x) && !yield(c) {
			return false
		}
	}
	return true
}

// atStake returns all the grants that a succession might touch.
func (g *Graph) atStake(t *term) (grants []*grant) {
	for _, p := range g.everOwners {
		if !t.lists(p) {
			grants = append(grants, p.grants...)
			for _, e := range p.devices {
				grants = append(grants, e.issued...)
			}
		}
	}
	return grants
}

// resolveSuccession returns the terms that a succession follows (rule 11).
func (g *Graph) resolveSuccession(r *Record) (follows []*term, err error) {
	approvers := r.Approvers()
	for _, id := range r.Follows() {
		t := g.termByID[g.Record(id).Term()]
		if t == nil {
			return nil, malformed("a succession follows only the genesis and other successions")
		}
		if t.Deciders().Lacks(approvers) > 0 {
			return nil, malformed("a succession needs the approval of the trustees before it, or without any of most of the owners")
		}
		follows = append(follows, t)
	}
	return follows, nil
}

// addSuccession applies a succession that is held at c.at.
func (g *Graph) addSuccession(c *cut, follows []*term, void bool) {
	c.term, g.newTerms.used = g.addTerm(c.record, c.at, follows, void), g.newTerms.used || c.record.Rules() != 0
	if c.term.cuts = append(c.term.cuts, c); c.term.void {
		return
	}
	g.cuts = append(g.cuts, c)
	g.enforce(c, slices.DeleteFunc(g.atStake(c.term), func(x *grant) bool { return !g.unseats(c, x) }))
	g.undermine(c)
	g.reseat()
}

// addTerm seats the owners of a genesis or a succession, and ends the seats that it leaves out.
func (g *Graph) addTerm(r *Record, at position, follows []*term, void bool) *term {
	t := g.termByID[r.Term()]
	if t != nil {
		t.records = append(t.records, at)
		return t
	}
	t = &term{Charter: r.Charter(), follows: follows, index: int32(len(g.terms)), records: []position{at}, void: void}
	t.lineage.add(t.index)
	for _, earlier := range follows {
		earlier.followed = earlier.followed || !void
		t.lineage.addAll(earlier.lineage)
		for _, s := range earlier.seats {
			if !t.lists(s.holder) {
				t.dropped = append(t.dropped, s.holder)
			}
		}
	}
	for _, id := range t.Owners {
		s := &seat{term: t, holder: g.ensurePerson(id)}
		s.enders = slices.DeleteFunc(slices.Clone(g.terms), func(other *term) bool { return !s.endedBy(other) })
		if len(s.holder.seats) == 0 {
			g.everOwners = append(g.everOwners, s.holder)
		}
		t.seats, s.holder.seats = append(t.seats, s), append(s.holder.seats, s)
	}
	for _, other := range g.terms {
		for _, s := range other.seats {
			if s.endedBy(t) {
				s.enders = append(s.enders, t)
			}
		}
	}
	g.terms, g.termByID[r.Term()] = append(g.terms, t), t
	g.rankOwners()
	return t
}

// rankOwners copies who has a live seat to where a check looks.
func (g *Graph) rankOwners() {
	g.owners = nil
	for _, p := range sortPeople(g.everOwners) {
		if p.owns = 1 << ignoringCuts; slices.ContainsFunc(p.seats, (*seat).live) {
			p.owns |= 1 << liveOnly
			g.owners = append(g.owners, p.id)
		}
		g.badges.spoil(p)
	}
}

// Seats returns what a person's items name in place of grants, for each seat that they have had.
func (g *Graph) Seats(id identity.PersonID) (proofs [][]RecordID) {
	for _, t := range g.terms {
		if r := g.recordOf(t); slices.Contains(t.Owners, id) && r.kind == KindGenesis {
			proofs = append(proofs, nil)
		} else if slices.Contains(t.Owners, id) {
			proofs = append(proofs, []RecordID{r.id})
		}
	}
	slices.SortFunc(proofs, func(a, b []RecordID) int { return slices.CompareFunc(a, b, codec.CompareIDs) })
	return proofs
}

// seatProof returns what an owner names in place of grants: nothing for a seat in the genesis, and
// otherwise the succession. So what they wrote under a seat that has ended is not revived by a new one.
func (g *Graph) seatProof(p *person) []RecordID {
	var first *Record
	for _, s := range p.seats {
		if r := g.recordOf(s.term); s.live() && (first == nil || g.compareAge(g.positions[r.id], g.positions[first.id]) < 0) {
			first = r
		}
	}
	if first.kind == KindGenesis {
		return nil
	}
	return []RecordID{first.id}
}

// recordOf returns the oldest of the records that lay down a term.
func (g *Graph) recordOf(t *term) *Record {
	return g.node(slices.MinFunc(t.records, g.compareAge)).record
}

// seatedIn reports whether p has a seat of t that is live in v.
func (p *person) seatedIn(t *term, v view) bool {
	return slices.ContainsFunc(p.seats, func(s *seat) bool { return s.term == t && s.liveIn(v) })
}

// wasOwner reports whether some device record of e, with some term, makes it an owner's live
// device when nothing but their pasts is held.
func (g *Graph) wasOwner(e *enrolment) bool {
	return slices.ContainsFunc(e.person.seats, func(s *seat) bool {
		return slices.ContainsFunc(e.records, func(enrolled position) bool {
			known := g.pastOf(enrolled, s.term.records[0])
			return !e.deadIn(known) && s.liveIn(known)
		})
	})
}

// latestTerms returns those that no other follows. There are several if successions were rivals.
func (g *Graph) latestTerms() []*term {
	return slices.DeleteFunc(slices.Clone(g.terms), func(t *term) bool { return t.followed || t.void })
}

// contested reports whether t has a rival, and no succession has followed both.
func (g *Graph) contested(t *term) bool {
	return slices.ContainsFunc(g.latestTerms(), func(latest *term) bool { return !latest.lineage.has(t.index) })
}

// IsRival reports whether a record is a succession that is not held, and would have a rival here.
func (g *Graph) IsRival(r *Record) bool {
	if r.kind != KindSuccession || g.termByID[r.Term()] != nil {
		return false
	}
	follows := r.Follows()
	return slices.ContainsFunc(g.latestTerms(), func(t *term) bool {
		return !slices.ContainsFunc(g.idsAt(t.records), func(id RecordID) bool { return slices.Contains(follows, id) })
	})
}

// Charters returns what the latest succession lays down, or without one the genesis.
// There are several while successions are rivals, and then [Graph.Owners] has only those whom all list.
func (g *Graph) Charters() (charters []Charter) {
	for _, t := range g.latestTerms() {
		charters = append(charters, t.Charter)
	}
	return charters
}

// Rules returns the rule set that the space's records need.
func (g *Graph) Rules() int {
	rules := int(max(g.At(0).Rules(), g.Raised()))
	switch {
	case len(g.following) > 0 || len(g.teams) > 0 || g.lifting || g.newTerms.used || len(g.newTerms.replacements) > 0:
		return max(rules, RulesWithMembers)
	case len(g.rosters.records) > 0 || g.confined || g.commenters:
		return max(rules, RulesWithRosters)
	case g.HadPolicy():
		return max(rules, RulesWithPolicy)
	case len(g.terms) > 1:
		return max(rules, RulesWithSuccession)
	}
	return rules
}

// EverOwned reports whether the genesis or any succession lists a person.
func (g *Graph) EverOwned(id identity.PersonID) bool {
	return g.people[id] != nil && len(g.people[id].seats) > 0
}

// OwnedWith reports whether a person is an owner, or was one until successions that had all seen a record.
func (g *Graph) OwnedWith(id identity.PersonID, record RecordID) bool {
	unaware := func(c *cut) bool { return !g.Covers([]RecordID{c.record.id}, record) }
	return slices.Contains(g.owners, id) || g.people[id] != nil && slices.ContainsFunc(g.people[id].seats, func(s *seat) bool {
		ends := slices.Collect(s.cuts)
		return len(ends) > 0 && !slices.ContainsFunc(ends, unaware) && !slices.ContainsFunc(s.enders, func(t *term) bool { return !t.lineage.has(s.term.index) })
	})
}

// OwnerAt reports whether a peer that held exactly the past of heads would have found a device to be an owner's.
func (g *Graph) OwnerAt(id identity.DeviceID, heads []RecordID) bool {
	past, held := g.viewOf(heads)
	return held && slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool { return e.liveIn(past) && e.person.ownerIn(past) })
}

// OwnerSince reports whether a device is an owner's, and its person has been an owner without a break since the past of heads.
func (g *Graph) OwnerSince(id identity.DeviceID, heads []RecordID) bool {
	past, held := g.viewOf(heads)
	return held && slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool {
		return !e.dead && slices.ContainsFunc(e.person.seats, func(s *seat) bool { return s.live() && s.term.in(past) })
	})
}
