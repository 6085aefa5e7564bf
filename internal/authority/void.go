package authority

import (
	"iter"
	"slices"
)

// A record is late if its signer's right was ended by a cut that had not seen it.
// The records cannot tell which came first, so by the rules it counts. The hosts can tell, and a record
// that they show to have come second is void: it stays, since others may name it, and it does nothing.
// Answers are a function of the records and of which are void. This package does not decide that.

// Voidable reports whether a record is of a kind that can be late, and so void.
// A late grant is dead by the rules, unless all that ends its device is a relayed retire, or it is by the hosts.
func (r *Record) Voidable() bool {
	return r.NeedsConfirming() || r.kind == KindGrant || r.Warrant() == Elected || r.Warrant() == Founded
}

// NeedsConfirming reports whether a record is a cut or a setting.
func (r *Record) NeedsConfirming() bool { return r.IsCut() || r.kind == KindSetting }

// AddVoid is [Graph.Add] for a record that is void. One that is not Voidable is added like any other.
func (g *Graph) AddVoid(r *Record) error {
	if !r.Voidable() || g.Has(r.id) {
		return g.Add(r)
	}
	if g.isVoid == nil {
		g.isVoid = map[RecordID]bool{}
	}
	g.isVoid[r.id] = true
	err := g.add(r, true)
	if err == nil {
		g.void = append(g.void, r.id)
	} else {
		delete(g.isVoid, r.id)
	}
	return err
}

// IsVoid reports whether a record is held, and void.
func (g *Graph) IsVoid(id RecordID) bool { return g.isVoid[id] }

// Void returns the void records, in the order of their addition.
func (g *Graph) Void() []RecordID { return slices.Clip(g.void) }

// Revised returns another graph with the same records in the same order, of which those are void that
// void chooses. It calls each, if that is set, after it has added a record.
func (g *Graph) Revised(void func(RecordID) bool, each func(*Graph, *Record)) (*Graph, error) {
	revised, err := New(g.At(0))
	for i := 1; i < g.Len() && err == nil; i++ {
		r := g.At(i)
		if void(r.id) {
			err = revised.AddVoid(r)
		} else {
			err = revised.Add(r)
		}
		if err == nil && each != nil {
			each(revised, r)
		}
	}
	return revised, err
}

// Enders returns the records that make another late. That need not be held, and has none if its past is not.
func (g *Graph) Enders(r *Record) []RecordID {
	ids := append(g.Withdrawals(r), g.RosterRivals(r)...)
	for ender := range g.lateBy(r) {
		if !slices.Contains(ids, ender.record.id) {
			ids = append(ids, ender.record.id)
		}
	}
	return ids
}

func (g *Graph) lateBy(r *Record) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		if !r.Voidable() {
			return
		}
		at, held := g.positions[r.id]
		for _, enders := range [...]iter.Seq[*cut]{g.endersOfRight(r), g.adoptionsAgainst(r)} {
			for ender := range enders {
				if (!held || !g.pastOf(ender.at).has(at)) && !yield(ender) {
					return
				}
			}
		}
	}
}

// endersOfRight yields the cuts that end the device, the via or the seat by which a record was signed.
// For a succession they are its rivals.
func (g *Graph) endersOfRight(r *Record) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		switch r.kind {
		case KindSuccession:
			cutsOf(g.rivalsOf(r))(yield)
		case KindRetire, KindGrant:
			for _, e := range g.enrolmentsOf(r.Signer()) {
				if r.kind == KindGrant && (r.ByHosts() || !e.dead || !g.mayOutlive(r, e)) {
					continue
				}
				for ender := range e.retires {
					if (r.kind == KindRetire || ender.record.relayed()) && !yield(ender) {
						return
					}
				}
			}
		default:
			if c := lookup[cut](g, r.id); c != nil {
				g.enders(c)(yield)
			} else if by, err := g.authorityOf(r, g.linksOf(r)); err == nil {
				c := &cut{record: r, actor: by}
				if r.ByHosts() {
					c.backers = g.backersOf(r, nil)
				}
				g.enders(c)(yield)
			}
		}
	}
}

