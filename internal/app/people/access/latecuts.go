package access

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// LateCuts lists what was signed by someone who has been cut and waits for review: the
// cuts that are void, and those that may have come in time and still cost someone access.
func (s *Service) LateCuts(space string) ([]schema.LateCut, error) {
	id, err := s.Names.Space(space)
	if err != nil {
		return nil, err
	}
	return s.lateCutsIn(id)
}

func (s *Service) lateCutsIn(space authority.SpaceID) ([]schema.LateCut, error) {
	out, err := s.voidCuts(space)
	if err != nil {
		return nil, err
	}
	late, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.LateCut, error) { return s.ShownLateCuts(g), nil })
	for _, cut := range late {
		out = append(out, schema.LateCut{Record: cut.Cut.ID.String(), By: cut.Cut.By.String(), Grants: apitypes.Grants(cut.Lost)})
	}
	names := s.Names.In(space)
	for i := range out {
		out[i].Names = names
	}
	return out, err
}

// voidCuts describes, to an admin, the void records that wait for review.
func (s *Service) voidCuts(space authority.SpaceID) ([]schema.LateCut, error) {
	records := s.Node.Cuts.ToReview(space)
	if level, _ := s.Catalog.LevelIn(catalog.RootOf(space)); level != authority.Admin {
		records = nil
	}
	return catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]schema.LateCut, error) {
		cuts := []schema.LateCut{}
		for _, record := range records {
			by, _ := g.PersonOf(record.Signer())
			cuts = append(cuts, schema.LateCut{Record: record.ID().String(), Held: true, By: by.String(),
				Grants: apitypes.Grants(g.WouldEnd(record.ID())), Also: otherEffects(record)})
		}
		return cuts, nil
	})
}

// otherEffects says what a record does besides ending grants.
func otherEffects(record *authority.Record) []string {
	switch record.Kind() {
	case authority.KindRevoke, authority.KindRemove:
		return nil
	case authority.KindRetire:
		return []string{fmt.Sprintf("retire the device %.12s", record.Chain().Device())}
	case authority.KindGrant:
		return []string{fmt.Sprintf("grant %s access", record.Level())}
	case authority.KindSuccession:
		return []string{"contest the change of owners"}
	default:
		return []string{"change the space's settings"}
	}
}

// ReviewLateCut accepts a late cut or turns it down.
func (s *Service) ReviewLateCut(ctx context.Context, req schema.LateCutReview) (schema.ReviewedCut, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.ReviewedCut{}, err
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return schema.ReviewedCut{}, err
	}
	s.awaitRecords(space, req.Waiting)
	if level, _ := s.Catalog.LevelIn(catalog.RootOf(space)); level != authority.Admin {
		return schema.ReviewedCut{}, schema.Errorf(schema.CodeForbidden, "only an admin of the space reviews late revocations").WithHint("`harborline who SPACE` lists them")
	}
	cut, id, err := s.resolveLateCut(space, req.Record)
	if err != nil {
		return schema.ReviewedCut{}, err
	}
	out := schema.ReviewedCut{LateCut: cut, Skipped: []string{}}
	switch {
	case req.Accept && len(cut.Also) > 0:
		return schema.ReviewedCut{}, schema.Errorf(schema.CodeInvalid, "only a removal can be accepted, and this would %s", cut.Also[0]).
			WithHint("if you want the same change, make it yourself; then reject this one")
	case req.Accept:
		return s.acceptLateCut(ctx, space, id, out, req.Waiting)
	case cut.Held:
		if err := s.Node.Cuts.Decline(space, id); err != nil {
			return schema.ReviewedCut{}, err
		}
		return out, apitypes.DoneHere(s.Node.Sync(ctx))
	default:
		reissued, err := s.Reissue(ctx, schema.ReissueRequest{Space: space.String(), Cut: cut.Record})
		out.Skipped = append(out.Skipped, reissued.Skipped...)
		return out, err
	}
}

func (s *Service) resolveLateCut(space authority.SpaceID, text string) (schema.LateCut, authority.RecordID, error) {
	cuts, err := s.lateCutsIn(space)
	if err != nil {
		return schema.LateCut{}, authority.RecordID{}, err
	}
	prefix := strings.ToLower(strings.TrimSpace(text))
	cuts = slices.DeleteFunc(cuts, func(cut schema.LateCut) bool {
		return len(prefix) < input.MinIDPrefix || !strings.HasPrefix(cut.Record, prefix)
	})
	if len(cuts) != 1 {
		return schema.LateCut{}, authority.RecordID{}, schema.Errorf(schema.CodeNotFound, "%q is not one late revocation that waits for review", input.Clip(text)).
			WithHint("`harborline inbox late list SPACE` has their IDs")
	}
	id, err := authority.ParseRecordID(cuts[0].Record)
	return cuts[0], id, err
}

