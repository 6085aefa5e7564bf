package invitations

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// accept takes up an invitation, and waits for the verdict and the space. Repeating it is how to ask again.
//
// While the caller waits it only enquires, and accepts once the inviter's device has
// answered. So a caller who cancels a slow join has used up nothing. When the wait
// runs out it accepts regardless, unless this identity may not outlive the wait.
func (s *Service) accept(ctx context.Context, req schema.JoinRequest) (schema.Joined, error) {
	t, err := ParseTicket(req.Link)
	if err = cmp.Or(err, s.Self.CheckUnconfined()); err != nil {
		return schema.Joined{}, err
	}
	id := t.Secret.id()
	i, earlier := s.Table.Lookup(id)
	if i.Received && i.State == schema.InvitationExpired && time.Now().Before(t.Expiry()) { // The inviter's clock may have been put right since.
		if err := s.Table.Delete(id); err != nil {
			return schema.Joined{}, err
		}
		i, earlier = Invitation{}, false
	}
	decided := func() bool {
		err = s.SendAcceptance(t, !i.Heard)
		i, _ = s.Table.Lookup(id)
		return err != nil || i.State != schema.InvitationWaiting
	}
	if !req.NoWait && !decided() {
		s.Life.Poll(ctx, cmp.Or(time.Duration(req.Timeout), awaitsync.JoinWait), decided)
	}
	switch {
	case err != nil:
	case lifetime.IsCancel(ctx) && !earlier:
		i, _ = s.Table.Lookup(id)
		err = cmp.Or(s.Table.Delete(id), s.Joining.AbandonJoin(i.Space), ctx.Err())
	case !s.Self.Fleeting:
		err = s.SendAcceptance(t, false)
	}
	if err != nil {
		return schema.Joined{}, err
	}
	switch i, _ = s.Table.Lookup(id); i.State {
	case schema.InvitationWaiting:
		return schema.Joined{Waiting: true}, ctx.Err()
	case schema.InvitationAdmitted:
		if i.Member {
			return schema.Joined{Cooperative: i.Cooperative}, nil
		}
		link, _ := s.Joined.Lookup(i.Space)
		link.Space, link.Grant = i.Space, i.Grant
		return s.Joining.JoinSpace(ctx, link, req, !earlier)
	default:
		refused := Refusal(i.State, i.Expires)
		if i.State == schema.InvitationUsed && s.Self.Fleeting {
			refused.Hint = "if that was you, run `harborline source return` with the code that you were shown then; otherwise " + refused.Hint
		}
		return schema.Joined{}, refused
	}
}

// SendAcceptance sends the invitation's secret to the inviter, unless that has been done.
func (s *Service) SendAcceptance(t ticket, enquiry bool) error { return s.send(t, enquiry, 0) }

// BeginVisit takes up a source's invitation. An identity that may not outlive
// the visit is let in only by a device that answers while it still waits.
// One that comes back with a code sends nothing until [Service.Conversation] has decided.
func (s *Service) BeginVisit(t ticket, patience time.Duration) error {
	if s.cameWithCode() {
		return s.takeUp(t, true)
	} else if s.Self.Fleeting {
		if err := s.Mesh.Set(firstLinkEntry, []byte(t.String())); err != nil {
			return err
		}
	}
	return s.send(t, s.Self.Fleeting, time.Now().Add(min(cmp.Or(patience, promptAnswer), promptAnswer)).Unix())
}

// takeUp notes an invitation that this identity may accept, so that a verdict on it is heard.
func (s *Service) takeUp(t ticket, enquiry bool) error {
	id := t.Secret.id()
	i, known := s.Table.Lookup(id)
	switch {
	case s.Role == mesh.RoleCommunity:
		return schema.Errorf(schema.CodeForbidden, "a community peer cannot accept an invitation").WithHint("join on a person's device")
	case t.Person == s.Device.Person() || s.IsOwnAlias(t.Person) || known && !i.Received:
		return schema.Errorf(schema.CodeInvalid, "this is your own invitation").WithHint("send it to the person whom it is for")
	case t.Source && s.Role != mesh.RoleSource:
		return schema.Errorf(schema.CodeInvalid, "this link is for a source, and joining with it here would show who you are").
			WithHint("run `harborline --home NEW-FOLDER source join LINK`")
	case !known && s.Role == mesh.RoleSource && (!t.Source || len(s.Table.Get())+len(s.Node.Spaces()) > 0):
		return schema.Errorf(schema.CodeInvalid, "a source's identity is for one reporter only").WithHint("pick a new folder with --home")
	case known:
		return nil
	case time.Now().After(t.Expiry()) && !s.Self.Forgetful: // a source who comes back may have been let in already
		return Refusal(schema.InvitationExpired, t.Expiry())
	}
	if err := s.Reach.AdoptSeeds(t.Seeds); err != nil {
		return err
	}
	return s.addInvitation(id, Invitation{
		State: schema.InvitationWaiting, Expires: t.Expiry(), Received: true, Source: t.Source, Person: t.Person, Device: t.Device, Enquiring: enquiry,
	})
}

