// Package contacts keeps the names that a user has given to people.
package contacts

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// Book is the user's contacts, which all their identities share.
type Book struct {
	Device *identity.Device
	Home   *home.Home
	Upkeep *upkeep.Queue

	Life    *lifetime.Lifetime
	Self    *self.Self
	OwnList *ownlist.List

	// MeansEverydaySelf reports whether an alias is told of its person's everyday name or key, which stands for the alias.
	MeansEverydaySelf func(who string) bool

	Table home.Table[identity.PersonID, Contact]
}

// Me stands for the peer's own person wherever a person is named.
const Me = "me"

// Contact is a person whom the user has given a name.
type Contact struct {
	Name string        `cbor:"1,keyasint" json:"name"`
	Card identity.Card `cbor:"2,keyasint" json:"card"`
}

func (c Contact) describe() schema.Contact {
	return schema.Contact{Name: c.Name, Person: c.Card.Person.String(), Card: c.Card.String()}
}

// List lists the contacts by name.
func (b *Book) List() []schema.Contact {
	list := []schema.Contact{}
	for _, c := range b.Table.Get() {
		list = append(list, c.describe())
	}
	slices.SortFunc(list, func(a, b schema.Contact) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Person, b.Person))
	})
	return list
}

// Add remembers a person. It never points a name at someone else, nor gives a known person another name.
func (b *Book) Add(_ context.Context, req schema.ContactRequest) (schema.Contact, error) {
	card, err := input.ParseCard(req.Card)
	if person, notID := identity.ParsePersonID(strings.TrimSpace(req.Card)); notID == nil { // as the list of members gives it; each grant looks up their devices
		card, err = identity.Card{Person: person}, nil
	}
	if err != nil {
		return schema.Contact{}, err
	}
	if _, known := b.Table.Lookup(card.Person); !known {
		if err := ownlist.CheckRoomForMinor(b.OwnList.Mesh); err != nil {
			return schema.Contact{}, err
		}
	}
	return b.SaveContact(req.Name, card, CheckNewContact)
}

// Rename changes what this person calls a contact.
func (b *Book) Rename(_ context.Context, req schema.RenameContactRequest) (schema.Contact, error) {
	card, err := b.Resolve(req.Who)
	if err != nil {
		return schema.Contact{}, err
	}
	return b.SaveContact(req.Name, card, func(contacts map[identity.PersonID]Contact, c Contact) error {
		if _, known := contacts[card.Person]; !known {
			return schema.Errorf(schema.CodeNotFound, "that person is not a contact").WithHint("add them with `harborline contact add NAME CARD`")
		}
		return checkNameIsFree(contacts, c)
	})
}

// NewContact checks a name for a contact.
func NewContact(name string, card identity.Card) (Contact, error) {
	name, err := input.CleanName(name)
	if err == nil && name == Me {
		err = schema.Errorf(schema.CodeInvalid, "%q always means yourself", Me).WithHint("pick another name")
	}
	return Contact{name, card}, err
}

// SaveContact durably stores a contact, unless check refuses it, and puts it on the person's list.
func (b *Book) SaveContact(name string, card identity.Card, check func(map[identity.PersonID]Contact, Contact) error) (schema.Contact, error) {
	saved, err := NewContact(name, card)
	if err != nil {
		return schema.Contact{}, err
	}
	if err := b.Table.Edit(func(contacts map[identity.PersonID]Contact) error {
		if err := check(contacts, saved); err != nil {
			return err
		}
		if known, ok := contacts[card.Person]; ok {
			saved.Card = known.Card.Merge(card)
		}
		contacts[card.Person] = saved
		return nil
	}); err != nil {
		return schema.Contact{}, err
	}
	b.OwnList.Publish(ownlist.ContactEntry, card.Person, saved)
	b.Upkeep.Ring() // their grants may be waiting for consent
	return saved.describe(), nil
}

// CheckNewContact refuses a known card under another name: whoever sent it may be passing for someone else.
func CheckNewContact(contacts map[identity.PersonID]Contact, c Contact) error {
	if known, ok := contacts[c.Card.Person]; ok && known.Name != c.Name {
		return schema.Errorf(schema.CodeExists, "that is the card of your contact %q, not of someone new called %q", known.Name, c.Name).
			WithHint("check who sent it; if you only want another name for them, rename the contact")
	}
	return checkNameIsFree(contacts, c)
}

func checkNameIsFree(contacts map[identity.PersonID]Contact, c Contact) error {
	for person, other := range contacts {
		if other.Name == c.Name && person != c.Card.Person {
			return schema.Errorf(schema.CodeExists, "the contact %q is someone else", c.Name).
				WithHint("pick another name, or remove that contact first")
		}
	}
	return nil
}

