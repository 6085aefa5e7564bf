package plan

import (
	"cmp"
	"slices"
	"time"
)

// Settled returns when news of something that happened at t has certainly
// reached a running peer: after Settle without a partition.
func (p *Plan) Settled(t time.Duration) time.Duration {
	for _, part := range p.Partitions {
		if part.Overlaps(Span{t, t + Settle}) {
			t = part.To
		}
	}
	return t + Settle
}

// Running returns the spans in which a peer is on and neither killed nor
// paused. A wipe ends one span and starts the next.
func (p *Plan) Running(id PeerID) []Span {
	spans := p.Peers[id].Sessions
	for _, f := range p.Peers[id].Faults {
		spans = Without(spans, p.Faults[f].Down())
	}
	return spans
}

// Without returns spans with a gap cut out of them.
func Without(spans []Span, gap Span) []Span {
	var out []Span
	for _, s := range spans {
		if s.To <= gap.From || gap.To <= s.From {
			out = append(out, s)
			continue
		}
		if s.From < gap.From {
			out = append(out, Span{s.From, gap.From})
		}
		if gap.To < s.To {
			out = append(out, Span{gap.To, s.To})
		}
	}
	return out
}

// Find returns the span that contains t.
func Find(spans []Span, t time.Duration) (Span, bool) {
	for _, s := range spans {
		if s.Contains(t) {
			return s, true
		}
	}
	return Span{}, false
}

// Together reports whether two peers are on the same side at t and have been
// for Settle, and if so until when they stay there.
func (p *Plan) Together(a, b PeerID, t time.Duration) (until time.Duration, ok bool) {
	until = Forever
	for _, part := range p.Partitions {
		switch {
		case part.CutOff[a] == part.CutOff[b]:
		case t < part.From:
			until = min(until, part.From)
		case t < part.To+Settle:
			return 0, false
		}
	}
	return until, true
}

// Linked reports whether two peers are running, caught up and on the same side for all of a span.
// A peer is linked to itself whenever it runs.
func (p *Plan) Linked(a, b PeerID, span Span) bool {
	for _, id := range [...]PeerID{a, b} {
		if run, ok := Find(p.Running(id), span.From); !ok || a != b && span.From < run.From+Settle || run.To < span.To {
			return false
		}
	}
	until, ok := p.Together(a, b, span.From)
	return ok && span.To <= until
}

// Sides labels each peer at time t, such that peers reach each other only if
// their labels are equal. It is nil outside partitions.
func (p *Plan) Sides(t time.Duration) []byte {
	var sides []byte
	for _, part := range p.Partitions {
		if !part.Contains(t) {
			continue
		}
		if sides == nil {
			sides = make([]byte, len(p.Peers))
		}
		for id, cut := range part.CutOff {
			if sides[id] <<= 1; cut {
				sides[id]++
			}
		}
	}
	return sides
}

// Access returns, for each scope, the disjoint spans in which a person may read it.
func (p *Plan) Access(person PersonID) map[ScopeID][]Span {
	access := map[ScopeID][]Span{}
	for _, id := range p.People[person].Owns {
		space := p.Spaces[id]
		for _, scope := range append([]ScopeID{space.Root, space.Public}, space.Groups...) {
			access[scope] = []Span{{SetUp, Forever}}
		}
	}
	for _, id := range p.People[person].Grants {
		if g := p.Grants[id]; g.From < g.To {
			access[g.Scope] = union(access[g.Scope], g.Span)
			if space := p.Spaces[p.Scopes[g.Scope].Space]; g.Scope == space.Root {
				access[space.Public] = union(access[space.Public], g.Span)
			}
		}
	}
	return access
}

func union(spans []Span, more Span) []Span {
	spans = append(spans, more)
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	out := spans[:1]
	for _, s := range spans[1:] {
		if last := &out[len(out)-1]; s.From <= last.To {
			last.To = max(last.To, s.To)
		} else {
			out = append(out, s)
		}
	}
	return out
}

// Readers returns the devices that may read a scope at time t.
func (p *Plan) Readers(scope ScopeID, t time.Duration) []PeerID {
	space := p.Spaces[p.Scopes[scope].Space]
	if scope == space.Public {
		scope = space.Root
	}
	devices := slices.Clone(p.People[space.Owner].Devices)
	for _, id := range p.Scopes[scope].Grants {
		if g := p.Grants[id]; g.Contains(t) {
			devices = append(devices, p.People[g.Person].Devices...)
		}
	}
	slices.Sort(devices)
	return slices.Compact(devices)
}

// Interrupted reports whether, between the start of a write and a later time, the workload
// stops its author's device or ends its author's right to write there.
func (p *Plan) Interrupted(id WriteID, until time.Duration) bool {
	w, scope := p.Writes[id], p.Scopes[p.ScopeOf(id)]
	person := p.Peers[w.Author].Person
	lasts := func(s Span) bool { return s.Contains(w.At) && s.Contains(until) }
	entitled := person == p.Spaces[scope.Space].Owner || slices.ContainsFunc(scope.Grants, func(id GrantID) bool {
		g := p.Grants[id]
		return g.Person == person && g.Write && lasts(g.Span)
	})
	return !entitled || !slices.ContainsFunc(p.Running(w.Author), lasts)
}

// Premature reports whether a write is to a document that another device made so lately that its author need not have it.
func (p *Plan) Premature(id WriteID) bool {
	w := p.Writes[id]
	first := p.Writes[p.Docs[w.Doc].Writes[0]]
	run, _ := Find(p.Running(w.Author), w.At)
	return first.Timed() && first.Author != w.Author && w.At < p.Settled(max(first.At, run.From))
}

// Isolated reports whether a fault leaves the author of a write with no other
// permitted peer in reach, so that nothing could save it.
func (p *Plan) Isolated(id WriteID) bool {
	w, scope := p.Writes[id], p.ScopeOf(id)
	inFault := slices.ContainsFunc(p.Partitions, func(part Partition) bool { return part.Contains(w.At) }) ||
		slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Contains(w.At) })
	if !inFault {
		return false
	}
	inReach := func(peer PeerID) bool {
		_, running := Find(p.Running(peer), w.At)
		return running && peer != w.Author && !slices.ContainsFunc(p.Partitions, func(part Partition) bool {
			return part.Contains(w.At) && part.CutOff[peer] != part.CutOff[w.Author]
		})
	}
	return !slices.ContainsFunc(p.Hosts(p.Scopes[scope].Space), inReach) && !slices.ContainsFunc(p.Readers(scope, w.At), inReach)
}
