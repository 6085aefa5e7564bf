package authority

// lastDay returns the first date that ends x or one of its ancestors. Whatever says when access ends uses it.
func (g *Graph) lastDay(x *grant) EndDate {
	if !g.dated {
		return 0
	}
	return (&calendar{g: g}).last(x)
}

// calendar works out last days for one question. New terms lead from one chain of grants to another, and can lead back.
type calendar struct {
	g *Graph
	// known has the result of own for each grant that has an heir. While that is being worked out, it has the grant's own date.
	known map[*grant]EndDate
}

func (c *calendar) last(x *grant) (first EndDate) {
	for ; x != nil && !c.g.ledToASeat(x); x = x.via {
		first = earliest(first, c.own(x))
	}
	return first
}

// own returns the date that ends x and what is below it, whatever becomes of its ancestors.
func (c *calendar) own(x *grant) EndDate {
	if day, known := c.known[x]; known {
		return day
	}
	day, all := x.record.Until(), c.g.everything()
	if day == 0 && (x.live() || !c.g.replacedIn(x, all) && !c.g.datedSince(x, all)) || c.g.nextHeir(x) == x {
		return day
	}
	if c.known == nil {
		c.known = map[*grant]EndDate{}
	}
	c.known[x] = day
	// Each heir lasts no longer than its own chain. A renewal can only lengthen what came before it, and a replacement forgets that.
	for at, next := x, c.g.nextHeir(x); next != at; at, next = next, c.g.nextHeir(next) {
		if lasts := earliest(next.record.Until(), c.above(next)); c.g.replaces(next, at) {
			day = lasts
		} else {
			day = later(day, lasts)
		}
	}
	c.known[x] = day
	return day
}

// above returns how long the chains last that give y's audience its terms: y's own, and that of each grant which stood beside it and gives as much.
func (c *calendar) above(y *grant) EndDate {
	g, day := c.g, c.last(y.via)
	for _, z := range y.tally.grants {
		if day == 0 {
			break
		}
		own := false
		for a := z; a != nil && y.to != nil; a = a.via {
			own = own || a.signer.person == y.to
		}
		if z != y && !own && z.ownTerms().Covers(y.ownTerms()) && !g.endedFirst(z, y) && !g.deadIn(y, g.pastOf(z.at)) && !g.replaces(y, z) {
			day = later(day, c.last(z.via))
		}
	}
	return day
}

func later(a, b EndDate) EndDate {
	if earliest(a, b) == a {
		return b
	}
	return a
}
