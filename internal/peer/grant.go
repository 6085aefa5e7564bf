package peer

import (
	"context"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/vault"
)

// Grant issues a grant, shares the keys, and notifies the person. It returns
// once the grant is durable here.
func (p *Peer) Grant(ctx context.Context, req client.GrantRequest) (client.Granted, error) {
	scope, err := p.resolveScope(req.Scope)
	if err != nil {
		return client.Granted{}, err
	}
	terms := authority.Terms{Scope: scope.ID, CanShare: req.CanShare}
	if terms.Level, err = parseLevel(req.Level); err != nil {
		return client.Granted{}, err
	}
	if req.Via != "" {
		if terms.Via, err = parseID[authority.RecordID]("grant ID", req.Via); err != nil {
			return client.Granted{}, err
		}
	}
	// Only a community peer's card has an address, and a key cannot be taken back.
	if card, err := identity.ParseCard(req.Who); err == nil && card.Address != "" && terms.Level != authority.Hold {
		return client.Granted{}, client.Errorf(client.CodeInvalid, "that is a community peer's card, and %s access would let its operator read every document", req.Level).
			WithHint("to make it a host, run `harborline host add SPACE CARD`; if you do mean this, add it as a contact and grant by name")
	}
	out := client.Granted{Space: scope.Space.String(), Scope: scope.ID.String()}
	var grant authority.RecordID
	switch {
	case (req.Who == "") == (req.Group == ""):
		err = client.Errorf(client.CodeInvalid, "a grant is to either a person or a group")
	case req.Group != "":
		grant, err = p.grantToGroup(ctx, scope, req.Group, terms)
	default:
		var card identity.Card
		if card, err = p.resolvePerson(req.Who); err == nil {
			out.Person = card.Person.String()
			grant, err = p.grantToPerson(ctx, scope, card, terms, req.Quiet)
		}
	}
	if err != nil {
		return client.Granted{}, err
	}
	p.metrics.grants.Add(1)
	link := p.linkTo(scope.Space)
	link.Grant = &grant
	out.Grant, out.Link = grant.String(), link.String()
	return out, nil
}

func (p *Peer) grantToGroup(ctx context.Context, scope vault.Scope, group string, terms authority.Terms) (id authority.RecordID, _ error) {
	audience, err := p.resolveScope(group)
	if err != nil {
		return id, err
	}
	if audience.Space != scope.Space {
		return id, client.Errorf(client.CodeInvalid, "%s is in another space", p.scopePath(audience)).
			WithHint("a group gets access only within its own space")
	}
	terms.To.Scope = audience.ID
	err = p.changeDurably(ctx, scope.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		grant, err := g.Grant(p.device, terms)
		if err == nil {
			id = grant.ID()
		}
		return one(grant, err)
	})
	return id, err
}

func (p *Peer) grantToPerson(ctx context.Context, scope vault.Scope, card identity.Card, terms authority.Terms, quiet bool) (id authority.RecordID, _ error) {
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
	if err := p.change(scope.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		card = withEnrolled(g, card)
		if len(card.Live()) == 0 {
			return nil, errNoDevices(card)
		}
		grant, records, err := g.GrantCard(p.device, card, terms)
		if err == nil {
			id = grant.ID()
		}
		return records, err
	}); err != nil {
		return id, err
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
	err := p.node.Sync(ctx)
	if failure := <-notified; err == nil && failure != nil {
		err = client.Errorf(Explain(failure).Code, "the grant stands, but its notice could not be queued: %v", failure).
			WithHint("send them this link: %s", p.linkTo(scope.Space))
	}
	return id, err
}

// withEnrolled returns a card with the devices that a space knows for its
// person, and without those that the space has retired.
func withEnrolled(g *authority.Graph, card identity.Card) identity.Card {
	card = card.Merge(identity.Card{Person: card.Person, Devices: g.Devices(card.Person)})
	card.Devices = slices.DeleteFunc(slices.Clone(card.Devices), g.Retired)
	return card
}

func errNoDevices(card identity.Card) error {
	return client.Errorf(client.CodeNotFound, "no live device is known for the person %s", card.Person).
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

// freshCard resolves a person, who must have a device.
func (p *Peer) freshCard(ctx context.Context, who string) (identity.Card, error) {
	card, err := p.resolvePerson(who)
	if err != nil {
		return card, err
	}
	if card, _ = p.refreshCard(ctx, card); len(card.Live()) == 0 {
		return card, errNoDevices(card)
	}
	return card, nil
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
