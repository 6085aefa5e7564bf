package access

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// Grant issues a grant in place of the audience's earlier terms, shares the keys, and notifies the
// person. It returns once the grant is durable here, and whatever it took away is confirmed.
func (s *Service) Grant(ctx context.Context, req schema.GrantRequest) (schema.Granted, error) {
	return s.grant(ctx, req, &granting{replaces: true}, s.Reach.CheckMayEnter)
}

// Admit is Grant without taking anything away.
func (s *Service) Admit(ctx context.Context, req schema.GrantRequest) (schema.Granted, error) {
	return s.grant(ctx, req, &granting{}, s.Reach.CheckMayEnter)
}

func (s *Service) grant(ctx context.Context, req schema.GrantRequest, o *granting, mayEnter func(authority.SpaceID, identity.PersonID) error) (schema.Granted, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Granted{}, err
	}
	scope, err := s.Names.Scope(req.Scope)
	if err != nil {
		return schema.Granted{}, err
	}
	if o.replaces {
		s.awaitRecords(scope.Space, req.Waiting)
	}
	terms := authority.Terms{Scope: scope.ID, CanShare: req.CanShare, NoHistory: req.NoHistory}
	if terms.Level, err = input.ParseLevel(req.Level); err != nil {
		return schema.Granted{}, err
	}
	if terms.Until, err = input.EndDate(req.Until); err != nil {
		return schema.Granted{}, err
	}
	if req.Via != "" {
		if terms.Via, err = input.ParseID[authority.RecordID]("grant ID", req.Via); err != nil {
			return schema.Granted{}, err
		}
	}
	out := schema.Granted{Space: scope.Space.String(), Scope: scope.ID.String()}
	var card identity.Card
	switch {
	case (req.Who == "") == (req.Group == ""):
		err = schema.Errorf(schema.CodeInvalid, "a grant is to either a person or a group")
	case req.Group != "":
		terms.To.Scope, err = s.resolveAudience(ctx, scope, req.Group)
	default:
		if card, err = s.resolveGrantee(req); err == nil && (terms.Level > authority.Hold || card.Address == "") {
			err = mayEnter(scope.Space, card.Person)
		}
		if err == nil && terms.Level > authority.Hold {
			terms.Lifts, err = s.LiftsIn(ctx, scope.Space, card.Person, false)
		}
		terms.To.Person, out.Person = card.Person, card.Person.String()
	}
	if err != nil {
		return schema.Granted{}, err
	}
	if req.Lower { // which must not give more of the past, or of the future, than they had
		_ = s.Node.Graph(scope.Space, func(g *authority.Graph) {
			noHistory, until := g.Bounds(terms.To, scope.ID)
			terms.NoHistory, terms.Until = terms.NoHistory || noHistory, cmp.Or(terms.Until, until)
		})
	}
	o.scope, o.terms = scope, terms
	if req.Group == "" {
		err = s.grantToPerson(ctx, o, card, req.Quiet)
	} else if err = s.closePast(ctx, scope.Space, terms); err == nil {
		err = s.Ledger.ChangeDurably(ctx, scope.Space, func(g *authority.Graph) ([]*authority.Record, error) { return o.records(g, s.Device, nil) })
	}
	if apitypes.Failed(err) {
		return schema.Granted{}, err
	}
	s.Counters.Grants.Add(1)
	link := s.Reach.LinkTo(scope.Space)
	link.Grant = &o.grant
	out.Grant, out.Link = o.grant.String(), link.String()
	if req.Name != "" {
		_, unsaved := s.Contacts.SaveContact(req.Name, card, contacts.CheckNewContact)
		err = cmp.Or(err, apitypes.DoneHere(unsaved))
	}
	if cuts := s.awaitedBy(o); len(cuts) > 0 {
		confirmation, unconfirmed := s.Ledger.ConfirmRecords(ctx, scope, req.Waiting, cuts...)
		out.Confirmation, err = &confirmation, cmp.Or(unconfirmed, err)
	}
	out.Level, out.Why = s.standingAfter(o) // The wait may have brought other grants.
	_ = s.Node.Graph(scope.Space, func(g *authority.Graph) {
		made, _ := g.Describe(o.grant)
		out.Until = apitypes.Date(made.Until)
	})
	return out, err
}

