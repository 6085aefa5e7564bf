package authority

import (
	"iter"
	"slices"
)

// This file is rules 24 to 26. New terms that give less take two records. The new grant lists the old one, so whatever
// ends the old one without having seen the new ends both. Then a replacement revokes the old grant and names the new one as its
// successor. It takes away only the difference: what the holder signs meanwhile by the old grant stands or falls with the successor.

// newTerms is what those rules keep of a graph's records.
type newTerms struct {
	// used is set once a grant has the form that rule 24 adds, or a succession names rule set 5.
	used bool
	// listing are the grants that list others, in order of addition.
	listing []*grant
	// replacements has those of each grant, the void ones too.
	replacements map[*grant][]*cut
	// carried are the grants that some replacement spares without listing them, and carriers has those replacements.
	carried  []*grant
	carriers map[*grant][]*cut
	// touches has the cuts that touch a grant by rule 24 or 25 alone.
	touches map[*grant][]*cut
}

// Successor returns the grant that takes the place of a revoke's target, or zero if the record is no replacement.
func (r *Record) Successor() RecordID {
	if r.kind != KindRevoke {
		return RecordID{}
	}
	return r.Nonce()
}

func (r *Record) sameAudienceAndScope(other *Record) bool {
	return r.Audience() == other.Audience() && r.Scope() == other.Scope() && r.level != Hold && other.level != Hold
}

// resolveSuccessor checks a revoke's, if it names one.
func (g *Graph) resolveSuccessor(c *cut) error {
	id := c.record.Successor()
	if id == (RecordID{}) {
		return nil
	}
	y := lookup[grant](g, id)
	if y == nil || c.target == nil || y == c.target || !y.record.sameAudienceAndScope(c.target.record) || !c.mayCut(c.target) ||
		!g.knownTo(c.record).has(y.at) || !g.pastOf(y.at).has(c.target.at) {
		return malformed("a successor is a later grant to the same audience on the same scope, in the past of a revoke by someone who may cut the earlier")
	}
	c.successor = y
	return nil
}

// predecessors returns the grants that y lists.
func (g *Graph) predecessors(y *grant) (listed []*grant) {
	for i := range y.record.list().len() {
		if x := lookup[grant](g, y.record.list().at(i)); x != nil {
			listed = append(listed, x)
		}
	}
	return listed
}

// carries reports whether c is a replacement that spares w without listing it (rule 25).
func (g *Graph) carries(c *cut, w *grant) bool {
	y := c.successor
	return y != nil && w.via != nil && w.via.tally == y.tally && y.canIssue(w.scope, w.level, w.to == nil) && mayMark(y, w.record.Team()) &&
		!g.knownTo(c.record).has(w.at) && !g.pastOf(w.at).has(c.at)
}

// mayCarry reports whether c is a replacement that could spare a grant which has yet to come.
func (c *cut) mayCarry() bool {
	return c.successor != nil && (c.successor.level == Admin || c.successor.canShare)
}

func (t *newTerms) carry(w *grant, by *cut) {
	if t.carriers[w] == nil {
		t.carried = append(t.carried, w)
	}
	appendOnce(&t.carriers, w, by)
}

func appendOnce(lists *map[*grant][]*cut, x *grant, c *cut) {
	if *lists == nil {
		*lists = map[*grant][]*cut{}
	}
	if !slices.Contains((*lists)[x], c) {
		(*lists)[x] = append((*lists)[x], c)
	}
}

// carriedOn returns the grants with which a revoke of y must deal as if they were its children.
func (g *Graph) carriedOn(y *grant) (ids []RecordID) {
	for _, w := range g.newTerms.carried {
		if w.state != deadWithRest && slices.ContainsFunc(g.newTerms.carriers[w], func(r *cut) bool { return r.successor == y }) {
			ids = append(ids, w.record.id)
		}
	}
	return ids
}

// applyNewTerms settles a new grant against the cuts already held, and reports whether one touches it by rule 24 or 25.
func (g *Graph) applyNewTerms(w *grant) bool {
	t := &g.newTerms
	if listed := g.predecessors(w); len(listed) > 0 {
		t.listing = append(t.listing, w)
		for _, c := range g.killersOfAll(listed) {
			outlives := func(x *grant) bool { return !g.deadIn(x, g.pastOf(c.at)) }
			if c.successor == nil && !g.pastOf(w.at).has(c.at) && !slices.ContainsFunc(listed, outlives) {
				appendOnce(&t.touches, w, c)
			}
		}
	}
	if w.via == nil || w.via.live() || len(t.replacements) == 0 {
		return len(t.touches[w]) > 0
	}
	for c := range g.touching(w.via) {
		if g.carries(c, w) {
			t.carry(w, c)
		}
	}
	for i := 0; i < len(t.carriers[w]); i++ {
		r := t.carriers[w][i]
		for _, c := range slices.Collect(g.killers(r.successor)) {
			switch {
			case !g.pastOf(c.at).has(r.at):
			case g.carries(c, w):
				t.carry(w, c)
			default:
				appendOnce(&t.touches, w, c)
			}
		}
	}
	return len(t.touches[w]) > 0
}

