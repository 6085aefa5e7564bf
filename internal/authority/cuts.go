package authority

import (
	"iter"
	"slices"
)

// mayCut reports whether a has the authority to cut x (rules 3 and 23). It does not matter
// whether that authority is still live.
func (a actor) mayCut(x *grant) bool {
	if a.owner || a.signer.person == x.to {
		return true
	}
	return a.via != nil && (x.descendsFrom(a.via) || x.level.ordinary() && a.via.administers(x.scope) || a.via.leads(x))
}

// acting returns the authority of a record that e makes now, through via, which may be nil.
func (e *enrolment) acting(via *grant) actor { return actor{e, via, e.person.owner()} }

// enders returns the cuts that kill the device, the via or the seat of a revoke or remove.
// It is fenced from the grants that have one of them in their past (rule 4).
func (g *Graph) enders(c *cut) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for ender := range c.signer.retires {
			if !yield(ender) {
				return
			}
		}
		if c.owner && len(g.terms) > 1 {
			for ender := range g.unseaters(c.signer.person, c.record) {
				if !yield(ender) {
					return
				}
			}
		}
		for ender := range g.dismissalsOf(c.backers, c.record) {
			if !yield(ender) {
				return
			}
		}
		g.endersOfSay(c.via, g.killersFor(c.via, c.record))(yield)
	}
}

// reaches reports whether remove c applies to a grant to its person, unless
// that overrides it or is fenced (rules 5 and 22).
func (c *cut) reaches(x *grant) bool {
	if s := c.record.Suspension(); s != nil {
		return x.yieldsTo(s.Number)
	}
	return x.scope.within(c.scope) && c.mayCut(x)
}

// aimsAt reports whether c touches x, the fence aside. x is c's target, a grant
// to c's person, or a grant signed under c's device. The answer depends only on
// the two records and their pasts, and so does the fence's.
func (g *Graph) aimsAt(c *cut, x *grant) bool {
	switch {
	case c.record.kind == KindRevoke:
		return !c.idle && (!c.record.ByHosts() || c.backers != nil) // Rules 3 and 15.
	case c.record.Suspension() != nil: // No grant overrides one.
		return c.reaches(x)
	case c.record.kind == KindRemove:
		return c.reaches(x) && !x.record.list().contains(c.record.id) &&
			(!x.record.OverridesPast() || c.at > x.at || !g.pastOf(x.at).has(c.at))
	case x.record.ByHosts(): // Rule 16.
		return false
	case c.record.relayed():
		// Rule 7: whoever relays a notice has no say over what the device
		// granted, so it cuts only grants that admit to knowing of it, or that are void.
		return c.at < x.at && g.pastOf(x.at).has(c.at) || g.IsVoid(x.record.id)
	default:
		return !c.record.list().contains(x.record.id)
	}
}

// spares reports whether c stops short of child, a child of a grant that it
// touches (rule 6). A retire's list names grants that it does not touch, and
// never stops a cascade. A succession keeps all that it has seen.
func (g *Graph) spares(c *cut, child *grant) bool {
	if c.term != nil {
		return g.pastOf(c.at).has(child.at)
	}
	return c.record.kind != KindRetire && c.record.list().contains(child.record.id) || g.carries(c, child)
}

// applyEarlierCuts settles a new grant against the cuts already held. No cut can
// have listed it, since a cut's list is part of its past.
func (g *Graph) applyEarlierCuts(x *grant) {
	doomed := x.via != nil && !x.via.live() && !g.outlivesVia(x) || x.record.ByHosts() && g.addAppointment(x)
	doomed = g.applyNewTerms(x) || doomed
	if x.to != nil && len(x.to.removes) > 0 {
		past := g.pastOf(x.at)
		for _, c := range x.to.removes {
			if x.record.OverridesPast() && past.has(c.at) && c.record.Suspension() == nil { // This spares aimsAt finding the past again.
				continue
			}
			if g.aimsAt(c, x) && !past.hasAny(g.enders(c)) {
				c.touched.add(x.index)
				doomed = true
			}
		}
	}
	for c := range x.signer.retires {
		if doomed = doomed || g.aimsAt(c, x); doomed {
			break
		}
	}
	if doomed || !g.unseating(x, func(*cut) bool { return false }) {
		x.state = deadWithRest
		g.count(x, -1)
	}
}

// addCut files a new cut where later questions will look for it, and applies it.
func (g *Graph) addCut(c *cut) {
	victims := g.victims(c)
	switch c.record.kind {
	case KindRevoke:
		for _, x := range victims {
			c.earlier, x.revoke = x.revoke, c
			c.touched.add(0)
		}
		if len(victims) > 0 && c.record.list().len() > 0 {
			g.sparing = append(g.sparing, c)
		}
	case KindRemove:
		p := g.ensurePerson(c.record.Person())
		p.removes = append(p.removes, c)
		for _, x := range victims {
			c.touched.add(x.index)
		}
	default:
		d := g.ensureDevice(c.record.Chain().Device())
		d.retires = append(d.retires, c)
	}
	g.cuts = append(g.cuts, c)
	g.enforce(c, victims)
	g.undermine(c)
	g.reseat()
}

