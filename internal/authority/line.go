package authority

import (
	"cmp"
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// This file is rules 18 to 20: which rosters are in force, and what that does to their hosts' grants.

// rosters are all of a graph's.
type rosters struct {
	byID map[RosterID]*roster
	// firsts follow no other.
	firsts []*roster
	// records are in order of addition, and recoveries are those by a recovery key.
	records, recoveries []*rosterRecord
	// line has those in force, the first first. The last names the hosts.
	line []*roster
	// taken are the grants that some record takes up, and takenBy has those records.
	taken   []*grant
	takenBy map[*grant][]*rosterRecord
	// seats are the hosts' grants, live or not, which are counted once more for as long as the roster names them.
	seats []*grant
}

// roster stands for all the records that say the same.
type roster struct {
	Roster
	id      RosterID
	before  *roster
	next    []*roster
	records []*rosterRecord
}

type rosterRecord struct {
	record *Record
	at     position
	of     *roster
	// idle is set if it is void or unfounded.
	idle bool
	// takes are the grants that make its hosts hosts, and are live in its past.
	takes []*grant
}

func lastOf(line []*roster) *roster {
	if len(line) == 0 {
		return nil
	}
	return line[len(line)-1]
}

func (r *roster) lists(e *enrolment) bool {
	return r != nil && slices.Contains(r.Hosts, e.chain.Device())
}

func (r *roster) in(v view) bool {
	return slices.ContainsFunc(r.records, func(rr *rosterRecord) bool { return v.has(rr.at) })
}

// says returns what a roster says. With nil, that is what comes before the first.
func (g *Graph) says(r *roster) Roster {
	if r == nil {
		return Roster{Space: g.space}
	}
	return r.Roster
}

// Roster returns the roster in force. Its number is zero in a space that has none.
func (g *Graph) Roster() Roster { return g.says(lastOf(g.rosters.line)) }

// RosterInForce reports whether a held record is the roster in force, or one of those that led to it.
func (g *Graph) RosterInForce(id RecordID) bool {
	return slices.ContainsFunc(g.rosters.records, func(rr *rosterRecord) bool {
		return rr.record.id == id && g.stands(rr, g.everything()) && slices.Contains(g.rosters.line, rr.of)
	})
}

// hostGrantsOf yields the grants, live or not, that ask for a device to be a host.
func (g *Graph) hostGrantsOf(id identity.DeviceID) iter.Seq2[*enrolment, *grant] {
	return func(yield func(*enrolment, *grant) bool) {
		for _, e := range g.enrolmentsOf(id) {
			for _, x := range e.person.grants {
				if x.makesHost() && !yield(e, x) {
					return
				}
			}
		}
	}
}

func (g *Graph) hasHostGrant(id identity.DeviceID, test func(*enrolment, *grant) bool) bool {
	for e, x := range g.hostGrantsOf(id) {
		if test(e, x) {
			return true
		}
	}
	return false
}

// resolveRoster is the part of rule 17 that needs the roster's past.
func (g *Graph) resolveRoster(r *Record) error {
	past, before := g.knownTo(r), g.rosters.byID[r.Roster().Follows]
	owns := func(id identity.PersonID) bool { return g.people[id] != nil && g.ownerBefore(g.people[id], r) }
	if before != nil && !before.in(past) || !r.succeeds(g.says(before), owns) {
		return malformed("a roster follows one in its past, and is signed by most of that one's hosts or by an owner")
	}
	if e := g.enrolmentOf(r.Chain()); r.Warrant() == Founded && (e == nil || !slices.ContainsFunc(e.records, past.has)) {
		return malformed("a roster's signer is not enrolled")
	}
	for _, host := range r.Roster().Hosts {
		if !g.hasHostGrant(host, func(e *enrolment, x *grant) bool { return past.has(x.at) && slices.ContainsFunc(e.records, past.has) }) {
			return malformed("a roster names only devices that have been granted hold")
		}
	}
	return nil
}

func (g *Graph) addRoster(r *Record, at position, void bool) {
	all, id, past := &g.rosters, r.Roster().ID(), g.pastOf(at)
	if all.byID == nil {
		all.byID, all.takenBy = map[RosterID]*roster{}, map[*grant][]*rosterRecord{}
	}
	of := all.byID[id]
	if of == nil {
		of = &roster{Roster: r.Roster(), id: id, before: all.byID[r.Roster().Follows]}
		if all.byID[id] = of; of.before == nil {
			all.firsts = append(all.firsts, of)
		} else {
			of.before.next = append(of.before.next, of)
		}
	}
	rr := &rosterRecord{record: r, at: at, of: of, idle: void}
	for _, host := range of.Hosts {
		rr.idle = rr.idle || !slices.Contains(g.says(of.before).Hosts, host) &&
			!g.hasHostGrant(host, func(_ *enrolment, x *grant) bool { return past.has(x.at) && g.founded(x) })
		for _, x := range g.hostGrantsOf(host) {
			if past.has(x.at) && !g.deadIn(x, past) && !g.IsVoid(x.record.id) {
				rr.takes = append(rr.takes, x)
			}
		}
	}
	for _, x := range rr.takes {
		if all.takenBy[x] = append(all.takenBy[x], rr); len(all.takenBy[x]) == 1 {
			all.taken = append(all.taken, x)
		}
	}
	if of.records, all.records = append(of.records, rr), append(all.records, rr); r.Warrant() == Recovered {
		all.recoveries = append(all.recoveries, rr)
	}
	g.reseat()
}

// stands reports whether a roster's record counts among the records in v (rule 18). One that no earlier hosts
// have signed could be a thief's, so it lapses with the right that it rests on, unless the cut had seen it.
func (g *Graph) stands(rr *rosterRecord, v view) bool {
	r := rr.record
	crossedBy := func(cuts iter.Seq[*cut]) bool {
		for c := range cuts {
			if v.has(c.at) && !g.pastOf(c.at).has(rr.at) && !c.record.relayed() { // Anyone can relay a notice, with any past.
				return true
			}
		}
		return false
	}
	switch {
	case rr.idle || !v.has(rr.at):
		return false
	case r.Warrant() == Recovered:
		return !crossedBy(g.unseaters(g.people[identity.PersonID(r.Signer())], r))
	case r.Warrant() == Founded && crossedBy(g.enders(&cut{record: r, actor: actor{signer: g.enrolmentOf(r.Chain()), owner: true}})):
		return false
	case r.Warrant() == Elected && rr.of.before != nil:
		return true
	}
	unharmed := func(_ *enrolment, x *grant) bool {
		return slices.Contains(rr.takes, x) && !slices.ContainsFunc(slices.Collect(g.touching(x)), func(c *cut) bool { return v.has(c.at) && !g.dismisses(c, x) })
	}
	return mostOf(rr.of.Hosts, slices.DeleteFunc(slices.Clone(rr.of.Hosts), func(host identity.DeviceID) bool { return !g.hasHostGrant(host, unharmed) }))
}

// warrantIn returns the strongest warrant of a roster's records that stand in v, or zero.
func (g *Graph) warrantIn(r *roster, v view) (best Warrant) {
	for _, rr := range r.records {
		if g.stands(rr, v) {
			best = max(best, rr.record.Warrant())
		}
	}
	return best
}

// prevailing returns the one of some rosters that every peer with the records in v prefers, or nil if none stands.
func (g *Graph) prevailing(rivals []*roster, v view) (best *roster) {
	for _, r := range rivals {
		warrant := g.warrantIn(r, v)
		if warrant != 0 && (best == nil || cmp.Or(cmp.Compare(r.Number, best.Number), cmp.Compare(warrant, g.warrantIn(best, v)), codec.CompareIDs(best.id, r.id)) > 0) {
			best = r
		}
	}
	return best
}

func (g *Graph) lastRecoveryIn(v view) *roster {
	var recovered []*roster
	for _, rr := range g.rosters.recoveries {
		if g.stands(rr, v) {
			recovered = append(recovered, rr.of)
		}
	}
	return g.prevailing(recovered, v)
}

// lineIn returns the rosters that are in force by the records in v alone (rule 18).
func (g *Graph) lineIn(v view) (line []*roster) {
	for r := g.lastRecoveryIn(v); r != nil; r = r.before {
		line = append(line, r)
	}
	slices.Reverse(line)
	rivals := g.rosters.firsts
	if len(line) > 0 {
		rivals = lastOf(line).next
	}
	for r := g.prevailing(rivals, v); r != nil; r = g.prevailing(r.next, v) {
		line = append(line, r)
	}
	return line
}

// dismisses reports whether a cut that touches a host's grant was meant for it: it names the grant or its holder, or had seen it.
func (g *Graph) dismisses(c *cut, x *grant) bool {
	return c.record.kind == KindRemove && c.record.Person() == x.to.id || g.pastOf(c.at).has(x.at)
}

func (g *Graph) takenUp(x *grant) bool {
	return x != nil && x.level == Hold && g.rosters.takenBy[x] != nil
}

// killersIn is killers for a peer that has only the rosters in v (rule 20).
func (g *Graph) killersIn(x *grant, v view) iter.Seq[*cut] {
	inForce := func(rr *rosterRecord) bool { return g.stands(rr, v) && slices.Contains(g.lineIn(v), rr.of) }
	return func(yield func(*cut) bool) {
		for c := range g.touching(x) {
			if (g.dismisses(c, x) || !slices.ContainsFunc(g.rosters.takenBy[x], inForce)) && !yield(c) {
				return
			}
		}
	}
}

// killersFor is killers for a record that rests on x. Only the rosters in that record's past count, so no later one changes its effect.
func (g *Graph) killersFor(x *grant, r *Record) iter.Seq[*cut] {
	if g.takenUp(x) {
		return g.killersIn(x, g.knownTo(r))
	}
	return g.killers(x)
}

// reseat follows a roster or a cut, either of which may change the line (rules 19 and 20).
func (g *Graph) reseat() {
	all := &g.rosters
	if len(all.records) == 0 {
		return
	}
	was := lastOf(all.line)
	all.line = g.lineIn(g.everything())
	for _, x := range all.taken {
		delete(g.endings, x)
		switch first := g.earliest(g.killers(x)); {
		case first != nil && x.live():
			g.setState(first, x, deadWithRest)
		case first == nil && !x.live():
			g.uphold(x)
		}
	}
	if was == lastOf(all.line) {
		return
	}
	for _, x := range all.seats {
		g.count(x, -1)
	}
	all.seats = nil
	for _, host := range g.Roster().Hosts {
		for _, x := range g.hostGrantsOf(host) {
			all.seats = append(all.seats, x)
			g.count(x, +1)
		}
	}
}

// uphold makes a host's grant live, which only cuts that had not seen it touch.
func (g *Graph) uphold(x *grant) {
	for _, c := range g.cuts {
		for link := &c.lastKilled; *link != nil; link = &(*link).killedAfter {
			if *link == x {
				*link = x.killedAfter
				break
			}
		}
	}
	x.state, x.killedAfter = live, nil
	g.count(x, +1)
}

// hosting reports whether e is a host.
func (g *Graph) hosting(e *enrolment) bool {
	if last := lastOf(g.rosters.line); last != nil {
		return !e.dead && last.lists(e)
	}
	return e.appointed()
}

// unseatedBy returns, as a cut, the first roster in force that does without a former host. It is nil for a person whom none has named.
func (g *Graph) unseatedBy(p *person) *cut {
	var named uint64
	for _, rr := range g.rosters.records {
		if !rr.idle && slices.ContainsFunc(p.devices, rr.of.lists) {
			named = max(named, rr.of.Number)
		}
	}
	line := g.rosters.line
	if named == 0 || len(line) == 0 {
		return nil
	}
	first := slices.MinFunc(line[min(named, uint64(len(line)-1))].records, func(a, b *rosterRecord) int { return g.compareAge(a.at, b.at) })
	return &cut{record: first.record, at: first.at}
}

// siblingsOf returns the rosters that follow the same one as a record's does.
func (g *Graph) siblingsOf(r *Record) []*roster {
	if r.Roster().Number > 1 {
		return cmp.Or(g.rosters.byID[r.Roster().Follows], &roster{}).next
	}
	return g.rosters.firsts
}

// Displaces reports whether an owner's device signed a roster that would take the place of another, were it held and not void.
// Two devices can do that in good faith, each naming the first hosts. So can a thief, at any time.
func (g *Graph) Displaces(r *Record) bool {
	if r.Warrant() != Founded {
		return false
	}
	other := g.prevailing(g.siblingsOf(r), g.everything())
	return other != nil && other.id != r.Roster().ID() && cmp.Or(cmp.Compare(Founded, g.warrantIn(other, g.everything())), codec.CompareIDs(other.id, r.Roster().ID())) > 0
}

// RosterRivals returns the records of the other rosters that the same hosts have elected in place of this one, which need not be held.
// Honest hosts elect one. So a peer takes the second to reach it for void: former hosts could sign it at any time.
func (g *Graph) RosterRivals(r *Record) (ids []RecordID) {
	if r.Warrant() != Elected {
		return nil
	}
	own := r.Roster().ID()
	for _, other := range g.siblingsOf(r) {
		for _, rr := range other.records {
			if other.id != own && rr.record.Warrant() == Elected && g.stands(rr, g.everything()) {
				ids = append(ids, rr.record.id)
			}
		}
	}
	return ids
}
