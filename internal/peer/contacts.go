package peer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// me stands for the peer's own person wherever a person is named.
const me = "me"

// contact is a person whom the user has given a name.
type contact struct {
	Name string        `cbor:"1,keyasint" json:"name"`
	Card identity.Card `cbor:"2,keyasint" json:"card"`
}

func (c contact) describe() client.Contact {
	return client.Contact{Name: c.Name, Person: c.Card.Person.String(), Card: c.Card.String()}
}

// Contacts lists the contacts by name.
func (p *Peer) Contacts() []client.Contact {
	list := []client.Contact{}
	for _, c := range p.contacts.Get() {
		list = append(list, c.describe())
	}
	slices.SortFunc(list, func(a, b client.Contact) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Person, b.Person))
	})
	return list
}

// AddContact remembers a person. It never points a name at someone else, nor gives a known person another name.
func (p *Peer) AddContact(_ context.Context, req client.ContactRequest) (client.Contact, error) {
	card, err := parseCard(req.Card)
	if err != nil {
		return client.Contact{}, err
	}
	return p.saveContact(req.Name, card, checkNewContact)
}

// RenameContact changes what this person calls a contact.
func (p *Peer) RenameContact(_ context.Context, req client.RenameContactRequest) (client.Contact, error) {
	card, err := p.resolvePerson(req.Who)
	if err != nil {
		return client.Contact{}, err
	}
	return p.saveContact(req.Name, card, func(contacts map[identity.PersonID]contact, c contact) error {
		if _, known := contacts[card.Person]; !known {
			return client.Errorf(client.CodeNotFound, "that person is not a contact").WithHint("add them with `harborline contact add NAME CARD`")
		}
		return checkNameIsFree(contacts, c)
	})
}

func newContact(name string, card identity.Card) (contact, error) {
	name, err := cleanName(name)
	if err == nil && name == me {
		err = client.Errorf(client.CodeInvalid, "%q always means yourself", me).WithHint("pick another name")
	}
	return contact{name, card}, err
}

func (p *Peer) saveContact(name string, card identity.Card, check func(map[identity.PersonID]contact, contact) error) (client.Contact, error) {
	saved, err := newContact(name, card)
	if err != nil {
		return client.Contact{}, err
	}
	if err := p.contacts.Edit(func(contacts map[identity.PersonID]contact) error {
		if err := check(contacts, saved); err != nil {
			return err
		}
		if known, ok := contacts[card.Person]; ok {
			saved.Card = known.Card.Merge(card)
		}
		contacts[card.Person] = saved
		return nil
	}); err != nil {
		return client.Contact{}, err
	}
	p.publishEntry(contactEntry, card.Person, saved)
	p.upkeep.wake.Ring() // their grants may be waiting for consent
	return saved.describe(), nil
}

// checkNewContact refuses a known card under another name: whoever sent it may be passing for someone else.
func checkNewContact(contacts map[identity.PersonID]contact, c contact) error {
	if known, ok := contacts[c.Card.Person]; ok && known.Name != c.Name {
		return client.Errorf(client.CodeExists, "that is the card of your contact %q, not of someone new called %q", known.Name, c.Name).
			WithHint("check who sent it; if you only want another name for them, rename the contact")
	}
	return checkNameIsFree(contacts, c)
}

func checkNameIsFree(contacts map[identity.PersonID]contact, c contact) error {
	for person, other := range contacts {
		if other.Name == c.Name && person != c.Card.Person {
			return client.Errorf(client.CodeExists, "the contact %q is someone else", c.Name).
				WithHint("pick another name, or remove that contact first")
		}
	}
	return nil
}

// RemoveContact forgets a person's name.
func (p *Peer) RemoveContact(_ context.Context, req client.ContactRequest) error {
	card, err := p.resolvePerson(req.Name)
	if err != nil {
		return err
	}
	if err := p.contacts.Delete(card.Person); err != nil {
		return err
	}
	p.publishEntry(contactEntry, card.Person, nil)
	return nil
}

