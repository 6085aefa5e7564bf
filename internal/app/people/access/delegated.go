package access

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// Pass is a grant whose terms another job has worked out.
type Pass struct {
	Space authority.SpaceID
	Terms authority.Terms
	Card  identity.Card
	// Replaces also takes away what the person has on the scope beyond the terms.
	Replaces bool
	// Check, if set, has the last word, on the very records that the grant is made on. It runs under the node's lock.
	Check func(*authority.Graph) error
}

// Give issues the grant, shares the keys, and notifies the person. It does not wait for what it takes away to be confirmed.
func (s *Service) Give(ctx context.Context, p Pass) error {
	if err := s.Reach.CheckMayEnter(p.Space, p.Card.Person); err != nil {
		return err
	}
	p.Terms.To = authority.Audience{Person: p.Card.Person}
	o := &granting{scope: vault.Scope{Space: p.Space, ID: p.Terms.Scope}, terms: p.Terms, replaces: p.Replaces, check: p.Check}
	return s.grantToPerson(ctx, o, p.Card, p.Card.Person == s.Device.Person())
}

// LiftsIn returns the number by which a new grant to a person stands in spite of their suspensions.
// It refuses someone who is suspended now, or whose suspension the space has and this device has not seen lifted,
// unless the space follows no list and the grant is not to be passed on.
func (s *Service) LiftsIn(ctx context.Context, space authority.SpaceID, person identity.PersonID, passedOn bool) (uint64, error) {
	var here uint64
	var follows bool
	if err := s.Node.Graph(space, func(g *authority.Graph) { here, follows = g.Suspensions(person), g.Following() != [32]byte{} }); err != nil {
		return 0, err
	}
	listed, err := s.Lifts(ctx, person)
	if err == nil && listed < here {
		err = schema.Errorf(schema.CodeForbidden, "the keepers have suspended them, and this device has not seen them listed again").
			WithHint("once a keeper has run `harborline members add --again`, do this on a device that has the list of members")
	}
	if err != nil && !follows && !passedOn {
		return here, nil
	}
	return listed, err
}

// Restore grants again, on this person's own authority, what some grants gave that are in the space's fallout. It returns how many it made.
func (s *Service) Restore(ctx context.Context, space authority.SpaceID, lost []authority.RecordID) (int, error) {
	build := func(g *authority.Graph) ([]*authority.Record, error) {
		still := map[authority.RecordID]bool{}
		for _, f := range g.Fallout() {
			for _, grant := range f.Lost {
				still[grant.ID] = true
			}
		}
		if slices.ContainsFunc(lost, func(id authority.RecordID) bool { return !still[id] }) {
			return nil, schema.Errorf(schema.CodeConflict, "nothing was granted: access has changed since you were asked").WithHint("look at the question again")
		}
		records, _, err := g.Reissue(s.Device, lost)
		return records, err
	}
	if err := s.AwaitCaughtUp(space); err != nil {
		return 0, err
	}
	made, err := catalog.InGraph(s.Node, space, build)
	for _, r := range made {
		err = cmp.Or(err, s.closePast(ctx, space, authority.Terms{To: r.Audience(), Scope: r.Scope(), Level: r.Level(), CanShare: r.CanShare(), NoHistory: r.NoHistory()}))
	}
	if err == nil {
		err = s.Ledger.ChangeDurably(ctx, space, build)
	}
	if apitypes.Failed(err) {
		return 0, err
	}
	for _, r := range made {
		card, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (identity.Card, error) {
			return dial.WithEnrolled(g, identity.Card{Person: r.Person()}), nil
		})
		if len(card.Live()) > 0 {
			err = cmp.Or(err, apitypes.DoneHere(s.Joining.NotifyGrant(card, space)))
		}
	}
	return len(made), err
}