// outlivesVia reports whether all that kills a new grant's dead via is replacements that carry the grant.
func (g *Graph) outlivesVia(w *grant) bool {
	if w.via.state == deadWithRest {
		return false
	}
	for c := range g.killers(w.via) {
		if c.target != w.via || !g.carries(c, w) {
			return false
		}
	}
	return true
}

// fallout is what a new cut does by rules 24 and 25.
type fallout struct{ touched, carried []*grant }

// falloutOf works that out from the grants that c touches by the other rules. It changes nothing.
func (g *Graph) falloutOf(c *cut, victims []*grant) (f fallout) {
	t := &g.newTerms
	if len(t.listing) == 0 && len(t.carried) == 0 && c.successor == nil {
		return f
	}
	known, touched := g.knownTo(c.record), map[*grant]bool{}
	for _, x := range victims {
		touched[x] = true
	}
	kills := func(x *grant) bool {
		for child := (*grant)(nil); x != nil; child, x = x, x.via {
			if touched[x] && (child == nil || !g.spares(c, child)) {
				return true
			}
		}
		return false
	}
	follows := func(y *grant) bool { // Rule 24.
		listed := g.predecessors(y)
		return c.successor == nil && !known.has(y.at) && slices.ContainsFunc(listed, kills) &&
			!slices.ContainsFunc(listed, func(x *grant) bool { return !kills(x) && !g.deadIn(x, known) })
	}
	endsCarrier := func(w *grant) bool { // Rule 25.
		return slices.ContainsFunc(t.carriers[w], func(r *cut) bool { return known.has(r.at) && kills(r.successor) })
	}
	unseen, _ := slices.BinarySearchFunc(t.listing, known.prefix(), func(y *grant, at position) int { return int(y.at - at) })
	for again := true; again; {
		again = false
		touch := func(x *grant) {
			if !touched[x] {
				touched[x], f.touched, again = true, append(f.touched, x), true
			}
		}
		for _, y := range t.listing[unseen:] {
			if follows(y) {
				touch(y)
			}
		}
		for _, w := range t.carried {
			if endsCarrier(w) && !g.spares(c, w) {
				touch(w)
			}
		}
	}
	if c.successor == nil {
		return f
	}
	f.carried = slices.DeleteFunc(slices.Clone(t.carried), func(w *grant) bool { return !endsCarrier(w) || !g.carries(c, w) })
	for _, x := range slices.Concat(victims, f.touched) {
		for w := x.child; w != nil; w = w.sibling {
			if g.carries(c, w) {
				f.carried = append(f.carried, w)
			}
		}
	}
	return f
}

// enforce applies a new cut that touches some grants, and all that follows it by rules 24 and 25.
func (g *Graph) enforce(c *cut, victims []*grant) {
	f := g.falloutOf(c, victims)
	for _, x := range f.touched {
		appendOnce(&g.newTerms.touches, x, c)
	}
	for _, w := range f.carried {
		g.newTerms.carry(w, c)
	}
	g.strike(c, append(victims, f.touched...))
}

// leavesTheSayOf reports whether c replaces x with a grant that leaves its holder the right to cut what x could (rule 26).
func (c *cut) leavesTheSayOf(x *grant) bool {
	return c.target == x && c.mayCarry() &&
		(c.successor.level == Admin || x.level != Admin && (!x.ofTeam() || c.successor.record.Team() == x.record.Team()))
}

// endersOfSay yields the cuts that end the right to cut by x, given those that kill it (rules 26 and 27).
func (g *Graph) endersOfSay(x *grant, killers iter.Seq[*cut]) iter.Seq[*cut] {
	if x == nil || g.newTerms.replacements[x] == nil && !g.ledToASeat(x) {
		return killers
	}
	return func(yield func(*cut) bool) {
		var passed []*cut
		judge := func(c *cut, of *grant) bool {
			switch {
			case g.leavesASeat(c, of):
			case !c.leavesTheSayOf(of):
				return yield(c)
			case !slices.Contains(passed, c):
				passed = append(passed, c)
			}
			return true
		}
		for c := range killers {
			if !judge(c, x) {
				return
			}
		}
		for i := 0; i < len(passed); i++ {
			r := passed[i]
			for c := range g.killers(r.successor) {
				if g.pastOf(c.at).has(r.at) && !judge(c, r.successor) {
					return
				}
			}
		}
	}
}

// keepsItsSay reports whether x has been replaced, and its holder may still cut by it.
func (g *Graph) keepsItsSay(x *grant) bool {
	return g.newTerms.replacements[x] != nil && !g.everything().hasAny(g.endersOfSay(x, g.killers(x))) &&
		slices.ContainsFunc(x.tally.grants, func(y *grant) bool { return y.live() && y.at > x.at })
}
