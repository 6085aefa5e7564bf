package peer

import (
	"context"
	"errors"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
)

// closePast comes before a grant. In each scope that the grant would open, and where the newcomer could otherwise
// read what is deleted or moved away, it draws a horizon and lists what may still be read from before it.
func (p *Peer) closePast(ctx context.Context, space authority.SpaceID, terms authority.Terms) error {
	opened, err := inGraph(p, space, func(g *authority.Graph) ([]authority.ScopeID, error) {
		if _, err := g.Grant(p.device, terms); err != nil {
			return nil, nil //nolint:nilerr // the grant itself will say why it cannot be made
		}
		return g.Opened(terms), nil
	})
	if err != nil {
		return err
	}
	asked := time.Now()
	for _, id := range opened {
		in := vault.Scope{Space: space, ID: id}
		// What is still on its way may be a deletion.
		if state := p.awaitReport(in, asked.Add(joinWait), settled).State; state == freshness.Fetching || state == freshness.FetchingRecords {
			return p.errBehind(space, state)
		}
		p.waitWhile(ctx, func() bool { return p.vault.AwaitsKey(in) })
		if err := p.drawHorizon(ctx, in, !terms.NoHistory); errors.Is(err, vault.ErrNewHorizon) {
			return client.Errorf(client.CodeUnavailable, "nothing was granted: %v", err).WithHint("try again in a moment")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// drawHorizon draws one if it is needed.
func (p *Peer) drawHorizon(ctx context.Context, in vault.Scope, history bool) error {
	unlock, err := p.lockDocument(ctx, documentKey{scope: in.ID}) // no document has that name
	if err != nil {
		return err
	}
	defer unlock()
	if !p.vault.NeedsHorizon(in, history) {
		return nil
	}
	var horizon *authority.Record
	if err := p.change(in.Space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		horizon, err = g.Horizon(p.device, in.ID)
		return one(horizon, err)
	}); err != nil {
		return err
	}
	return p.vault.TakeInventory(ctx, in, horizon.ID())
}
