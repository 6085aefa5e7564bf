package authority

import (
	"cmp"
	"slices"

	"harborline/internal/identity"
)

// A grant cannot be edited, so new terms are a new grant. An earlier grant that gives more in some way is revoked, and
// its invitees are kept. One that gives less is renewed: it stays live, so that its holder keeps their say over those
// they invited. Either way the new grant's end date takes the place of the old one's, for all that is below it.

// ownTerms returns what x gives, with the end date that it names itself.
func (x *grant) ownTerms() Terms {
	t := x.terms()
	t.Until = x.record.Until()
	return t
}

// Covers reports whether terms give all that others with the same audience and scope do.
func (t Terms) Covers(other Terms) bool {
	return t.includes(other) && (!t.NoHistory || other.NoHistory) && earliest(t.Until, other.Until) == other.Until
}

func earliest(a, b EndDate) EndDate {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// renews reports whether y gives x's audience more than x does, on the word of someone else who knew of x, and who may cut it or outlasts it.
func (g *Graph) renews(y, x *grant) bool {
	return y.at > x.at && !y.alike(x) && y.signer.person != x.to && y.ownTerms().Covers(x.ownTerms()) && !x.ownTerms().Covers(y.ownTerms()) &&
		g.pastOf(y.at).has(x.at) && (y.issuer().mayCut(x) || g.outlasts(y, x))
}

func (x *grant) issuer() actor { return actor{x.signer, x.via, x.via == nil} }

// outlasts reports whether y is from a fellow admin whose right owes nothing to x's audience, and lasts as long as y by its
// own dates. Otherwise two admins could extend each other without end.
func (g *Graph) outlasts(y, x *grant) bool {
	known := g.pastOf(y.at)
	for above := y.via; above != nil; above = above.via {
		if above.to == x.to || g.deadIn(above, known) {
			return false
		}
	}
	return y.via.administers(x.scope) && y.endDate() == y.record.Until()
}

// replaces reports whether the device that signed y went on to revoke x, as Replace does.
func (g *Graph) replaces(y, x *grant) bool {
	for c := x.revoke; c != nil; c = c.earlier {
		if c.signer == y.signer && y.signer.person != x.to && g.pastOf(c.at).has(y.at) && y.at > x.at && g.pastOf(y.at).has(x.at) {
			return c.successor == y || y.issuer().mayCut(x)
		}
	}
	return false
}

// alike reports whether two grants of one tally are sure to have the same terms of their own. It is quick, since a person may have thousands.
func (x *grant) alike(y *grant) bool {
	return x.level == y.level && x.canShare == y.canShare && x.noHistory == y.noHistory && x.level != Hold && x.record.Until() == y.record.Until()
}

// current returns the grant that states x's terms now: its latest live renewal, or x itself.
func (g *Graph) current(x *grant) *grant {
	if !x.live() || len(x.tally.grants) == 1 {
		return x
	}
	latest := x // A renewal has seen x, and so is younger.
	for _, sort := range g.sortsOf(x.tally) {
		if sort[0].alike(x) || !sort[0].ownTerms().Covers(x.ownTerms()) {
			continue
		}
		for _, y := range slices.Backward(sort) {
			if g.compareAge(y.at, latest.at) <= 0 {
				break
			} else if y.live() && g.renews(y, x) {
				latest = y
			}
		}
	}
	if latest == x {
		return x
	}
	return g.current(latest)
}

// sorts has the first so many of a tally's grants in lists of those that are alike, each oldest first.
type sorts struct {
	lists [][]*grant
	filed int
}

func (g *Graph) sortsOf(t *tally) [][]*grant {
	if t.sorts == nil {
		t.sorts = &sorts{}
	}
	s := t.sorts
	for _, x := range t.grants[s.filed:] {
		if i := slices.IndexFunc(s.lists, func(list []*grant) bool { return list[0].alike(x) }); i < 0 {
			s.lists = append(s.lists, []*grant{x})
		} else {
			at, _ := slices.BinarySearchFunc(s.lists[i], x, func(a, b *grant) int { return g.compareAge(a.at, b.at) })
			s.lists[i] = slices.Insert(s.lists[i], at, x)
		}
	}
	s.filed = len(t.grants)
	return s.lists
}

// heir returns the grant whose end date holds for x and what is below it. For a dead grant
// it follows the new terms that stood when that ended. What was granted afterwards is a new start.
func (g *Graph) heir(x *grant) *grant {
	for next := g.nextHeir(x); next != x; next = g.nextHeir(x) {
		x = next
	}
	return x
}

// nextHeir takes one step towards x's heir.
func (g *Graph) nextHeir(x *grant) *grant {
	if x.live() {
		return g.current(x)
	}
	return cmp.Or(g.latest(x.tally, func(y *grant) bool {
		return (g.renews(y, x) || g.replaces(y, x)) && !g.deadIn(x, g.pastOf(y.at)) && !g.endedFirst(y, x)
	}), x)
}

// endedFirst reports whether y was dead before x ended, if x has.
func (g *Graph) endedFirst(y, x *grant) bool {
	end := g.endOf(x).first // It is nil for a cut on trial too.
	return slices.ContainsFunc(slices.Collect(g.killers(y)), func(c *cut) bool { return end == nil || c != end && g.pastOf(end.at).has(c.at) })
}

func (g *Graph) latest(t *tally, suits func(*grant) bool) (latest *grant) {
	for _, y := range t.grants {
		if suits(y) && (latest == nil || g.compareAge(y.at, latest.at) > 0) {
			latest = y
		}
	}
	return latest
}

// Heir returns the grant whose end date holds for a held one, and for those kept below it.
// That is the same grant, unless new terms have taken its place.
func (g *Graph) Heir(id RecordID) RecordID {
	if x := lookup[grant](g, id); x != nil && x.state != deadWithRest {
		return g.heir(x).id()
	}
	return id
}

// Replace returns the cuts that take from the audience of a new grant what they have beyond it on its scope, as far
// as the signer may. They follow last, which is the grant or a record after it. Neither need be held yet.
//
// Invitees stay, and get no new grant, which could undo a removal that the signer has not heard of.
// A host's grant is never replaced, nor is one's own.
func (g *Graph) Replace(signer *identity.Device, with, last *Record) ([]*Record, error) {
	_, e, err := g.draft(KindRevoke, signer)
	if err != nil || with.Level() == Hold {
		return nil, err
	}
	terms := Terms{To: with.Audience(), Scope: with.Scope(), Level: with.Level(), CanShare: with.CanShare(), NoHistory: with.NoHistory(), Until: with.Until()}
	b := batch{g: g, records: []*Record{last}}
	for _, x := range g.exceeding(e, terms) {
		cut, err := g.draftRevoke(signer, x.record.id, true)
		if err != nil {
			return nil, err
		}
		cut.Nonce = with.id
		b.add(cut, signer)
	}
	records, err := b.result()
	if err != nil {
		return nil, err
	}
	return records[1:], nil
}

// exceeding returns the live grants that give an audience more than some terms, and that e may replace.
func (g *Graph) exceeding(e *enrolment, t Terms) []*grant {
	return slices.DeleteFunc(g.grantsTo(t.To), func(x *grant) bool {
		if !x.live() || x.scope.id != t.Scope || x.level == Hold || t.Level == Hold || x.to == e.person || t.Covers(x.ownTerms()) {
			return true
		}
		_, mayCut := g.viaForOwnCut(e, x)
		return !mayCut
	})
}

// narrowedBy returns what a grant on some terms lists (rule 24). Terms that last longer list nothing, since they are to outlive the old ones' expiry.
func (g *Graph) narrowedBy(e *enrolment, t Terms, via *grant) []RecordID {
	old, last := g.oldestFirst(g.exceeding(e, t)), earliest(t.Until, g.lastDay(via))
	if slices.ContainsFunc(old, func(x *grant) bool { return earliest(last, g.lastDay(x)) != last }) {
		return nil
	}
	return grantIDs(old[max(0, len(old)-maxListedGrants):])
}
