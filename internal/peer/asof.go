package peer

import (
	"harborline/internal/app/arrival"
	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// RecordsAsOf says, without waiting, how current the records of a scope's space are. With no scope it speaks for every space.
func (p *Peer) RecordsAsOf(scope string) schema.Freshness {
	return p.oldest(scope, func(q *Peer, space authority.SpaceID) freshness.Report {
		return q.node.Freshness(space, arrival.RecordsOnly)
	})
}

// DocumentsAsOf is RecordsAsOf for all that this device holds of the space.
func (p *Peer) DocumentsAsOf(scope string) schema.Freshness {
	return p.oldest(scope, func(q *Peer, space authority.SpaceID) freshness.Report {
		return q.node.SpaceFreshness(space)
	})
}

// ScopeAsOf is RecordsAsOf for the documents of one scope.
func (p *Peer) ScopeAsOf(scope string) schema.Freshness {
	in, _, err := p.Names.LookUpScope(scope)
	if err != nil { // The question says why.
		return schema.Freshness{Current: true}
	}
	return p.Arrival.DescribeFreshness(in.Space, p.node.Freshness(in.Space, in.ID))
}

func (p *Peer) oldest(scope string, report func(*Peer, authority.SpaceID) freshness.Report) schema.Freshness {
	oldest := schema.Freshness{Current: true}
	consider := func(q *Peer, space authority.SpaceID) {
		if f := q.Arrival.DescribeFreshness(space, report(q, space)); !f.Current && (oldest.Current || f.AsOf.Before(oldest.AsOf)) {
			oldest = f
		}
	}
	if scope != "" {
		if in, _, err := p.Names.LookUpScope(scope); err == nil {
			consider(p, in.Space)
		}
		return oldest
	}
	for _, q := range p.Identities() {
		for _, space := range q.node.Spaces() {
			if q.catalog.Membership(space) == authority.Member {
				consider(q, space)
			}
		}
	}
	return oldest
}
