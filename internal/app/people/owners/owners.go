// Package owners changes who owns a space. One device proposes a change, those who decide approve
// it with their recovery secrets, and the first device applies it. Between the steps the change is
// a text that people pass on, so an approver need not be in the space.
package owners

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service changes owners and trustees.
type Service struct {
	Device *identity.Device
	Node   *replicate.Node
	Vault  *vault.Vault

	Life     *lifetime.Lifetime
	Self     *self.Self
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Reach    *dial.Service
	Arrival  *awaitsync.Waiter
	Joining  *joining.Service
	Names    *naming.Resolver
	Ledger   *records.Ledger

	// OwnKey reads the person's recovery secret, and returns the key of the identity that this peer acts for.
	OwnKey func(secret string) (*identity.Recovery, error)
	// IsAliasSpace reports whether a space belongs to one of this identity's aliases.
	IsAliasSpace func(space authority.SpaceID) bool
	// CheckNotSuspended refuses someone who is suspended from a space.
	CheckNotSuspended func(context.Context, authority.SpaceID, identity.PersonID) error
	// Inherit takes a source's space over, under a new alias.
	Inherit func(context.Context, Estate, schema.Waiting) (schema.OwnerChange, error)
}

// Show says who owns a space.
func (s *Service) Show(text string) (schema.Ownership, error) {
	space, err := s.Names.Space(text)
	if err != nil {
		return schema.Ownership{}, err
	}
	out, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (schema.Ownership, error) {
		charters := g.Charters()
		if len(charters) > 1 {
			return schema.Ownership{Space: space.String(), Owners: apitypes.IDs(g.Owners()), Contested: true}, nil
		}
		return s.describeCharter(space, charters[0]), nil
	})
	out.Names = s.Names.In(space)
	return out, err
}

// Propose begins a change, and applies it if this person's approval is all that it takes.
func (s *Service) Propose(ctx context.Context, req schema.OwnersRequest) (schema.OwnerChange, error) {
	space, err := s.Names.Space(req.Space)
	if err = cmp.Or(input.CheckWaiting(req.Waiting), err); err != nil {
		return schema.OwnerChange{}, err
	}
	if err := s.checkCurrent(space, req.Offline); err != nil {
		return schema.OwnerChange{}, err
	}
	if s.Self.IsAlias {
		return s.dealShares(ctx, space, req)
	}
	charter, cards, err := s.amend(ctx, space, req)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	var key *identity.Recovery
	if !req.DryRun && (req.Recovery != "" || s.isIndispensable(space)) {
		if key, err = s.key(req.Recovery); err != nil {
			return schema.OwnerChange{}, err
		}
	}
	for _, card := range cards {
		if !req.DryRun {
			err = cmp.Or(err, s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(card) }))
		}
	}
	if err != nil {
		return schema.OwnerChange{}, err
	}
	p, err := s.propose(space, charter, cards)
	if err != nil {
		return schema.OwnerChange{}, err
	} else if err := s.checkNewOwners(ctx, p); err != nil || req.DryRun {
		return s.describe(p), err
	}
	if key != nil && s.decides(space, key.Person()) {
		p.approve(key)
	}
	out := s.describe(p)
	if len(out.Awaits) == 0 {
		return s.handOverAndEnact(ctx, p, req.Offline, req.Waiting)
	}
	out.Text = p.String()
	return out, s.Node.Sync(ctx) // what it cites must outlast a restart
}

func (s *Service) propose(space authority.SpaceID, charter authority.Charter, cards []identity.Card) (proposal, error) {
	record, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (*authority.Record, error) {
		if g.Membership(s.Device.ID()) != authority.Member {
			return nil, schema.Errorf(schema.CodeForbidden, "only a member of a space can propose a change of its owners")
		}
		return g.Propose(s.Device, charter)
	})
	return proposal{record: record, cards: cards}, err
}