func (s *Service) send(t ticket, enquiry bool, waitsUntil int64) error {
	if err := s.takeUp(t, enquiry); err != nil {
		return err
	}
	id := t.Secret.id()
	i, _ := s.Table.Lookup(id)
	enquiry = enquiry && i.Enquiring
	if i.State != schema.InvitationWaiting || enquiry == i.Enquiring && time.Since(i.Sent) < acceptanceRepeat {
		return nil
	}
	a := acceptance{Secret: t.Secret, Card: s.Self.Card(), Enquiry: enquiry}
	if enquiry {
		a.WaitsUntil = waitsUntil
	} else {
		a.Name = s.Home.Settings.Get().Name
	}
	if err := s.Mesh.NotifyKey(t.Person, t.Key, AcceptanceKind, codec.Marshal(a)); err != nil {
		return err
	}
	_, err := s.editInvitation(id, func(i *Invitation) { i.Sent, i.Enquiring = time.Now(), enquiry })
	return err
}

// Refusal says why an invitation admitted nobody.
func Refusal(state schema.InvitationState, expires time.Time) *schema.Error {
	const askAgain = "ask for a new one"
	switch state {
	case schema.InvitationExpired:
		return schema.Errorf(schema.CodeForbidden, "the invitation expired on %s", expires.Local().Format("2006-01-02 at 15:04 MST")).
			WithHint("%s; if that time has not come, this device's clock or the inviter's is wrong, and the link works once it is right", askAgain)
	case schema.InvitationUsed:
		return schema.Errorf(schema.CodeForbidden, "the invitation has already been used by someone else").
			WithHint("tell the person who sent it: if it was meant for you, they should revoke whoever used it and send a new one")
	case schema.InvitationWithdrawn:
		return schema.Errorf(schema.CodeForbidden, "the invitation was withdrawn").WithHint(askAgain)
	case schema.InvitationBarred:
		return schema.Errorf(schema.CodeForbidden, "your access was taken away after this invitation was made").WithHint(askAgain)
	default:
		return schema.Errorf(schema.CodeForbidden, "the person who invited you can no longer grant that access").WithHint("ask an admin of the space")
	}
}

// ReceiveVerdict handles the inviter's answer to this device's acceptance.
func (s *Service) ReceiveVerdict(notice mesh.Notice) error {
	var v verdict
	if codec.Unmarshal(notice.Payload, &v) != nil {
		return nil //nolint:nilerr // it would be no better the next time
	}
	i, _ := s.Table.Lookup(v.ID)
	if !i.Received || i.State != schema.InvitationWaiting || notice.From.Person() != i.Person || notice.From.Device() != i.Device {
		return nil
	}
	if v.State == schema.InvitationOpen {
		_, err := s.editInvitation(v.ID, func(i *Invitation) { i.Heard = true })
		return err
	}
	refusals := []schema.InvitationState{schema.InvitationUsed, schema.InvitationExpired, schema.InvitationWithdrawn, schema.InvitationBarred}
	i.State = schema.InvitationFailed
	if a := v.Admitted; a != nil && a.Card.Person == i.Person && a.Link.Check() == nil {
		if i.Source {
			a.Name = "reporter"
		}
		name, err := s.Contacts.Befriend(a.Card, input.NameOrNothing(a.Name))
		if err = cmp.Or(err, s.Joining.Follow(a.Link)); err != nil {
			return err
		}
		level, _ := input.ParseLevel(a.Level) // it is only shown
		i.State, i.Name, i.Level = schema.InvitationAdmitted, name, apitypes.Level(level)
		i.Space, i.Scope, i.Grant = a.Link.Space, a.Scope, a.Link.Grant
	} else if e := v.Enlisted; e != nil && e.Card.Person == i.Person && !i.Source {
		var err error
		if i, err = s.enlisted(i, e); err != nil {
			return err
		}
	} else if slices.Contains(refusals, v.State) {
		i.State = v.State
	}
	_, err := s.editInvitation(v.ID, func(stored *Invitation) { *stored = i })
	return err
}

// AwaitsVerdictFrom reports whether this device has accepted a person's invitation,
// which is consent to their grant.
func (s *Service) AwaitsVerdictFrom(person identity.PersonID) bool {
	for _, i := range s.Table.Get() {
		if i.Received && i.State == schema.InvitationWaiting && !i.Enquiring && i.Person == person {
			return true
		}
	}
	return false
}

// Join accepts an invitation or follows a link, and waits until the space has arrived.
func (s *Service) Join(ctx context.Context, req schema.JoinRequest) (schema.Joined, error) {
	if IsTicket(req.Link) {
		return s.accept(ctx, req)
	}
	return s.Joining.JoinByLink(ctx, req)
}
