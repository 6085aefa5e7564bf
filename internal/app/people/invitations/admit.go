package invitations

import (
	"slices"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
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
	Enlisted *enlistment            `cbor:"4,keyasint,omitempty"`
}

type admission struct {
	Link  links.Link        `cbor:"1,keyasint"`
	Scope authority.ScopeID `cbor:"2,keyasint"`
	Level schema.Level      `cbor:"3,keyasint"`
	Card  identity.Card     `cbor:"4,keyasint"`
	Name  string            `cbor:"5,keyasint,omitempty"`
}

// ReceiveAcceptance claims the invitation on disk before it grants, and the grant itself marks it spent.
// So no crash, repeat or restore admits a second person, or brings back the first after a revocation.
func (s *Service) ReceiveAcceptance(notice mesh.Notice) error {
	var a acceptance
	if codec.Unmarshal(notice.Payload, &a) != nil || a.Card.Person != notice.From.Person() {
		return nil //nolint:nilerr // it would be no better the next time
	}
	id, person := a.Secret.id(), a.Card.Person
	i, known := s.Table.Lookup(id)
	if !known || i.Received {
		return nil
	}
	if notice.Prompt && time.Now().Unix() < a.WaitsUntil {
		a.Enquiry = false
	}
	card := identity.Card{Person: person, Devices: []identity.Chain{notice.From}}.Merge(a.Card)
	if card.Address = ""; card.Retired(notice.From) {
		return nil
	}
	inTime := s.asItStands(id, i).State == schema.InvitationOpen && !notice.Posted.After(i.Expires)
	if inTime && s.paused(i) {
		return errPaused
	}
	if inTime && a.Enquiry {
		return s.Mesh.Notify(card, VerdictKind, codec.Marshal(verdict{ID: id, State: schema.InvitationOpen}))
	}
	i, err := s.editInvitation(id, func(i *Invitation) {
		if inTime && i.State == schema.InvitationOpen {
			i.State, i.Person = schema.InvitationWaiting, person
		}
	})
	if err == nil && i.Member && i.Person == person {
		return s.enlist(id, i, card)
	} else if err == nil && i.State == schema.InvitationWaiting && i.Person == person {
		i, err = s.admit(id, i, card, input.NameOrNothing(a.Name))
	}
	if err != nil {
		return err
	}
	return s.Mesh.Notify(card, VerdictKind, codec.Marshal(s.judge(id, s.asItStands(id, i), person)))
}

func (s *Service) admit(id ID, i Invitation, card identity.Card, claimed string) (Invitation, error) {
	err := s.Access.AwaitCaughtUp(i.Space)
	if err != nil {
		return i, err
	}
	s.granting.Lock()
	defer s.granting.Unlock()
	if stored, known := s.Table.Lookup(id); known { // It may have been withdrawn during the wait.
		i = stored
	}
	if s.asItStands(id, i).State == schema.InvitationWaiting && !s.wasOffboarded(i, card.Person) {
		// A source is not looked up, gets no link with this device in it, and does not
		// become a contact, whose grants this device would follow to any address.
		_, err = s.Access.Redeem(s.Life.Ctx, schema.GrantRequest{
			Who: card.String(), Scope: i.Scope.String(), Level: i.Level, CanShare: i.CanShare, NoHistory: i.NoHistory, Until: i.Until, Quiet: i.Source,
		}, i.offer(id))
	} else {
		err = s.Node.Sync(s.Life.Ctx) // An earlier try may have left its grant in memory.
	}
	if err != nil && !IsFinal(err) {
		return i, err
	}
	switch i = s.asItStands(id, i); {
	case i.State == schema.InvitationWaiting && s.bars(id, i, card.Person): // It is still good for whomever it was meant for.
		i.State, i.Person = schema.InvitationOpen, identity.PersonID{}
	case i.State == schema.InvitationWaiting:
		i.State = schema.InvitationFailed
	case i.State == schema.InvitationAdmitted && i.Person == card.Person && !i.Source && s.hasAccess(i.Space, i.Person):
		if i.Name, err = s.Contacts.Befriend(card, i.Name, claimed); err != nil {
			return i, err
		}
	}
	return s.editInvitation(id, func(stored *Invitation) { *stored = i })
}

func (s *Service) hasAccess(space authority.SpaceID, person identity.PersonID) (has bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) { has = HasAccess(g, person) })
	return has
}

// HasAccess reports whether a person is still in a space, or in any part of it.
func HasAccess(g *authority.Graph, person identity.PersonID) bool {
	return slices.Contains(g.Owners(), person) || len(g.LiveGrantsTo(authority.Audience{Person: person})) > 0
}

// bars reports whether an invitation would undo a removal of a person that it had not seen. A source's link is for one person, and fails instead.
func (s *Service) bars(id ID, i Invitation, person identity.PersonID) (bars bool) {
	level, _ := input.ParseLevel(i.Level) // it was checked when the invitation was made
	_ = s.Node.Graph(i.Space, func(g *authority.Graph) {
		bars = !i.Source && g.Undoes(i.offer(id).Offer, authority.Terms{To: authority.Audience{Person: person}, Scope: i.Scope, Level: level, CanShare: i.CanShare, NoHistory: i.NoHistory})
	})
	return bars || s.wasOffboarded(i, person)
}

func (s *Service) judge(id ID, i Invitation, asker identity.PersonID) verdict {
	switch {
	case i.State == schema.InvitationOpen && s.bars(id, i, asker):
		return verdict{ID: id, State: schema.InvitationBarred}
	case i.State == schema.InvitationOpen:
		return verdict{ID: id, State: schema.InvitationExpired}
	case i.Person != asker && i.Person != identity.PersonID{}:
		return verdict{ID: id, State: schema.InvitationUsed}
	case i.State != schema.InvitationAdmitted:
		return verdict{ID: id, State: i.State}
	case i.Source && !s.hasAccess(i.Space, asker):
		return verdict{ID: id, State: schema.InvitationFailed}
	case !s.hasAccess(i.Space, asker): // They are not told where the space, or this device, is now.
		return verdict{ID: id, State: schema.InvitationBarred}
	}
	link := s.Reach.HostsLink(i.Space)
	if !i.Source {
		link = s.Reach.LinkTo(i.Space)
	}
	link.Grant = i.Grant
	return verdict{ID: id, State: i.State, Admitted: &admission{Link: link, Scope: i.Scope, Level: i.Level, Card: s.Self.Card(), Name: s.Home.Settings.Get().Name}}
}
