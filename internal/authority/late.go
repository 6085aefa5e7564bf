package authority

import (
	"errors"
	"slices"

	"harborline/internal/identity"
)

// LateCut is a cut that its signer made after losing the authority for it, or at
// the same time. It still counts (rule 3), so what it cut needs a person's eye.
type LateCut struct {
	Cut Cut `json:"cut"`
	// Lost are the grants that only late cuts kill, and that nobody has made good.
	Lost []Grant `json:"lost"`
}

// LateCuts returns the late cuts that still cost someone access, earliest first.
// A grant that several of them kill is listed under the earliest.
func (g *Graph) LateCuts() []LateCut {
	late := map[*cut]bool{}
	for _, c := range g.cuts {
		if g.isLate(c) {
			late[c] = true
		}
	}
	if len(late) == 0 {
		return nil
	}
	blame := map[*grant]*cut{}
	grants := g.allGrants()
	for _, x := range grants {
		killers := slices.Collect(g.killers(x))
		if len(killers) > 0 && !slices.ContainsFunc(killers, func(c *cut) bool { return !late[c] }) {
			blame[x] = slices.MinFunc(killers, g.compareCuts)
		}
	}
	lost := map[*cut][]*grant{}
	for _, x := range grants {
		if c := blame[x]; c != nil && !g.madeGood(x, blame) {
			lost[c] = append(lost[c], x)
		}
	}
	var found []LateCut
	for _, c := range slices.SortedFunc(slices.Values(g.cuts), g.compareCuts) {
		if len(lost[c]) > 0 {
			found = append(found, LateCut{c.describe(), g.describeAll(lost[c])})
		}
	}
	return found
}

// isLate reports whether some cut ends c's device, via or seat without having seen c.
// A succession is late while it has a rival.
func (g *Graph) isLate(c *cut) bool {
	if c.term != nil {
		return g.contested(c.term)
	}
	for range g.lateBy(c.record) {
		return true
	}
	return false
}

// madeGood reports whether another grant stands in for x: a live one, or one
// that was issued after the late cut and then cut on purpose.
func (g *Graph) madeGood(x *grant, blame map[*grant]*cut) bool {
	return slices.ContainsFunc(x.tally.grants, func(other *grant) bool {
		return blame[other] == nil && other.terms().includes(x.terms()) && (other.live() || g.pastOf(other.at).has(blame[x].at))
	})
}

// terms returns what x gives, within the bounds that its ancestors set.
func (x *grant) terms() Terms {
	return Terms{
		To: x.record.Audience(), Scope: x.scope.id, Level: x.level, CanShare: x.canShare, NoHistory: x.noHistory,
		Relay: x.record.Relay(), Learner: x.record.Learner(), Until: x.endDate(), Lifts: x.record.Lifts(),
	}
}

// includes compares terms with the same audience and scope. Only a hold grant
// makes a host, so no other level stands in for one, and nor does a relay's.
func (t Terms) includes(other Terms) bool {
	return t.Level >= other.Level && (t.Level == Hold) == (other.Level == Hold) && (!t.Relay || other.Relay) && (!t.Learner || other.Learner) &&
		(t.CanShare || t.Level == Admin || !other.CanShare)
}

// Reissue grants afresh, on the signer's own authority, what the given grants
// gave. Since the new grants have every held cut in their past, the fence keeps
// whoever is cut by now away from them. It returns the IDs of the grants that
// are beyond the signer's authority as skipped.
func (g *Graph) Reissue(signer *identity.Device, grants []RecordID) (records []*Record, skipped []RecordID, err error) {
	b := batch{g: g}
	done := map[Terms]bool{}
	for _, id := range grants {
		x := lookup[grant](g, id)
		if x == nil {
			skipped = append(skipped, id)
			continue
		}
		terms := x.terms()
		if x.level != Hold { // A host's grant has no end date, whatever else its holder was given.
			terms.Until = g.lastDay(x)
		}
		if x.ofTeam() { // It must still end with its place in the team.
			terms.Team, terms.Nonce = x.record.Team(), x.record.Nonce()
		}
		if done[terms] {
			continue
		}
		switch d, err := g.draftGrant(signer, terms); {
		case errors.Is(err, ErrForbidden):
			skipped = append(skipped, id)
		case err != nil:
			return nil, nil, err
		default:
			done[terms] = true
			b.add(d, signer)
		}
	}
	records, err = b.result()
	return records, skipped, err
}