// mayOutlive reports whether a grant is void, or else could be live, though its device is retired.
func (g *Graph) mayOutlive(r *Record, e *enrolment) bool {
	return !g.Reviewed(e.chain) || g.IsVoid(r.id) || g.Live(r.id)
}

// belowVoid reports whether a grant or one of its ancestors is void.
func (g *Graph) belowVoid(x *grant) bool {
	for ; x != nil; x = x.via {
		if g.IsVoid(x.record.id) {
			return true
		}
	}
	return false
}

// seemedFenced reports whether a grant has a void cut in its past, which may have fenced it from all that kill it in v (rule 4).
func (g *Graph) seemedFenced(x *grant, v view) bool {
	known := g.pastOf(x.at)
	return slices.ContainsFunc(g.void, func(id RecordID) bool { return g.Record(id).IsCut() && known.has(g.positions[id]) }) &&
		!slices.ContainsFunc(slices.Collect(g.killers(x)), func(c *cut) bool { return v.has(c.at) && c.signer == nil })
}

// rivalsOf yields the terms that a succession neither follows nor is followed by, unless one follows both.
func (g *Graph) rivalsOf(r *Record) iter.Seq[*term] {
	return func(yield func(*term) bool) {
		own := g.termByID[r.Term()]
		var lineage bitset
		for _, id := range r.Follows() {
			if !g.Has(id) || g.termByID[g.Record(id).Term()] == nil {
				return
			}
			lineage.addAll(g.termByID[g.Record(id).Term()].lineage)
		}
		for _, t := range g.terms {
			settles := func(later *term) bool {
				return !later.void && later.lineage.has(own.index) && later.lineage.has(t.index)
			}
			if !t.void && !lineage.has(t.index) && (own == nil || !slices.ContainsFunc(g.terms, settles)) && !yield(t) {
				return
			}
		}
	}
}

// LateSince returns the late records that are in force and that the records from a position on may have
// made so. It costs nothing for a record that had seen all the others.
func (g *Graph) LateSince(from int) (late []RecordID) {
	unseen := position(from)
	for i := len(g.cuts) - 1; i >= 0 && g.cuts[i].at >= position(from); i-- {
		unseen = min(unseen, g.pastOf(g.cuts[i].at).prefix())
		if g.cuts[i].term != nil { // By settling between rivals, a succession can make a cut late that it has seen.
			unseen = 0
		}
	}
	for i := len(g.policies) - 1; i >= 0 && g.policies[i].at >= position(from); i-- {
		unseen = min(unseen, g.pastOf(g.policies[i].at).prefix())
	}
	consider := func(r *Record) {
		if len(g.Enders(r)) > 0 {
			late = append(late, r.id)
		}
	}
	for i := len(g.rosters.records) - 1; i >= 0 && g.rosters.records[i].at >= position(from); i-- {
		if r := g.rosters.records[i].record; !g.IsVoid(r.id) {
			consider(r)
		}
	}
	for i := len(g.appointments) - 1; i >= 0 && g.appointments[i].at >= unseen; i-- {
		consider(g.appointments[i].record)
	}
	for i := len(g.cuts) - 1; i >= 0 && g.cuts[i].at >= unseen; i-- {
		consider(g.cuts[i].record)
	}
	for i := len(g.cuts) - 1; i >= 0 && g.cuts[i].at >= position(from); i-- {
		for _, e := range g.retiredBy(g.cuts[i]) {
			for _, x := range e.issued {
				if x.at < position(from) && !x.record.ByHosts() {
					consider(x.record)
				}
			}
		}
	}
	for at := position(from); at < g.next(); at++ {
		if x := formAt[grant](g, at); x != nil && x.signer.dead && !x.record.ByHosts() {
			consider(x.record)
		}
	}
	for _, s := range g.settings {
		consider(s.record)
	}
	return late
}
