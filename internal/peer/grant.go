package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// Grant issues a grant, shares the keys, and notifies the person. It returns
// once the grant is durable here.
func (p *Peer) Grant(ctx context.Context, req client.GrantRequest) (client.Granted, error) {
	if err := checkWaiting(req.Waiting); err != nil {
		return client.Granted{}, err
	}
	scope, err := p.resolveScope(req.Scope)
	if err != nil {
		return client.Granted{}, err
	}
	terms := authority.Terms{Scope: scope.ID, CanShare: req.CanShare, NoHistory: req.NoHistory}
	if terms.Level, err = parseLevel(req.Level); err != nil {
		return client.Granted{}, err
	}
	if req.Via != "" {
		if terms.Via, err = parseID[authority.RecordID]("grant ID", req.Via); err != nil {
			return client.Granted{}, err
		}
	}
	out := client.Granted{Space: scope.Space.String(), Scope: scope.ID.String()}
	var card identity.Card
	switch {
	case (req.Who == "") == (req.Group == ""):
		err = client.Errorf(client.CodeInvalid, "a grant is to either a person or a group")
	case req.Group != "":
		terms.To.Scope, err = p.resolveAudience(ctx, scope, req.Group)
	default:
		card, err = p.resolveGrantee(req)
		terms.To.Person, out.Person = card.Person, card.Person.String()
	}
	if err != nil {
		return client.Granted{}, err
	}
	if req.Lower { // which must not give more of the past than they had
		terms.NoHistory = terms.NoHistory || p.lacksHistory(scope, terms.To)
	}
	o := &granting{scope: scope, terms: terms, lower: req.Lower}
	if req.Group == "" {
		err = p.grantToPerson(ctx, o, card, req.Quiet)
	} else if err = p.closePast(ctx, scope.Space, terms); err == nil {
		err = p.changeDurably(ctx, scope.Space, func(g *authority.Graph) ([]*authority.Record, error) { return o.records(g, p.device, nil) })
	}
	if failed(err) {
		return client.Granted{}, err
	}
	p.metrics.grants.Add(1)
	link := p.linkTo(scope.Space)
	link.Grant = &o.grant
	out.Grant, out.Link = o.grant.String(), link.String()
	out.Level, out.Why = p.standingAfter(o)
	if req.Name != "" {
		_, unsaved := p.saveContact(req.Name, card, checkNewContact)
		err = cmp.Or(err, doneHere(unsaved))
	}
	if len(o.cuts) > 0 {
		confirmation, unconfirmed := p.confirmRecords(ctx, scope, req.Waiting, o.cuts...)
		out.Confirmation, err = &confirmation, cmp.Or(unconfirmed, err)
	}
	return out, err
}

// granting is a grant on its way into the graph.
type granting struct {
	scope vault.Scope
	terms authority.Terms
	// lower also cuts the audience's higher grants on the scope.
	lower bool
	// grant and cuts are set once the records are built.
	grant authority.RecordID
	cuts  []*authority.Record
}

// records builds the grant, to the person on a card if there is one.
func (o *granting) records(g *authority.Graph, signer *identity.Device, card *identity.Card) (records []*authority.Record, err error) {
	var grant *authority.Record
	if card != nil {
		grant, records, err = g.GrantCard(signer, *card, o.terms)
	} else if grant, err = g.Grant(signer, o.terms); err == nil {
		records = append(records, grant)
	}
	if err != nil {
		return nil, err
	}
	if o.grant = grant.ID(); !o.lower {
		return records, nil
	}
	for _, higher := range g.GrantsTo(o.terms.To) {
		if higher.EndedBy == nil && higher.Scope == o.terms.Scope && higher.Level > o.terms.Level {
			cut, err := g.Revoke(signer, higher.ID, true)
			if err != nil {
				return nil, err
			}
			o.cuts = append(o.cuts, cut)
		}
	}
	return append(records, o.cuts...), nil
}

