package invitations

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// enlistment is the answer to someone whom an invitation has put on the list of members.
type enlistment struct {
	Welcome []byte        `cbor:"1,keyasint"`
	Card    identity.Card `cbor:"2,keyasint"`
	Name    string        `cbor:"3,keyasint,omitempty"`
}

// enlist finishes an invitation to the list that a person has claimed, and answers them.
func (s *Service) enlist(id ID, i Invitation, card identity.Card) error {
	v := verdict{ID: id, State: s.asItStands(id, i).State}
	if v.State == schema.InvitationWaiting && s.wasOffboarded(i, card.Person) {
		v.State = schema.InvitationFailed
	} else if v.State == schema.InvitationWaiting || v.State == schema.InvitationAdmitted {
		welcome, err := s.Enlist(s.Life.Ctx, i, card)
		switch {
		case err == nil:
			v.State, v.Enlisted = schema.InvitationAdmitted, &enlistment{welcome, s.Self.Card(), s.Home.Settings.Get().Name}
			if _, err := s.Contacts.Befriend(card, i.Name); err != nil {
				return err
			}
		case !IsFinal(err):
			return err
		default:
			v.State = schema.InvitationFailed
		}
	}
	if _, err := s.editInvitation(id, func(stored *Invitation) {
		if stored.State == schema.InvitationWaiting {
			stored.State = v.State
		}
	}); err != nil {
		return err
	}
	return s.Mesh.Notify(card, VerdictKind, codec.Marshal(v))
}

// Mark stands for an invitation to the list in the listing that spends it.
func (i Invitation) Mark() uint64 {
	var secret ticketSecret
	copy(secret[:], i.Secret)
	nonce := secret.id().nonce()
	return binary.BigEndian.Uint64(nonce[:])
}

// Unused returns this device's invitations to the list that can still lead to a listing, in an order that lasts.
func (s *Service) Unused() (unused []Invitation) {
	all := s.Table.Get()
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if i := all[id]; i.Member && !i.Received && time.Now().Before(i.Expires) {
			if i = s.asItStands(id, i); i.State == schema.InvitationOpen || i.State == schema.InvitationWaiting {
				unused = append(unused, i)
			}
		}
	}
	return unused
}

// LinkOf gives the link of such an invitation again.
func (s *Service) LinkOf(i Invitation) (string, error) {
	t, err := s.NewTicket(0)
	copy(t.Secret[:], i.Secret)
	t.Expires = i.Expires.Unix()
	return cmp.Or(links.ForPhone(s.Home.Settings.Get().PhoneApp, t.String()), t.String()), err
}

// IsFinal reports whether trying again would not help.
func IsFinal(err error) bool {
	code := apitypes.Error(err).Code
	return code == schema.CodeForbidden || code == schema.CodeNotFound || code == schema.CodeInvalid
}

// enlisted returns an accepted invitation as it is once this person has joined the list.
func (s *Service) enlisted(i Invitation, e *enlistment) (Invitation, error) {
	cooperative, err := s.Welcomed(e.Welcome)
	if err != nil && IsFinal(err) {
		return i, nil
	}
	name, unsaved := s.Contacts.Befriend(e.Card, input.NameOrNothing(e.Name))
	i.State, i.Member, i.Name, i.Cooperative = schema.InvitationAdmitted, true, name, cmp.Or(cooperative, "the cooperative")
	return i, cmp.Or(err, unsaved)
}
