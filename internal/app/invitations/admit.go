package invitations

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/describe"
	"harborline/internal/app/input"
	"harborline/internal/app/links"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// An invitation takes two notices: the acceptance, and the inviter's verdict. An enquiry is a trial of both.
const (
	AcceptanceKind = "acceptance"
	VerdictKind    = "verdict"
)

// acceptance is sealed to the inviter's device, and signed by the one that accepts.
type acceptance struct {
	Secret ticketSecret  `cbor:"1,keyasint"`
	Card   identity.Card `cbor:"2,keyasint"`
	Name   string        `cbor:"3,keyasint,omitempty"`
	// Enquiry asks only whether the invitation is open, and does not use it up.
	Enquiry bool `cbor:"4,keyasint,omitempty"`
	// WaitsUntil, in Unix seconds, makes an enquiry an acceptance if it comes before then, and did not
	// have to wait for the inviter's device. Its sender is then still there, and is spared a second exchange.
	WaitsUntil int64 `cbor:"5,keyasint,omitempty"`
}

// verdict tells someone who was refused nothing but why.
type verdict struct {
	ID       ID                     `cbor:"1,keyasint"`
	State    schema.InvitationState `cbor:"2,keyasint"`
	Admitted *admission             `cbor:"3,keyasint,omitempty"`
}

type admission struct {
	Link  links.Link        `cbor:"1,keyasint"`
	Scope authority.ScopeID `cbor:"2,keyasint"`
	Level schema.Level      `cbor:"3,keyasint"`
	Card  identity.Card     `cbor:"4,keyasint"`
	Name  string            `cbor:"5,keyasint,omitempty"`
}

// ReceiveAcceptance claims the invitation on disk before it grants, and marks it
// spent before it answers. So neither a crash nor a repeat admits a second
// person, or brings back the first after a revocation.
func (s *Service) ReceiveAcceptance(notice mesh.Notice) error {
	var a acceptance
	if codec.Unmarshal(notice.Payload, &a) != nil || a.Card.Person != notice.From.Person() {
		return nil //nolint:nilerr // it would be no better the next time
	}
	id, person := a.Secret.id(), a.Card.Person
	if i, known := s.Table.Lookup(id); !known || i.Received {
		return nil
	}
	if notice.Prompt && time.Now().Unix() < a.WaitsUntil {
		a.Enquiry = false
	}
	card := identity.Card{Person: person, Devices: []identity.Chain{notice.From}}.Merge(a.Card)
	if card.Address = ""; card.Retired(notice.From) {
		return nil
	}
	inTime := false
	i, err := s.editInvitation(id, func(i *Invitation) {
		if inTime = i.State == schema.InvitationOpen && !notice.Posted.After(i.Expires); inTime && !a.Enquiry {
			i.State, i.Person = schema.InvitationWaiting, person
		}
	})
	if inTime && a.Enquiry {
		return s.Mesh.Notify(card, VerdictKind, codec.Marshal(verdict{ID: id, State: schema.InvitationOpen}))
	}
	if err == nil && i.State == schema.InvitationWaiting && i.Person == person {
		i, err = s.admit(id, i, card, input.NameOrNothing(a.Name))
	}
	if err != nil {
		return err
	}
	return s.Mesh.Notify(card, VerdictKind, codec.Marshal(s.judge(id, i, person)))
}

func (s *Service) admit(id ID, i Invitation, card identity.Card, claimed string) (Invitation, error) {
	if s.Catalog.Membership(i.Space) == authority.Stranger {
		return i, errors.New("the space has yet to be fetched again")
	}
	grant := s.Access.Admit
	if i.Source {
		grant = s.Access.AdmitSource
	}
	// A source is not looked up, gets no link with this device in it, and does not
	// become a contact, whose grants this device would follow to any address.
	granted, err := grant(s.Life.Ctx, schema.GrantRequest{Who: card.String(), Scope: i.Scope.String(), Level: i.Level, CanShare: i.CanShare, NoHistory: i.NoHistory, Until: i.Until, Quiet: i.Source})
	state := schema.InvitationAdmitted
	switch {
	case err != nil && !slices.Contains([]schema.Code{schema.CodeForbidden, schema.CodeNotFound, schema.CodeInvalid}, describe.Error(err).Code):
		return i, err
	case err != nil:
		state = schema.InvitationFailed
	case !i.Source:
		if i.Name, err = s.Contacts.Befriend(card, i.Name, claimed); err != nil {
			return i, err
		}
	}
	if grant, err := authority.ParseRecordID(granted.Grant); err == nil {
		i.Grant = &grant
	}
	return s.editInvitation(id, func(stored *Invitation) { stored.State, stored.Name, stored.Grant = state, i.Name, i.Grant })
}

func (s *Service) judge(id ID, i Invitation, asker identity.PersonID) verdict {
	switch {
	case i.State == schema.InvitationOpen:
		return verdict{ID: id, State: schema.InvitationExpired}
	case i.Person != asker && i.Person != identity.PersonID{}:
		return verdict{ID: id, State: schema.InvitationUsed}
	case i.State != schema.InvitationAdmitted:
		return verdict{ID: id, State: i.State}
	}
	link := s.Reach.HostsLink(i.Space)
	if !i.Source {
		link = s.Reach.LinkTo(i.Space)
	}
	link.Grant = i.Grant
	return verdict{id, i.State, &admission{Link: link, Scope: i.Scope, Level: i.Level, Card: s.Self.Card(), Name: s.Home.Settings.Get().Name}}
}
