package authority

// OnlyAdmits reports whether a record can do no more than let someone in: it is a device record, or a grant that makes no host or relay.
func (r *Record) OnlyAdmits() bool {
	return r.kind == KindDevice || r.kind == KindGrant && r.Level() != Hold
}

// Prefix is the first records of a graph, in the order of their addition.
type Prefix struct {
	Len int
	// Heads is nil if they are many. Listing a flood of them for each new record would take their square.
	Heads []RecordID
}

// SoFar returns the prefix that is the whole graph now.
func (g *Graph) SoFar() Prefix {
	if g.headCount > maxRecentHeads {
		return Prefix{Len: g.Len()}
	}
	return Prefix{g.Len(), g.Heads()}
}

// BeforeGrants returns the shortest prefix after which every record [Record.OnlyAdmits]. Whoever holds it lacks no cut.
func (g *Graph) BeforeGrants() Prefix {
	if g.beforeGrants.Len == 0 {
		return g.SoFar()
	}
	return g.beforeGrants
}

// append adds a record to the dag, and notes where a run of grants begins.
func (g *Graph) append(r *Record, parents []position, form any) position {
	if r.OnlyAdmits() {
		g.beforeGrants = g.BeforeGrants()
	} else {
		g.beforeGrants = Prefix{}
	}
	return g.dag.append(r, parents, form)
}