// lacksHistory reports whether an audience has live grants on a scope, and each comes without earlier versions.
func (p *Peer) lacksHistory(scope vault.Scope, to authority.Audience) (lacks bool) {
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) {
		for _, grant := range g.GrantsTo(to) {
			if grant.EndedBy != nil || grant.Scope != scope.ID {
				continue
			}
			record := g.Record(grant.ID)
			for record != nil && !record.NoHistory() {
				record = g.Record(record.Via())
			}
			if lacks = record != nil; !lacks {
				return
			}
		}
	})
	return lacks
}

// standingAfter returns the level that a grant's audience has, and why if that is more than the grant gives.
func (p *Peer) standingAfter(o *granting) (level client.Level, why string) {
	has, to := o.terms.Level, o.terms.To
	var explain func(authority.Names) string
	_ = p.node.Graph(o.scope.Space, func(g *authority.Graph) {
		if to.Scope != (authority.ScopeID{}) {
			for _, other := range g.GrantsTo(to) {
				if other.EndedBy == nil && other.Scope == o.scope.ID && other.Level > has {
					has, explain = other.Level, func(n authority.Names) string { return other.Text(n) + "." }
				}
			}
			return
		}
		if g.Level(to.Person, o.scope.ID) <= has {
			return
		}
		view := p.viewOf(g)
		if shown := view.Level(g, to.Person, o.scope.ID); shown > has {
			explanation, _ := view.Why(g, to.Person, o.scope.ID, shown) // a yes is always certain
			has, explain = shown, explanation.Text
		}
	})
	if explain != nil {
		why = explain(wordsFrom(p.namesIn(o.scope.Space)))
	}
	return levelName(has), why
}

func (p *Peer) resolveAudience(ctx context.Context, scope vault.Scope, group string) (authority.ScopeID, error) {
	audience, err := p.resolveScope(group)
	if err != nil {
		return audience.ID, err
	}
	if audience.Space != scope.Space {
		return audience.ID, client.Errorf(client.CodeInvalid, "%s is in another space", p.scopePath(audience)).
			WithHint("a group gets access only within its own space")
	}
	// Nobody should let in people whom they cannot list, and who could then be told apart by what they do.
	return audience.ID, p.checkOpen(ctx, audience)
}

// resolveGrantee also makes sure that the person can become a contact, if they are to.
func (p *Peer) resolveGrantee(req client.GrantRequest) (identity.Card, error) {
	card, err := p.resolvePerson(req.Who)
	if err != nil || req.Name == "" {
		return card, err
	}
	named, err := newContact(req.Name, card)
	if err != nil {
		return card, err
	}
	return card, checkNewContact(p.contacts.Get(), named)
}

// checkMayRead refuses a community peer, however it was named: a key cannot be taken back.
// Only their cards have an address, and only their devices are in the directory or a link's hosts.
func (p *Peer) checkMayRead(card identity.Card) error {
	if card.Address != "" || slices.ContainsFunc(card.Devices, func(chain identity.Chain) bool {
		_, listed := p.mesh.Address(chain.Device())
		return listed
	}) {
		return client.Errorf(client.CodeInvalid, "that is a community peer, and its operator would read every document").
			WithHint("to make it a host, run `harborline host add SPACE CARD`; to let its operator in, ask for their personal card")
	}
	return nil
}