// victims returns the held grants that c touches.
func (g *Graph) victims(c *cut) (victims []*grant) {
	var fence []position
	if c.signer != nil {
		for ender := range g.enders(c) {
			fence = append(fence, ender.at)
		}
	}
	fenced := g.follows(fence)
	consider := func(grants ...*grant) {
		for _, x := range grants {
			if g.aimsAt(c, x) && !fenced(x.at) {
				victims = append(victims, x)
			}
		}
	}
	if c.target != nil {
		consider(c.target)
	}
	if p := g.people[c.record.Person()]; p != nil && c.record.kind == KindRemove {
		consider(p.grants...)
	}
	for _, e := range g.retiredBy(c) {
		consider(e.issued...)
	}
	return victims
}

// retiredBy returns the enrolments that c kills (rule 7).
func (g *Graph) retiredBy(c *cut) []*enrolment {
	if d := g.devices[c.record.Chain().Device()].device; d != nil && c.record.kind == KindRetire {
		return d.below
	}
	return nil
}

// strike kills what c cuts, and cascades (rule 6).
func (g *Graph) strike(c *cut, victims []*grant) {
	for _, e := range g.retiredBy(c) {
		if !e.dead {
			c.retired = append(c.retired, e)
			g.setDead(e, true)
		}
	}
	for _, x := range victims {
		if x.state == deadWithRest {
			continue
		}
		state := deadWithRest
		if c.target == x && c.mayCarry() {
			state = dead
		}
		for child := x.child; child != nil; child = child.sibling {
			if g.spares(c, child) {
				state = dead
			} else {
				g.killSubtree(c, child)
			}
		}
		g.setState(c, x, state)
	}
}

// killSubtree visits each grant once in the life of the graph. Its recursion is
// bounded by MaxAncestors.
func (g *Graph) killSubtree(c *cut, x *grant) {
	if x.state == deadWithRest {
		return
	}
	g.setState(c, x, deadWithRest)
	for child := x.child; child != nil; child = child.sibling {
		g.killSubtree(c, child)
	}
}

func (g *Graph) setState(c *cut, x *grant, state grantState) {
	switch {
	case x.live():
		x.killedAfter, c.lastKilled = c.lastKilled, x
		g.count(x, -1)
	case g.trial != nil:
		g.trial.deepened = append(g.trial.deepened, x)
	}
	x.state = state
}

// killed yields the grants that were live until c arrived.
func (c *cut) killed(yield func(*grant) bool) {
	for x := c.lastKilled; x != nil && yield(x); {
		x = x.killedAfter
	}
}

// retires yields the cuts that kill e.
func (e *enrolment) retires(yield func(*cut) bool) {
	for _, d := range e.path {
		for _, c := range d.retires {
			if !yield(c) {
				return
			}
		}
	}
}

// deadIn reports whether the cuts in v are enough to kill e.
func (e *enrolment) deadIn(v view) bool { return e.dead && v.hasAny(e.retires) }

// liveIn reports whether e is enrolled and not retired by the records in v alone.
func (e *enrolment) liveIn(v view) bool { return slices.ContainsFunc(e.records, v.has) && !e.deadIn(v) }

// deadIn reports whether the cuts in v are enough to kill x, which need not be
// in v itself.
func (g *Graph) deadIn(x *grant, v view) bool {
	if g.takenUp(x) {
		return v.hasAny(g.killersIn(x, v))
	}
	return !x.live() && v.hasAny(g.killers(x))
}

func (v view) hasAny(cuts iter.Seq[*cut]) bool {
	for c := range cuts {
		if v.has(c.at) {
			return true
		}
	}
	return false
}

// killers yields each cut that alone would kill x, perhaps more than once. A nil
// x has none.
func (g *Graph) killers(x *grant) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		if g.takenUp(x) {
			g.killersIn(x, g.everything())(yield)
			return
		}
		// No cut passes down through a live grant, so the walk ends at one.
		var child *grant
		for x := x; x != nil && !x.live(); child, x = x, x.via {
			for c := range g.touching(x) {
				if (child == nil || !g.spares(c, child)) && !yield(c) {
					return
				}
			}
		}
	}
}

// touching yields the cuts that touch x.
func (g *Graph) touching(x *grant) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for c := x.revoke; c != nil; c = c.earlier {
			if !yield(c) {
				return
			}
		}
		if slices.ContainsFunc(g.newTerms.touches[x], func(c *cut) bool { return !yield(c) }) {
			return
		}
		for c := range x.signer.retires {
			if g.aimsAt(c, x) && !yield(c) {
				return
			}
		}
		if x.record.ByHosts() && slices.ContainsFunc(g.appointed[x].ends, func(c *cut) bool { return !yield(c) }) {
			return
		}
		if !g.unseating(x, yield) || x.to == nil {
			return
		}
		for _, c := range x.to.removes {
			if c.touched.has(x.index) && !yield(c) {
				return
			}
		}
	}
}
