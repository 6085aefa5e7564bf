package invitations

import (
	"cmp"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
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
	if v.State == schema.InvitationWaiting || v.State == schema.InvitationAdmitted {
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