// acceptLateCut signs this admin's agreement, and waits until that is confirmed.
func (s *Service) acceptLateCut(ctx context.Context, space authority.SpaceID, id authority.RecordID, out schema.ReviewedCut, w schema.Waiting) (schema.ReviewedCut, error) {
	var agreement []*authority.Record
	err := s.Ledger.Change(space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		var skipped []authority.RecordID
		if agreement, skipped, err = g.AgreeToLateCuts(s.Device, id); err == nil && len(agreement) == 0 {
			err = schema.Errorf(schema.CodeForbidden, "only an owner can agree to this revocation").WithHint("`harborline who SPACE` lists the owners")
		}
		out.Skipped = apitypes.IDs(skipped)
		return agreement, err
	})
	if err != nil {
		return out, err
	}
	confirmation, err := s.Ledger.ConfirmRecords(ctx, catalog.RootOf(space), w, agreement...)
	out.Confirmation = &confirmation
	return out, err
}

// ShownLateCuts returns the late cuts, each with what it took outside closed groups.
func (s *Service) ShownLateCuts(g *authority.Graph) (shown []authority.LateCut) {
	view := s.Catalog.ViewOf(g)
	for _, late := range g.LateCuts() {
		if late.Lost = view.Grants(g, late.Lost, g.Space().Root()); len(late.Lost) > 0 {
			shown = append(shown, late)
		}
	}
	return shown
}

// lostBy returns the grants that were lost by the late cuts whose IDs begin with a prefix.
func (s *Service) lostBy(g *authority.Graph, prefix string) (lost []authority.RecordID) {
	for _, late := range s.ShownLateCuts(g) {
		if strings.HasPrefix(late.Cut.ID.String(), prefix) {
			for _, grant := range late.Lost {
				lost = append(lost, grant.ID)
			}
		}
	}
	return lost
}

// closePastOfLost is closePast for each grant that would be made in place of those.
func (s *Service) closePastOfLost(ctx context.Context, space authority.SpaceID, prefix string) error {
	planned, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]*authority.Record, error) {
		records, _, err := g.Reissue(s.Device, s.lostBy(g, prefix))
		return records, err
	})
	for _, r := range planned {
		if err == nil && r.Kind() == authority.KindGrant {
			err = s.closePast(ctx, space, authority.Terms{To: r.Audience(), Scope: r.Scope(), Level: r.Level(), CanShare: r.CanShare(), NoHistory: r.NoHistory()})
		}
	}
	return err
}

// Reissue grants again, on this person's authority, what late cuts took.
func (s *Service) Reissue(ctx context.Context, req schema.ReissueRequest) (schema.Reissued, error) {
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return schema.Reissued{}, err
	}
	s.awaitRecords(space, schema.Waiting{})
	out := schema.Reissued{Grants: []schema.Grant{}, Names: s.Names.In(space)}
	notify := map[identity.PersonID]bool{}
	if !req.DryRun {
		if err := s.closePastOfLost(ctx, space, req.Cut); err != nil {
			return schema.Reissued{}, err
		}
	}
	err = s.Ledger.ChangeDurably(ctx, space, func(g *authority.Graph) ([]*authority.Record, error) {
		lost := s.lostBy(g, req.Cut)
		if len(lost) == 0 && req.Cut != "" {
			return nil, schema.Errorf(schema.CodeNotFound, "%q is not a late revocation that still costs anyone access", input.Clip(req.Cut))
		}
		records, skipped, err := g.Reissue(s.Device, lost)
		out.Skipped = apitypes.IDs(skipped)
		for _, record := range records {
			if record.Kind() == authority.KindGrant {
				notify[record.Audience().Person] = !req.DryRun && record.Level() > authority.Hold
				out.Grants = append(out.Grants, apitypes.Grants(s.Catalog.ViewOf(g).Grants(g, []authority.Grant{{
					ID: record.ID(), By: s.Device.Person(), To: record.Audience(), Scope: record.Scope(),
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
		card := s.Contacts.KnownCard(person)
		card, _ = catalog.InGraph(s.Node, space, func(g *authority.Graph) (identity.Card, error) { return dial.WithEnrolled(g, card), nil })
		if err == nil && wanted && len(card.Live()) > 0 {
			err = apitypes.DoneHere(s.Joining.NotifyGrant(card, space))
		}
	}
	return out, err
}
