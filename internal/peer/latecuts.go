package peer

import (
	"context"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// LateCuts lists what was signed by someone who has been cut and waits for review: the
// cuts that are held back, and those that got in and still cost someone access.
func (p *Peer) LateCuts(space string) ([]client.LateCut, error) {
	id, err := p.resolveSpace(space)
	if err != nil {
		return nil, err
	}
	return p.lateCutsIn(id)
}

func (p *Peer) lateCutsIn(space authority.SpaceID) ([]client.LateCut, error) {
	out, err := p.heldCuts(space)
	if err != nil {
		return nil, err
	}
	late, err := inGraph(p, space, func(g *authority.Graph) ([]authority.LateCut, error) { return p.shownLateCuts(g), nil })
	for _, cut := range late {
		out = append(out, client.LateCut{Record: cut.Cut.ID.String(), By: cut.Cut.By.String(), Grants: describeGrants(cut.Lost)})
	}
	names := p.namesIn(space)
	for i := range out {
		out[i].Names = names
	}
	return out, err
}

// ReviewLateCut accepts a late cut or turns it down.
func (p *Peer) ReviewLateCut(ctx context.Context, req client.LateCutReview) (client.ReviewedCut, error) {
	if err := checkWaiting(req.Waiting); err != nil {
		return client.ReviewedCut{}, err
	}
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return client.ReviewedCut{}, err
	}
	if level, _ := p.levelIn(rootOf(space)); level != authority.Admin {
		return client.ReviewedCut{}, client.Errorf(client.CodeForbidden, "only an admin of the space reviews late cuts").WithHint("`harborline who SPACE` lists them")
	}
	cut, id, err := p.resolveLateCut(space, req.Record)
	if err != nil {
		return client.ReviewedCut{}, err
	}
	out := client.ReviewedCut{LateCut: cut, Skipped: []string{}}
	switch {
	case req.Accept:
		return p.acceptLateCut(ctx, space, id, out, req.Waiting)
	case cut.Held:
		if err := p.node.Review(space, id, false); err != nil {
			return client.ReviewedCut{}, err
		}
		return out, doneHere(p.node.Sync(ctx))
	default:
		reissued, err := p.Reissue(ctx, client.ReissueRequest{Space: space.String(), Cut: cut.Record})
		out.Skipped = append(out.Skipped, reissued.Skipped...)
		return out, err
	}
}

func (p *Peer) resolveLateCut(space authority.SpaceID, text string) (client.LateCut, authority.RecordID, error) {
	cuts, err := p.lateCutsIn(space)
	if err != nil {
		return client.LateCut{}, authority.RecordID{}, err
	}
	prefix := strings.ToLower(strings.TrimSpace(text))
	cuts = slices.DeleteFunc(cuts, func(cut client.LateCut) bool {
		return len(prefix) < minIDPrefix || !strings.HasPrefix(cut.Record, prefix)
	})
	if len(cuts) != 1 {
		return client.LateCut{}, authority.RecordID{}, client.Errorf(client.CodeNotFound, "%q is not one late cut that waits for review", clip(text)).
			WithHint("`harborline late list SPACE` has their IDs")
	}
	id, err := authority.ParseRecordID(cuts[0].Record)
	return cuts[0], id, err
}

// acceptLateCut signs this admin's agreement, and waits until that is confirmed.
func (p *Peer) acceptLateCut(ctx context.Context, space authority.SpaceID, id authority.RecordID, out client.ReviewedCut, w client.Waiting) (client.ReviewedCut, error) {
	var agreement []*authority.Record
	var err error
	if out.Held {
		agreement, err = p.admitHeld(space, id)
	} else {
		err = p.change(space, func(g *authority.Graph) (_ []*authority.Record, err error) {
			var skipped []authority.RecordID
			if agreement, skipped, err = g.AgreeToLateCuts(p.device, id); err == nil && len(agreement) == 0 {
				err = client.Errorf(client.CodeForbidden, "only an owner can agree to this cut").WithHint("`harborline who SPACE` lists the owners")
			}
			out.Skipped = hexes(skipped)
			return agreement, err
		})
	}
	if err != nil {
		return out, err
	}
	confirmation, err := p.confirmRecords(ctx, rootOf(space), w, agreement...)
	out.Confirmation = &confirmation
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
			err = doneHere(p.notifyGrant(card, space))
		}
	}
	return out, err
}
