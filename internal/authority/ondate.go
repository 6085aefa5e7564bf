package authority

// On calls ask while the grants whose last day has come by a date give nothing, whether or not anyone has revoked
// them yet, and leaves the graph as it was. The answers that ask gets are for showing, never for deciding.
func (g *Graph) On(date EndDate, ask func()) {
	if !g.dated {
		ask()
		return
	}
	var due []*grant
	note := func(grants []*grant) {
		for _, x := range grants {
			if !x.live() {
				continue
			} else if last := g.lastDay(x); last != 0 && last <= date {
				due = append(due, x)
			}
		}
	}
	for _, p := range g.people {
		note(p.grants)
	}
	for _, s := range g.scopes {
		for _, t := range s.feeders {
			note(t.grants)
		}
	}
	set := func(state grantState, delta int32) {
		for _, x := range due {
			x.state = state
			g.count(x, delta)
		}
	}
	set(dead, -1)
	defer set(live, +1)
	ask()
}