func (p *Peer) grantToPerson(ctx context.Context, o *granting, card identity.Card, quiet bool) error {
	scope, terms := o.scope, o.terms
	// A community peer has one device and no mailbox: the space is offered to it directly.
	// Any other card's address is ignored, or a grantee could learn where this device is.
	if card.Address != "" && terms.Level == authority.Hold {
		p.learnAddress(card)
		quiet = true
	}
	var late <-chan identity.Card
	if !quiet {
		card, late = p.refreshCard(ctx, card)
	}
	card, err := inGraph(p, scope.Space, func(g *authority.Graph) (identity.Card, error) { return withEnrolled(g, card), nil })
	if err == nil && terms.Level > authority.Hold {
		err = p.checkMayRead(card)
	}
	if err == nil {
		err = p.closePast(ctx, scope.Space, terms)
	}
	if err != nil {
		return err
	}
	if err := p.change(scope.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		if card = withEnrolled(g, card); len(card.Live()) == 0 {
			return nil, errNoDevices(card)
		}
		return o.records(g, p.device, &card)
	}); err != nil {
		return err
	}
	if late != nil {
		p.Go(func(context.Context) {
			p.logFailure("admitting a refreshed card", p.admitLate(scope.Space, card, <-late))
		})
	}
	// The notice's write and the grant's overlap. A notice that outlives its grant in a crash leads to nothing.
	notified := make(chan error, 1)
	go func() {
		if quiet {
			notified <- nil
		} else {
			notified <- p.notifyGrant(card, scope.Space)
		}
	}()
	err = doneHere(p.node.Sync(ctx))
	if failure := <-notified; err == nil && failure != nil {
		err = client.Errorf(client.CodeTimeout, "the grant stands, but its notice could not be queued: %v", failure).
			WithHint("send them this link: %s", p.linkTo(scope.Space))
	}
	return err
}

// withEnrolled returns a card with the devices that a space knows for its
// person, and without those that the space has retired.
func withEnrolled(g *authority.Graph, card identity.Card) identity.Card {
	card = card.Merge(identity.Card{Person: card.Person, Devices: g.Devices(card.Person)})
	card.Devices = slices.DeleteFunc(slices.Clone(card.Devices), g.Retired)
	return card
}

func errNoDevices(card identity.Card) error {
	return client.Errorf(client.CodeNotFound, "no live device is known for the person %.12s", card.Person).
		WithHint("ask them for their current card, which `harborline id` prints")
}

// refreshCard asks a person's home peers for their card, so that a retired
// device gets no key and a new one does. If they are slow it returns the card
// as it was, and a channel that delivers the outcome.
func (p *Peer) refreshCard(ctx context.Context, card identity.Card) (identity.Card, <-chan identity.Card) {
	if p.mesh.Status().Peers == 0 || card.Person == p.device.Person() {
		return card, nil
	}
	outcome := make(chan identity.Card, 1)
	go func() { // not a task of the peer's, which might never run and so never answer
		ctx, cancel := p.bound(context.WithoutCancel(ctx), cardLookupTimeout)
		defer cancel()
		found, _ := p.mesh.LookupCard(ctx, card.Person) // nothing found adds nothing
		outcome <- card.Merge(found)
	}()
	select {
	case fresh := <-outcome:
		p.refreshContact(fresh)
		return fresh, nil
	case <-time.After(cardWait):
	case <-ctx.Done():
	}
	return card, outcome
}

// freshCard resolves someone who is to read: a person with a device, and no community peer.
func (p *Peer) freshCard(ctx context.Context, who string) (identity.Card, error) {
	card, err := p.resolvePerson(who)
	if err != nil {
		return card, err
	}
	if card, _ = p.refreshCard(ctx, card); len(card.Live()) == 0 {
		return card, errNoDevices(card)
	}
	return card, p.checkMayRead(card)
}

// admitLate applies a card that arrived after the grant had been made with an older one.
func (p *Peer) admitLate(space authority.SpaceID, used, fresh identity.Card) error {
	if fresh = used.Merge(fresh); fresh.String() == used.String() {
		return nil
	}
	p.refreshContact(fresh)
	if err := p.change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(fresh) }); err != nil {
		return err
	}
	return p.notifyGrant(fresh, space)
}

func parseLevel(name client.Level) (authority.Level, error) {
	level, err := authority.ParseLevel(string(name))
	if err != nil {
		return level, client.Errorf(client.CodeInvalid, "%q is not a level", clip(string(name))).WithHint("use hold, read, write or admin")
	}
	return level, nil
}

func levelName(level authority.Level) client.Level { return client.Level(level.String()) }
