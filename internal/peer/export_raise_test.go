package peer

import (
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
)

// Raise starts a rule set without asking who can read it.
func (p *Peer) Raise(space authority.SpaceID, rules uint64) error {
	return p.ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return records.One(g.Raise(p.device, rules)) })
}