// Remove forgets a person's name.
func (b *Book) Remove(_ context.Context, req schema.ContactRequest) error {
	card, err := b.Resolve(req.Name)
	if err != nil {
		return err
	}
	if err := b.Table.Delete(card.Person); err != nil {
		return err
	}
	b.OwnList.Publish(ownlist.ContactEntry, card.Person, nil)
	return nil
}

// RefreshContact adds what a card says to its contact, if the person is one.
func (b *Book) RefreshContact(card identity.Card) {
	if known, ok := b.Table.Lookup(card.Person); !ok || known.Card.Merge(card).String() == known.Card.String() {
		return
	}
	b.Life.LogFailure("refreshing a contact", b.Table.Edit(func(contacts map[identity.PersonID]Contact) error {
		if known, ok := contacts[card.Person]; ok {
			contacts[card.Person] = Contact{known.Name, known.Card.Merge(card)}
		}
		return nil
	}))
}

// KnownCard returns all that this device knows of a person, which may be only their ID.
func (b *Book) KnownCard(person identity.PersonID) identity.Card {
	if person == b.Device.Person() {
		return b.Self.Card()
	}
	if known, ok := b.Table.Lookup(person); ok {
		return known.Card
	}
	return identity.Card{Person: person}
}

// IsRetired reports whether a card held here retires the chain.
func (b *Book) IsRetired(chain identity.Chain) bool {
	return b.KnownCard(chain.Person()).Retired(chain)
}

// Resolve reads a contact's name, a person ID, a card or "me".
func (b *Book) Resolve(who string) (identity.Card, error) {
	if b.MeansEverydaySelf(who) {
		return b.Self.Card(), nil
	}
	who = input.NormalName(who)
	var named []identity.PersonID
	for person, c := range b.Table.Get() {
		if c.Name == who {
			named = append(named, person)
		}
	}
	switch {
	case len(named) > 1: // two devices gave one name to two people
		return identity.Card{}, input.Ambiguous("contacts", who, named)
	case len(named) == 1:
		return b.KnownCard(named[0]), nil
	case who == Me || who != "" && who == b.Home.Settings.Get().Name:
		return b.Self.Card(), nil
	case identity.IsCard(who):
		card, err := input.ParseCard(who)
		if err != nil {
			return card, err
		}
		return b.KnownCard(card.Person).Merge(card), nil
	}
	if person, err := identity.ParsePersonID(strings.ToLower(who)); err == nil {
		return b.KnownCard(person), nil
	}
	return identity.Card{}, schema.Errorf(schema.CodeNotFound, "there is no contact called %q", input.Clip(who)).
		WithHint("add them with `harborline contact add NAME CARD`, or give their card or person ID")
}

// Befriend makes a person a contact under the first of the names that is not
// empty, and returns the name that they have. It never takes another's name.
func (b *Book) Befriend(card identity.Card, names ...string) (string, error) {
	if known, ok := b.Table.Lookup(card.Person); ok || card.Person == b.Device.Person() {
		b.RefreshContact(card)
		return known.Name, nil
	}
	tag := card.Person.String()[:input.MinIDPrefix]
	name := tag
	if i := slices.IndexFunc(names, func(name string) bool { return name != "" }); i >= 0 {
		name = names[i]
	}
	for _, candidate := range []string{name, input.NameOrNothing(name + "-" + tag), tag} {
		if _, err := b.Resolve(candidate); candidate != "" && schema.CodeOf(err) == schema.CodeNotFound {
			added, err := b.SaveContact(candidate, card, CheckNewContact)
			return added.Name, err
		}
	}
	return "", nil
}

// LearnContact applies an entry of the person's list. A nil value is a deletion.
func (b *Book) LearnContact(id string, value []byte) error {
	person, err := identity.ParsePersonID(id)
	if err != nil {
		return err
	}
	if value == nil {
		return b.Table.Delete(person)
	}
	var learned Contact
	if err := codec.Unmarshal(value, &learned); err != nil {
		return err
	}
	if learned.Card.Person != person {
		return errors.New("a contact's card is another person's")
	}
	defer b.Upkeep.Ring()
	return b.Table.Edit(func(contacts map[identity.PersonID]Contact) error {
		if known, ok := contacts[person]; ok {
			learned.Card = known.Card.Merge(learned.Card)
		}
		contacts[person] = learned
		return nil
	})
}

// SafetyCode returns the code that this person shares with another.
func (b *Book) SafetyCode(who string) (schema.SafetyCode, error) {
	card, err := b.Resolve(who)
	if err != nil {
		return schema.SafetyCode{}, err
	}
	if card.Person == b.Device.Person() {
		return schema.SafetyCode{}, schema.Errorf(schema.CodeInvalid, "a safety code is shared by two people").WithHint("name the other one")
	}
	return schema.SafetyCode{Person: card.Person.String(), Code: identity.SafetyCode(b.Device.Person(), card.Person)}, nil
}