// awaitedBy returns the cuts that new terms need confirmed: their own, and those of an earlier try that are still pending.
func (s *Service) awaitedBy(o *granting) []*authority.Record {
	if !o.replaces {
		return nil
	}
	cuts := slices.Clone(o.cuts)
	pending := s.Ledger.PendingIn(o.scope.Space)
	_ = s.Node.Graph(o.scope.Space, func(g *authority.Graph) {
		for _, cut := range pending {
			again := func(own *authority.Record) bool { return own.ID() == cut.ID() }
			if earlier := g.Record(cut.Successor()); earlier != nil && earlier.Audience() == o.terms.To && earlier.Scope() == o.scope.ID && !slices.ContainsFunc(o.cuts, again) {
				cuts = append(cuts, cut)
			}
		}
	})
	return cuts
}

// granting is a grant on its way into the graph.
type granting struct {
	scope vault.Scope
	terms authority.Terms
	// replaces also takes away what the audience has beyond the terms.
	replaces bool
	// offer is the invitation that it is for, or nil.
	offer *Offer
	// check is as in [Pass].
	check func(*authority.Graph) error
	// grant and cuts are set once the records are built.
	grant authority.RecordID
	cuts  []*authority.Record
}

// records builds the grant, to the person on a card if there is one.
func (o *granting) records(g *authority.Graph, signer *identity.Device, card *identity.Card) (records []*authority.Record, err error) {
	if o.check != nil {
		if err := o.check(g); err != nil {
			return nil, err
		}
	}
	if o.offer != nil {
		if err := o.offer.check(g, signer, o.terms); err != nil {
			return nil, err
		}
		o.terms.Nonce = o.offer.Nonce
	}
	if o.replaces {
		o.terms = g.WithinTeam(signer.Chain(), o.terms)
	}
	o.terms.Replaces = o.replaces
	var grant *authority.Record
	if card != nil {
		grant, records, err = g.GrantCard(signer, *card, o.terms)
	} else if grant, err = g.Grant(signer, o.terms); err == nil {
		records = append(records, grant)
	}
	if err != nil {
		return nil, err
	}
	if o.grant = grant.ID(); o.replaces {
		o.cuts, err = g.Replace(signer, grant, records[len(records)-1])
	}
	return slices.Concat(records, o.cuts), err
}

// isExceededBy reports whether another grant gives the audience more on the scope, in any term.
func (o *granting) isExceededBy(other authority.Grant) bool {
	return other.Level > authority.Hold && other.Scope == o.scope.ID &&
		!o.terms.Covers(authority.Terms{Level: other.Level, CanShare: other.CanShare, NoHistory: other.NoHistory, Until: other.Until})
}

// standingAfter returns the level that a grant's audience has, and why if they have more than the grant gives.
func (s *Service) standingAfter(o *granting) (level schema.Level, why string) {
	has, to := o.terms.Level, o.terms.To
	var explain func(authority.Names) string
	_ = s.Node.Graph(o.scope.Space, func(g *authority.Graph) {
		for _, other := range g.LiveGrantsTo(to) {
			if o.isExceededBy(other) && (explain == nil || other.Level > has) {
				has, explain = max(has, other.Level), func(n authority.Names) string { return other.Text(n) + "." }
			}
		}
		bounded := o.terms.Until != 0 || o.terms.NoHistory
		if to.Scope != (authority.ScopeID{}) || !bounded && g.Level(to.Person, o.scope.ID) <= has {
			return
		}
		view := s.Catalog.ViewOf(g)
		if shown := view.Level(g, to.Person, o.scope.ID); shown > has {
			explanation, _ := view.Why(g, to.Person, o.scope.ID, shown) // a yes is always certain
			has, explain = shown, explanation.Text
			return
		}
		reading, _ := view.Why(g, to.Person, o.scope.ID, authority.Read)
		if i := slices.IndexFunc(reading.Routes, func(r authority.Route) bool { return r.Steps[0].Grant.Scope != o.scope.ID }); i >= 0 && explain == nil {
			explain = func(n authority.Names) string { return reading.Routes[i].Text(n) + "." }
		}
	})
	if explain != nil {
		why = explain(apitypes.Words(s.Names.In(o.scope.Space)))
	}
	return apitypes.Level(has), why
}