// refreshContact adds what a card says to its contact, if the person is one.
func (p *Peer) refreshContact(card identity.Card) {
	if known, ok := p.contacts.Lookup(card.Person); !ok || known.Card.Merge(card).String() == known.Card.String() {
		return
	}
	p.logFailure("refreshing a contact", p.contacts.Edit(func(contacts map[identity.PersonID]contact) error {
		if known, ok := contacts[card.Person]; ok {
			contacts[card.Person] = contact{known.Name, known.Card.Merge(card)}
		}
		return nil
	}))
}

// knownCard returns all that this device knows of a person, which may be only their ID.
func (p *Peer) knownCard(person identity.PersonID) identity.Card {
	if person == p.device.Person() {
		return p.Card()
	}
	if known, ok := p.contacts.Lookup(person); ok {
		return known.Card
	}
	return identity.Card{Person: person}
}

// isRetired reports whether a card held here retires the chain.
func (p *Peer) isRetired(chain identity.Chain) bool {
	return p.knownCard(chain.Person()).Retired(chain)
}

// resolvePerson reads a contact's name, a person ID, a card or "me".
func (p *Peer) resolvePerson(who string) (identity.Card, error) {
	if p.meansEverydaySelf(who) {
		return p.Card(), nil
	}
	who = normalName(who)
	var named []identity.PersonID
	for person, c := range p.contacts.Get() {
		if c.Name == who {
			named = append(named, person)
		}
	}
	switch {
	case len(named) > 1: // two devices gave one name to two people
		return identity.Card{}, ambiguous("contacts", who, named)
	case len(named) == 1:
		return p.knownCard(named[0]), nil
	case who == me || who != "" && who == p.home.Settings.Get().Name:
		return p.Card(), nil
	case identity.IsCard(who):
		card, err := parseCard(who)
		if err != nil {
			return card, err
		}
		return p.knownCard(card.Person).Merge(card), nil
	}
	if person, err := identity.ParsePersonID(strings.ToLower(who)); err == nil {
		return p.knownCard(person), nil
	}
	return identity.Card{}, client.Errorf(client.CodeNotFound, "there is no contact called %q", clip(who)).
		WithHint("add them with `harborline contact add NAME CARD`, or give their card or person ID")
}

// resolveMember is resolvePerson, and also reads the name or the start of the ID by which a space
// lists someone. Members pick those themselves, so they serve to ask and to remove, never to grant.
func (p *Peer) resolveMember(space authority.SpaceID, who string) (identity.PersonID, error) {
	card, unknown := p.resolvePerson(who)
	if client.CodeOf(unknown) != client.CodeNotFound {
		return card.Person, unknown
	}
	who, names := normalName(who), p.namesIn(space)
	people, _ := inGraph(p, space, func(g *authority.Graph) (people []identity.PersonID, _ error) {
		people = slices.Clone(g.Owners())
		for _, grant := range p.viewOf(g).Grants(g, g.Grants(), space.Root()) {
			if grant.To.Scope == (authority.ScopeID{}) {
				people = append(people, grant.To.Person)
			}
		}
		return codec.SortIDs(people), nil
	})
	found := withPrefix(people, who)
	for _, person := range people {
		if who != "" && names[person.String()] == who {
			found = append(found, person)
		}
	}
	switch found = codec.SortIDs(found); len(found) {
	case 0:
		return identity.PersonID{}, client.Errorf(client.CodeNotFound, "there is no contact or member called %q", clip(who)).
			WithHint("`harborline who SPACE` lists the members by name and ID")
	case 1:
		return found[0], nil
	default:
		return identity.PersonID{}, ambiguous("people", who, found)
	}
}

func parseCard(text string) (identity.Card, error) {
	card, err := identity.ParseCard(text)
	if err != nil {
		return card, client.Errorf(client.CodeInvalid, "%v", err).
			WithHint("ask them to run `harborline id`, and paste the whole card")
	}
	return card, nil
}
