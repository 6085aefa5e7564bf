package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A grant cannot be edited, so new terms are a new grant. No rule knows of that. An earlier grant
// that gives more in some way is revoked. One that gives less is renewed: it stays live, so that its
// holder keeps their say over those they invited, and the hosts pass over its end date while the new one lives.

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

// renews reports whether y gives x's audience more than x does, on the word of someone else who knew of x and may cut it.
func (g *Graph) renews(y, x *grant) bool {
	return y.at > x.at && y.live() && !y.alike(x) && y.signer.person != x.to && (actor{y.signer, y.via, y.via == nil}).mayCut(x) &&
		y.ownTerms().Covers(x.ownTerms()) && !x.ownTerms().Covers(y.ownTerms()) && g.pastOf(y.at).has(x.at)
}

// alike reports whether two grants of one tally are sure to have the same terms of their own. It is quick, since a person may have thousands.
func (x *grant) alike(y *grant) bool {
	return x.level == y.level && x.canShare == y.canShare && x.noHistory == y.noHistory && x.level != Hold && x.record.Until() == y.record.Until()
}

// current returns the grant that states x's terms now: its latest renewal, or x itself.
func (g *Graph) current(x *grant) *grant {
	if !x.live() {
		return x
	}
	var latest *grant
	for _, y := range x.tally.grants {
		if g.renews(y, x) && (latest == nil || g.compareAge(y.at, latest.at) > 0) {
			latest = y
		}
	}
	if latest == nil {
		return x
	}
	return g.current(latest)
}

// Renewed reports whether a live grant has a live renewal, so that its own end date does not count.
func (g *Graph) Renewed(id RecordID) bool {
	x := lookup[grant](g, id)
	return x != nil && g.current(x) != x
}

// endBelow returns the first date that ends x or one of its ancestors below top, which may be nil.
func (g *Graph) endBelow(top, x *grant) (first EndDate) {
	for ; x != top; x = x.via {
		first = earliest(first, g.current(x).record.Until())
	}
	return first
}

// Replacement is what it takes, after a grant, to leave its audience with just its terms on its scope.
type Replacement struct {
	// Regrants give invitees the new end date. They come first.
	Regrants []*Record
	Cuts     []*Record
}

// Replace cuts what the audience of a new grant has beyond it on its scope, as far as the signer may. The
// records follow last, which is the grant or a record after it. Neither need be held yet.
//
// Invitees stay. Hosts can end them only by the date of a grant above them, so if the date
// changes with the cut, the signer grants to them anew. A host's grant is never replaced, nor is one's own.
func (g *Graph) Replace(signer *identity.Device, with, last *Record) (Replacement, error) {
	_, e, err := g.draft(KindRevoke, signer)
	if err != nil || with.Level() == Hold {
		return Replacement{}, err
	}
	terms := Terms{Level: with.Level(), CanShare: with.CanShare(), NoHistory: with.NoHistory(), Until: with.Until()}
	earlier := slices.DeleteFunc(g.grantsTo(with.Audience()), func(x *grant) bool {
		_, mayCut := viaForCut(e, x)
		return x.scope.id != with.Scope() || x.level == Hold || x.to == e.person || !mayCut
	})
	redated := slices.ContainsFunc(earlier, func(x *grant) bool { return x.live() && g.current(x).record.Until() != terms.Until })

	var cuts []Draft
	b := batch{g: g, records: []*Record{last}}
	regranted := map[Terms]bool{}
	for _, x := range earlier {
		keep := x.record.Until() == terms.Until
		if x.live() && terms.Covers(x.ownTerms()) || !x.live() && (keep || !redated || len(survivors(x)) == 0) {
			continue
		}
		cut, err := g.draftRevoke(signer, x.record.id, keep)
		if err != nil {
			return Replacement{}, err
		}
		if cuts = append(cuts, cut); keep {
			continue
		}
		for _, invitee := range liveBelow(x) {
			t := invitee.terms()
			if t.Until = earliest(terms.Until, g.endBelow(x, invitee)); invitee.tally == x.tally || regranted[t] {
				continue
			}
			d, err := g.draftGrant(signer, t)
			if err != nil {
				return Replacement{}, err
			}
			regranted[t] = true
			b.add(d, signer)
		}
	}
	for _, cut := range cuts {
		b.add(cut, signer)
	}
	records, err := b.result()
	if err != nil {
		return Replacement{}, err
	}
	return Replacement{Regrants: records[1 : 1+len(regranted)], Cuts: records[1+len(regranted):]}, nil
}

// liveBelow returns the live grants that descend from x.
func liveBelow(x *grant) (live []*grant) {
	for child := x.child; child != nil; child = child.sibling {
		if child.live() {
			live = append(live, child)
		}
		if child.state != deadWithRest {
			live = append(live, liveBelow(child)...)
		}
	}
	return live
}
