package owners

import (
	"context"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// A source's space must show no colleague's key, and has no other reader to hand its keys on. So its
// trustees are not in its records. They hold shares of a standby owner, which is, and to which every key is sealed.

// Estate is a source's space that trustees have passed to this person.
type Estate struct {
	Link links.Link
	// Key and Device are the standby owner's.
	Key    *identity.Recovery
	Device *identity.Device
}

// dealShares gives a source's space a new standby owner, in place of any earlier one, and shares it among the trustees.
func (s *Service) dealShares(ctx context.Context, space authority.SpaceID, req schema.OwnersRequest) (schema.OwnerChange, error) {
	if len(req.Add)+len(req.Remove) > 0 || req.Trustees == nil {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeForbidden, "a source's space has one owner, since a colleague's key would be seen by its hosts and the source").
			WithHint("name trustees with `harborline owner trustees`; they can pass the space to a colleague, who gets an alias of their own")
	}
	trustees, err := input.ResolveAll(req.Trustees.People, s.trusteeOfSource)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	quorum, err := input.Quorum(trustees, req.Trustees.Need)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	charter := authority.Charter{Owners: []identity.PersonID{s.Device.Person()}}
	var cards []identity.Card
	var dealt []schema.TrusteeShare
	if len(trustees) > 0 {
		made, shares := newStandby(share{Link: s.Reach.HostsLink(space), Name: s.Catalog.ScopeNames(space)[space.Root()], Need: uint(quorum.Need)}, len(trustees))
		charter.Owners, cards = append(charter.Owners, made.key.Person()), []identity.Card{made.device.Card()}
		charter.Trustees = authority.Quorum{People: charter.Owners, Need: 1}
		for i, trustee := range trustees {
			text, err := shares[i].sealTo(trustee)
			if err != nil {
				return schema.OwnerChange{}, err
			}
			dealt = append(dealt, schema.TrusteeShare{Person: trustee.Person.String(), Text: text})
		}
	}
	out, err := s.changeSource(ctx, space, charter, cards, req)
	if len(trustees) > 0 && !apitypes.Failed(err) {
		if out.Trustees = (&schema.Quorum{People: apitypes.IDs(quorum.People), Need: quorum.Need}); !req.DryRun {
			out.Shares = dealt
		}
	}
	return out, err
}

func (s *Service) changeSource(ctx context.Context, space authority.SpaceID, charter authority.Charter, cards []identity.Card, req schema.OwnersRequest) (schema.OwnerChange, error) {
	if req.DryRun {
		p, err := s.propose(space, charter, cards)
		return schema.OwnerChange{Ownership: s.describe(p).Ownership, Name: s.Catalog.ScopeNames(space)[space.Root()]}, err
	}
	key, err := s.key(req.Recovery)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	return s.Decree(ctx, space, charter, cards, key, req.Waiting)
}

// trusteeOfSource asks no other peer, so that the alias is not seen to know a colleague.
func (s *Service) trusteeOfSource(who string) (identity.Card, error) {
	card, err := s.Contacts.Resolve(who)
	switch {
	case err != nil:
		return card, err
	case card.Person == s.Device.Person():
		return card, schema.Errorf(schema.CodeInvalid, "the trustees of a source's space are for when you are gone").WithHint("name others")
	case len(card.Live()) == 0:
		return card, dial.ErrNoDevices(card)
	}
	return card, s.Reach.CheckMayReadSource(card)
}

// Decree changes a source's space by the approval of one key.
func (s *Service) Decree(ctx context.Context, space authority.SpaceID, charter authority.Charter, cards []identity.Card, key *identity.Recovery, w schema.Waiting) (schema.OwnerChange, error) {
	p, err := s.propose(space, charter, cards)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	p.approve(key)
	out, err := s.enact(ctx, p, false, w)
	out.Removed, out.Approved = nil, nil // these are aliases, which mean nothing to the user
	return out, err
}

// passShare seals a trustee's share to the heir.
func (s *Service) passShare(req schema.ApprovalRequest) (schema.OwnerChange, error) {
	if req.Heir == "" {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeInvalid, "that is a share of a source's space, and no heir was named").
			WithHint("say who is to take the space over, with --heir WHO")
	}
	heir, err := s.Contacts.Resolve(req.Heir)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	if len(heir.Live()) == 0 {
		return schema.OwnerChange{}, dial.ErrNoDevices(heir)
	}
	if err := s.Reach.CheckMayReadSource(heir); err != nil {
		return schema.OwnerChange{}, err
	}
	key, err := s.key(req.Recovery)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	shares, err := openShares(key, []string{req.Text})
	if err != nil {
		return schema.OwnerChange{}, err
	}
	if len(shares) > 1 {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeInvalid, "that has several shares").WithHint("pass on one at a time")
	}
	own, space := shares[0], shares[0].Link.Space
	out := schema.OwnerChange{Name: input.NameOrNothing(own.Name), Ownership: schema.Ownership{
		Space: space.String(), Owners: []string{heir.Person.String()}, ForSource: true, Names: s.Names.In(space),
	}}
	if _, known := s.Contacts.Table.Lookup(heir.Person); !known && heir.Person != s.Device.Person() {
		out.Unknown = out.Owners
	}
	if !req.DryRun {
		out.Text, err = own.sealTo(heir)
	}
	return out, err
}

func (s *Service) applyShares(ctx context.Context, req schema.ApplyRequest) (schema.OwnerChange, error) {
	key, err := s.key(req.Recovery)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	shares, err := openShares(key, req.Texts)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	owner, err := combine(shares)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	return s.Inherit(ctx, Estate{shares[0].Link, owner.key, owner.device}, req.Waiting)
}
