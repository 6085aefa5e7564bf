package merge

import "slices"

// The wording that wins a clash may have a name that the loser changed. That name never stays:
//
//  1. If the two changed different words, the passage gets the changes of both. So it does if the winner corrected a name, and would undo a rewording.
//  2. Otherwise what the loser typed in the name's place is put in.
//  3. A [Blank] is left if it typed nothing there, or if its words cannot be parted from a name that the winner changed.
//
// Nobody wrote the sentence that rule 1 or 2 gives, so it is marked, and both sides are Lost.

// canMix reports whether rule 1 applies. A sentence that one side added is never put inside one of the other's.
func (m *merger) canMix(group []*alteration) bool {
	return m.tied == (stretch{}) && !overlaps(group) && !slices.ContainsFunc(group, (*alteration).standsApart)
}

// correctsName reports whether an alteration only puts one name for another.
func (m *merger) correctsName(a *alteration) bool {
	return a.end-a.start == 1 && len(a.with) == 1 && a.with[0].move == nil && m.base.form(a.start) == asName && a.by.form(a.with[0].token) == asName
}

// standIn is the token that an alteration has typed for one of the base.
type standIn struct {
	of    *alteration
	token int
}

// putIn applies rule 2 to an alteration of the loser's, and reports whether it could.
func (m *merger) putIn(a *alteration, group []*alteration) bool {
	if m.tied != (stretch{}) || a.deletes() || slices.ContainsFunc(a.with, func(p piece) bool { return p.move != nil }) {
		return false
	}
	winner, changedByBoth := m.sides[1-a.by.side], false
	for i := a.start; i < a.end; i++ {
		changedByBoth = changedByBoth || winner.to[i] == absent && m.base.wordAt(i).mayBeName()
	}
	typesName := slices.ContainsFunc(a.with, func(p piece) bool { return a.by.wordAt(p.token).mayBeName() })
	switch {
	case len(a.with) == a.end-a.start && (typesName || !changedByBoth): // It goes word for word.
		for n, p := range a.with {
			m.standIns[a.start+n] = standIn{a, p.token}
		}
	case typesName && changedByBoth: // It may respell the name that the winner took out.
		return false
	default:
		for _, rival := range group {
			if rival.by == winner && a.start <= rival.start && rival.end <= a.end && rival.start < a.end && a.start < rival.end {
				rival.drop()
			}
		}
		a.void = false
	}
	a.marked = true
	return true
}
