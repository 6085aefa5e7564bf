package peer

import (
	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
)

// RecordsAsOf says, without waiting, how current the records of a scope's space are. With no scope it speaks for every space.
func (p *Peer) RecordsAsOf(scope string) client.Freshness {
	return p.oldest(scope, func(q *Peer, space authority.SpaceID) freshness.Report { return q.node.Freshness(space, recordsOnly) })
}

// DocumentsAsOf is RecordsAsOf for all that this device holds of the space.
func (p *Peer) DocumentsAsOf(scope string) client.Freshness {
	return p.oldest(scope, func(q *Peer, space authority.SpaceID) freshness.Report {
		status, _ := q.node.SpaceStatus(space)
		return status.Freshness
	})
}

func (p *Peer) oldest(scope string, report func(*Peer, authority.SpaceID) freshness.Report) client.Freshness {
	oldest := client.Freshness{Current: true}
	consider := func(q *Peer, space authority.SpaceID) {
		if f := q.describeFreshness(space, report(q, space)); !f.Current && (oldest.Current || f.AsOf.Before(oldest.AsOf)) {
			oldest = f
		}
	}
	if scope != "" {
		if in, _, err := p.lookUpScope(scope); err == nil {
			consider(p, in.Space)
		}
		return oldest
	}
	for _, q := range p.Identities() {
		for _, space := range q.node.Spaces() {
			if q.membership(space) == authority.Member {
				consider(q, space)
			}
		}
	}
	return oldest
}
