package authority

import (
	"slices"

	"harborline/internal/identity"
)

// On calls ask while the grants whose last day has come by a date give nothing, whether or not anyone has revoked
// them yet, and leaves the graph as it was. The answers that ask gets are for showing or for refusing, never for anything that lasts.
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

// Outlasted reports whether a device has a level on a scope only by grants whose last day has come by a date. named are those that it relies on.
func (g *Graph) Outlasted(id identity.DeviceID, on ScopeID, level Level, named []RecordID, date EndDate) (outlasted bool) {
	due := func(id RecordID) bool { last := g.lastDay(lookup[grant](g, id)); return last != 0 && last <= date }
	if date != 0 && slices.ContainsFunc(named, due) && g.DeviceLevel(id, on) >= level {
		g.On(date, func() { outlasted = g.DeviceLevel(id, on) < level })
	}
	return outlasted
}
