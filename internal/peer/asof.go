package peer

import (
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// Unarrived dates an answer about a scope that was not here when the question came.
var Unarrived = schema.Freshness{Reason: "this peer did not have the space when it was asked"}

// RecordsAsOf says, without waiting, how current the records of a scope's space are. With no scope it speaks for every space.
func (p *Peer) RecordsAsOf(scope string) schema.Freshness {
	return p.oldest(scope, func(q *Peer, space authority.SpaceID) freshness.Report {
		return q.node.Freshness(space, awaitsync.RecordsOnly)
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
	if err != nil {
		return Unarrived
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
		in, _, err := p.Names.LookUpScope(scope)
		if err != nil {
			return Unarrived
		}
		consider(p, in.Space)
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
