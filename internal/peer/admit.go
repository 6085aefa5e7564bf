package peer

import (
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// An invitation takes two notices: the acceptance, and the inviter's verdict. An enquiry is a trial of both.
const (
	acceptanceKind = "acceptance"
	verdictKind    = "verdict"
)

// acceptance is sealed to the inviter's device, and signed by the one that accepts.
type acceptance struct {
	Secret ticketSecret  `cbor:"1,keyasint"`
	Card   identity.Card `cbor:"2,keyasint"`
	Name   string        `cbor:"3,keyasint,omitempty"`
	// Enquiry asks only whether the invitation is open, and does not use it up.
	Enquiry bool `cbor:"4,keyasint,omitempty"`
}

// verdict tells someone who was refused nothing but why.
type verdict struct {
	ID       invitationID           `cbor:"1,keyasint"`
	State    client.InvitationState `cbor:"2,keyasint"`
	Admitted *admission             `cbor:"3,keyasint,omitempty"`
}

type admission struct {
	Link  Link              `cbor:"1,keyasint"`
	Scope authority.ScopeID `cbor:"2,keyasint"`
	Level client.Level      `cbor:"3,keyasint"`
	Card  identity.Card     `cbor:"4,keyasint"`
	Name  string            `cbor:"5,keyasint,omitempty"`
}

// receiveAcceptance claims the invitation on disk before it grants, and marks it
// spent before it answers. So neither a crash nor a repeat admits a second
// person, or brings back the first after a revocation.
func (p *Peer) receiveAcceptance(notice mesh.Notice) error {
	var a acceptance
	if codec.Unmarshal(notice.Payload, &a) != nil || a.Card.Person != notice.From.Person() {
		return nil //nolint:nilerr // it would be no better the next time
	}
	id, person := a.Secret.id(), a.Card.Person
	if i, known := p.invitations.Lookup(id); !known || i.Received {
		return nil
	}
	card := identity.Card{Person: person, Devices: []identity.Chain{notice.From}}.Merge(a.Card)
	if card.Address = ""; card.Retired(notice.From) {
		return nil
	}
	inTime := false
	i, err := p.editInvitation(id, func(i *invitation) {
		if inTime = i.State == client.InvitationOpen && !notice.Posted.After(i.Expires); inTime && !a.Enquiry {
			i.State, i.Person = client.InvitationWaiting, person
		}
	})
	if inTime && a.Enquiry {
		return p.mesh.Notify(card, verdictKind, codec.Marshal(verdict{ID: id, State: client.InvitationOpen}))
	}
	if err == nil && i.State == client.InvitationWaiting && i.Person == person {
		i, err = p.admit(id, i, card, nameOrNothing(a.Name))
	}
	if err != nil {
		return err
	}
	return p.mesh.Notify(card, verdictKind, codec.Marshal(p.judge(id, i, person)))
}

func (p *Peer) admit(id invitationID, i invitation, card identity.Card, claimed string) (invitation, error) {
	if p.membership(i.Space) == authority.Stranger {
		return i, errors.New("the space has yet to be fetched again")
	}
	// A source is not looked up, gets no link with this device in it, and does not
	// become a contact, whose grants this device would follow to any address.
	granted, err := p.Grant(p.ctx, client.GrantRequest{Who: card.String(), Scope: i.Scope.String(), Level: i.Level, CanShare: i.CanShare, NoHistory: i.NoHistory, Quiet: i.Source})
	state := client.InvitationAdmitted
	switch {
	case err != nil && !slices.Contains([]client.Code{client.CodeForbidden, client.CodeNotFound, client.CodeInvalid}, Explain(err).Code):
		return i, err
	case err != nil:
		state = client.InvitationFailed
	case !i.Source:
		if i.Name, err = p.befriend(card, i.Name, claimed); err != nil {
			return i, err
		}
	}
	if grant, err := authority.ParseRecordID(granted.Grant); err == nil {
		i.Grant = &grant
	}
	return p.editInvitation(id, func(stored *invitation) { stored.State, stored.Name, stored.Grant = state, i.Name, i.Grant })
}

func (p *Peer) judge(id invitationID, i invitation, asker identity.PersonID) verdict {
	switch {
	case i.State == client.InvitationOpen:
		return verdict{ID: id, State: client.InvitationExpired}
	case i.Person != asker && i.Person != identity.PersonID{}:
		return verdict{ID: id, State: client.InvitationUsed}
	case i.State != client.InvitationAdmitted:
		return verdict{ID: id, State: i.State}
	}
	link := p.hostsLink(i.Space)
	if !i.Source {
		link = p.linkTo(i.Space)
	}
	link.Grant = i.Grant
	return verdict{id, i.State, &admission{Link: link, Scope: i.Scope, Level: i.Level, Card: p.Card(), Name: p.home.Settings.Get().Name}}
}

// befriend makes a person a contact under the first of the names that is not
// empty, and returns the name that they have. It never takes another's name.
func (p *Peer) befriend(card identity.Card, names ...string) (string, error) {
	if known, ok := p.contacts.Lookup(card.Person); ok || card.Person == p.device.Person() {
		p.refreshContact(card)
		return known.Name, nil
	}
	tag := card.Person.String()[:minIDPrefix]
	name := tag
	if i := slices.IndexFunc(names, func(name string) bool { return name != "" }); i >= 0 {
		name = names[i]
	}
	for _, candidate := range []string{name, nameOrNothing(name + "-" + tag), tag} {
		if _, err := p.resolvePerson(candidate); candidate != "" && client.CodeOf(err) == client.CodeNotFound {
			added, err := p.AddContact(p.ctx, client.ContactRequest{Name: candidate, Card: card.String()})
			return added.Name, err
		}
	}
	return "", nil
}
