package peer

import (
	"context"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// LateCuts lists the cuts that were signed by someone who has been cut, and that still cost someone access.
func (p *Peer) LateCuts(space string) ([]client.LateCut, error) {
	id, err := p.resolveSpace(space)
	if err != nil {
		return nil, err
	}
	late, err := inGraph(p, id, func(g *authority.Graph) ([]authority.LateCut, error) { return p.shownLateCuts(g), nil })
	out, names := make([]client.LateCut, len(late)), p.namesIn(id)
	for i, cut := range late {
		out[i] = client.LateCut{Record: cut.Cut.ID.String(), By: cut.Cut.By.String(), Grants: describeGrants(cut.Lost), Names: names}
	}
	return out, err
}

// shownLateCuts returns the late cuts, each with what it took outside closed groups.
func (p *Peer) shownLateCuts(g *authority.Graph) (shown []authority.LateCut) {
	view := p.viewOf(g)
	for _, late := range g.LateCuts() {
		if late.Lost = view.Grants(g, late.Lost, g.Space().Root()); len(late.Lost) > 0 {
			shown = append(shown, late)
		}
	}
	return shown
}

// Reissue grants again, on this person's authority, what late cuts took.
func (p *Peer) Reissue(ctx context.Context, req client.ReissueRequest) (client.Reissued, error) {
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return client.Reissued{}, err
	}
	out := client.Reissued{Grants: []client.Grant{}, Names: p.namesIn(space)}
	notify := map[identity.PersonID]bool{}
	err = p.changeDurably(ctx, space, func(g *authority.Graph) ([]*authority.Record, error) {
		var lost []authority.RecordID
		for _, late := range p.shownLateCuts(g) {
			if strings.HasPrefix(late.Cut.ID.String(), req.Cut) {
				for _, grant := range late.Lost {
					lost = append(lost, grant.ID)
				}
			}
		}
		if len(lost) == 0 && req.Cut != "" {
			return nil, client.Errorf(client.CodeNotFound, "%q is not a late cut that still costs anyone access", clip(req.Cut))
		}
		records, skipped, err := g.Reissue(p.device, lost)
		out.Skipped = hexes(skipped)
		for _, record := range records {
			if record.Kind() == authority.KindGrant {
				notify[record.Audience().Person] = !req.DryRun && record.Level() > authority.Hold
				out.Grants = append(out.Grants, describeGrants(p.viewOf(g).Grants(g, []authority.Grant{{
					ID: record.ID(), By: p.device.Person(), To: record.Audience(), Scope: record.Scope(),
					Level: record.Level(), CanShare: record.CanShare(), Via: record.Via(),
				}}, space.Root()))...)
			}
		}
		if req.DryRun {
			records = nil
		}
		return records, err
	})
	for person, wanted := range notify {
		card := p.knownCard(person)
		card, _ = inGraph(p, space, func(g *authority.Graph) (identity.Card, error) { return withEnrolled(g, card), nil })
		if err == nil && wanted && len(card.Live()) > 0 {
			err = p.notifyGrant(card, space)
		}
	}
	return out, err
}