// checkCurrent refuses to act on records that may lack another change of owners, which this one would contest.
func (s *Service) checkCurrent(space authority.SpaceID, offline bool) error {
	hosted, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) > 0, nil })
	if err != nil || !hosted || offline {
		return err
	}
	fresh, err := s.Arrival.AwaitRecords(catalog.RootOf(space), time.Now())
	if err == nil && !fresh.Current {
		return schema.Errorf(schema.CodeUnavailable, "nothing was changed: the space's hosts have not said that this device is up to date").
			WithHint("try again when `harborline status` shows it in sync; if the hosts are gone for good, and nobody else is changing the owners, pass --offline")
	}
	return err
}

// key returns this person's recovery key.
func (s *Service) key(secret string) (*identity.Recovery, error) {
	key, err := s.OwnKey(secret)
	if secret == "" && schema.CodeOf(err) == schema.CodeForbidden {
		return nil, schema.Errorf(schema.CodeForbidden, "nothing was changed: this takes your recovery file or secret, or a stolen device could do it").
			WithHint("pass --recovery-file FILE, or - to type the secret")
	}
	return key, err
}

// deciders returns the quorums that must all approve the next change. There are none if this device is not in the space.
func (s *Service) deciders(space authority.SpaceID) (quorums []authority.Quorum) {
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		for _, charter := range g.Charters() {
			quorums = append(quorums, charter.Deciders())
		}
	})
	return quorums
}

func (s *Service) decides(space authority.SpaceID, person identity.PersonID) bool {
	return slices.ContainsFunc(s.deciders(space), func(q authority.Quorum) bool { return slices.Contains(q.People, person) })
}

func (s *Service) isIndispensable(space authority.SpaceID) bool {
	return slices.ContainsFunc(s.deciders(space), func(q authority.Quorum) bool {
		return q.Need == len(q.People) && slices.Contains(q.People, s.Device.Person())
	})
}

// Approve adds this person's approval to a proposal, or passes their share on.
func (s *Service) Approve(req schema.ApprovalRequest) (schema.OwnerChange, error) {
	if isShare(req.Text) {
		return s.passShare(req)
	}
	p, err := parseProposals([]string{req.Text})
	if err != nil {
		return schema.OwnerChange{}, err
	}
	if req.Heir != "" {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeInvalid, "a proposal names its own owners").WithHint("leave out --heir, which goes with a share of a source's space")
	}
	if err := s.checkMayApprove(p.record); err != nil || req.DryRun {
		return s.describe(p), err
	}
	key, err := s.key(req.Recovery)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	p.approve(key)
	out := s.describe(p)
	if len(out.Awaits) == 0 {
		if err := s.handOver(s.Life.Ctx, p, p.record.Approve(key).Signature, false, 0); err != nil {
			return schema.OwnerChange{}, err
		}
	}
	out.Text = p.String()
	return out, nil
}

func (s *Service) checkMayApprove(proposal *authority.Record) error {
	space := proposal.Space()
	if s.IsAliasSpace(space) {
		return schema.Errorf(schema.CodeForbidden, "that is for the space of one of your sources, and an approval would show them your everyday key")
	}
	if s.Catalog.Membership(space) != authority.Member {
		return nil
	}
	if _, err := s.Arrival.AwaitRecords(catalog.RootOf(space), time.Now()); err != nil {
		return err
	}
	if err := s.checkOpen(proposal); err != nil {
		return err
	}
	if !s.decides(space, s.Device.Person()) {
		return schema.Errorf(schema.CodeForbidden, "your approval would not count").WithHint("`harborline owner list SPACE` says who decides")
	}
	return nil
}

// checkOpen refuses a proposal that does not follow the latest change that this device knows of.
func (s *Service) checkOpen(proposal *authority.Record) error {
	_, err := catalog.InGraph(s.Node, proposal.Space(), func(g *authority.Graph) (_ struct{}, err error) {
		if g.IsRival(proposal) {
			err = schema.Errorf(schema.CodeConflict, "nothing was changed: the owners or trustees have changed since that was proposed").WithHint("`harborline owner list SPACE` shows them; propose it again")
		}
		return struct{}{}, err
	})
	return err
}