func (s *Service) resolveAudience(ctx context.Context, scope vault.Scope, group string) (authority.ScopeID, error) {
	audience, err := s.Names.Scope(group)
	if err != nil {
		return audience.ID, err
	}
	if audience.Space != scope.Space {
		return audience.ID, schema.Errorf(schema.CodeInvalid, "%s is in another space", s.Catalog.ScopePath(audience)).
			WithHint("a group gets access only within its own space")
	}
	// Nobody should let in people whom they cannot list, and who could then be told apart by what they do.
	return audience.ID, s.Names.CheckOpen(ctx, audience)
}

// resolveGrantee also makes sure that the person can become a contact, if they are to.
func (s *Service) resolveGrantee(req schema.GrantRequest) (identity.Card, error) {
	card, err := s.Names.Grantee(req.Who)
	if err != nil || req.Name == "" {
		return card, err
	}
	named, err := contacts.NewContact(req.Name, card)
	if err != nil {
		return card, err
	}
	return card, contacts.CheckNewContact(s.Contacts.Table.Get(), named)
}

func (s *Service) grantToPerson(ctx context.Context, o *granting, card identity.Card, quiet bool) error {
	scope, terms := o.scope, o.terms
	// A community peer has one device and no mailbox: the space is offered to it directly.
	// Any other card's address is ignored, or a grantee could learn where this device is.
	if card.Address != "" && terms.Level == authority.Hold {
		s.Reach.LearnAddress(card)
		quiet = true
	}
	var late <-chan identity.Card
	if !quiet {
		card, late = s.Reach.RefreshCard(ctx, card)
	}
	card, err := catalog.InGraph(s.Node, scope.Space, func(g *authority.Graph) (identity.Card, error) { return dial.WithEnrolled(g, card), nil })
	if err != nil {
		return err
	}
	if card, late = dial.AwaitDevices(ctx, card, late); terms.Level > authority.Hold {
		err = s.Reach.CheckMayReadIn(scope.Space, card)
	}
	if err == nil {
		err = s.closePast(ctx, scope.Space, terms)
	}
	if err != nil {
		return err
	}
	if err := s.Ledger.Change(scope.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		if card = dial.WithEnrolled(g, card); len(card.Live()) == 0 {
			return nil, dial.ErrNoDevices(card)
		}
		return o.records(g, s.Device, &card)
	}); err != nil {
		return err
	}
	if late != nil {
		s.Life.Go(func(context.Context) {
			s.Life.LogFailure("admitting a refreshed card", s.admitLate(scope.Space, card, <-late))
		})
	}
	// The notice's write and the grant's overlap. A notice that outlives its grant in a crash leads to nothing.
	notified := make(chan error, 1)
	go func() {
		if quiet {
			notified <- nil
		} else {
			notified <- s.Joining.NotifyGrant(card, scope.Space)
		}
	}()
	err = apitypes.DoneHere(s.Node.Sync(ctx))
	if failure := <-notified; err == nil && failure != nil {
		err = schema.Errorf(schema.CodeTimeout, "the grant stands, but its notice could not be queued: %v", failure).
			WithHint("send them this link: %s", s.Reach.LinkTo(scope.Space))
	}
	return err
}

// admitLate applies a card that arrived after the grant had been made with an older one.
func (s *Service) admitLate(space authority.SpaceID, used, fresh identity.Card) error {
	if fresh = used.Merge(fresh); fresh.String() == used.String() {
		return nil
	}
	s.Contacts.RefreshContact(fresh)
	if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(fresh) }); err != nil {
		return err
	}
	return s.Joining.NotifyGrant(fresh, space)
}