// Apply puts a proposal into force once enough have approved it, or takes over the source's space that some shares are of.
func (s *Service) Apply(ctx context.Context, req schema.ApplyRequest) (schema.OwnerChange, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.OwnerChange{}, err
	}
	if slices.ContainsFunc(req.Texts, isShare) {
		return s.applyShares(ctx, req)
	}
	p, err := parseProposals(req.Texts)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	if p.record.Signer() != s.Device.ID() {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeForbidden, "only the device that proposed a change can apply it").WithHint("send the approvals to whoever proposed it")
	}
	if err := cmp.Or(s.checkCurrent(p.record.Space(), req.Offline), s.checkOpen(p.record)); err != nil {
		return schema.OwnerChange{}, err
	}
	if out := s.describe(p); len(out.Awaits) > 0 {
		return schema.OwnerChange{}, errAwaits(out)
	}
	if err := s.checkNewOwners(ctx, p); err != nil {
		return schema.OwnerChange{}, err
	}
	for i, card := range p.cards {
		if !s.Self.IsAlias { // A device may have been retired since, and another linked.
			p.cards[i], _ = s.Reach.RefreshCard(ctx, card)
		}
		if err := s.Ledger.Change(p.record.Space(), func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(p.cards[i]) }); err != nil {
			return schema.OwnerChange{}, err
		}
	}
	return s.handOverAndEnact(ctx, p, req.Offline, req.Waiting)
}

// sign returns the records that put a proposal into force. It refuses one that would undo a choice or a removal which it has not seen.
// With offline it may, or an owner could keep their seat by making another after each proposal.
func (s *Service) sign(g *authority.Graph, p proposal, offline bool) ([]*authority.Record, error) {
	all, err := g.Enact(s.Device, p.record, p.approvals, p.cards)
	if err != nil || offline {
		return all, err
	}
	var since string
	switch undone, err := g.UndoneBy(all); {
	case err != nil:
		return nil, err
	case len(undone.Removed) > 0:
		since = fmt.Sprintf("%.12s, who is to be an owner, has been removed, suspended or given less", undone.Removed[0])
	case undone.Hosts:
		since = "an owner who is to leave has chosen other hosts"
	case undone.Policy:
		since = "an owner who is to leave has changed how hosts are replaced"
	case undone.Following:
		since = "an owner who is to leave has changed whether the space follows the list of members"
	default:
		return all, nil
	}
	return nil, schema.Errorf(schema.CodeConflict, "nothing was changed: %s since that was proposed, and this would undo that", since).
		WithHint("propose it again, as things are now; if an owner who is to leave does that to hold the change up, pass --offline")
}

// checkNewOwners refuses a change that would let in someone whom the keepers have suspended. The space need never have known them.
func (s *Service) checkNewOwners(ctx context.Context, p proposal) error {
	space := p.record.Space()
	added, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]identity.PersonID, error) {
		return slices.DeleteFunc(slices.Clone(p.record.Owners()), func(person identity.PersonID) bool { return slices.Contains(g.Owners(), person) }), nil
	})
	for _, person := range added {
		if err == nil {
			err = s.CheckNotSuspended(ctx, space, person)
		}
	}
	return err
}

// enact adds the succession, unless it is held already, and waits until it is confirmed.
func (s *Service) enact(ctx context.Context, p proposal, offline bool, w schema.Waiting) (schema.OwnerChange, error) {
	space, out := p.record.Space(), s.describe(p) // while this device can still read the names
	var succession *authority.Record
	unfinished := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if succession = g.Enacted(p.record); succession != nil {
			return nil, nil
		}
		all, err := s.sign(g, p, offline)
		if err != nil {
			return nil, err
		}
		succession = all[0]
		carried, err := g.CarryOver(s.Device, all)
		return append(all, carried...), err
	})
	if apitypes.Failed(unfinished) {
		return schema.OwnerChange{}, unfinished
	}
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		out.Ended = apitypes.Grants(s.Catalog.ViewOf(g).Grants(g, g.EndedBy(succession.ID()), space.Root()))
	})
	for _, card := range p.cards {
		if !s.Self.IsAlias && card.Person != s.Device.Person() {
			s.Life.LogFailure("telling a new owner", s.Joining.NotifyGrant(card, space))
		}
	}
	confirmation, unconfirmed := s.Ledger.ConfirmRecords(ctx, catalog.RootOf(space), w, succession)
	out.Record, out.Confirmation = succession.ID().String(), &confirmation
	return out, cmp.Or(unfinished, unconfirmed)
}
