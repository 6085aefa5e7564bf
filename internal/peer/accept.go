package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// accept takes up an invitation, and waits for the verdict and the space. Repeating it is how to ask again.
//
// While the caller waits it only enquires, and accepts once the inviter's device has
// answered. So a caller who cancels a slow join has used up nothing. When the wait
// runs out it accepts regardless, unless this identity may not outlive the wait.
func (p *Peer) accept(ctx context.Context, req client.JoinRequest) (client.Joined, error) {
	t, err := parseTicket(req.Link)
	if err != nil {
		return client.Joined{}, err
	}
	id := t.Secret.id()
	i, earlier := p.invitations.Lookup(id)
	decided := func() bool {
		err = p.sendAcceptance(t, !i.Heard)
		i, _ = p.invitations.Lookup(id)
		return err != nil || i.State != client.InvitationWaiting
	}
	if !req.NoWait && !decided() {
		p.poll(ctx, cmp.Or(time.Duration(req.Timeout), joinWait), decided)
	}
	switch {
	case err != nil:
	case isCancel(ctx) && !earlier:
		i, _ = p.invitations.Lookup(id)
		err = cmp.Or(p.invitations.Delete(id), p.abandonJoin(i.Space), ctx.Err())
	case !p.isFleeting():
		err = p.sendAcceptance(t, false)
	}
	if err != nil {
		return client.Joined{}, err
	}
	switch i, _ = p.invitations.Lookup(id); i.State {
	case client.InvitationWaiting:
		return client.Joined{Waiting: true}, ctx.Err()
	case client.InvitationAdmitted:
		link, _ := p.joined.Lookup(i.Space)
		link.Space, link.Grant = i.Space, i.Grant
		return p.joinSpace(ctx, link, req, !earlier)
	default:
		refused := refusal(i.State, i.Expires)
		if i.State == client.InvitationUsed && p.isFleeting() {
			refused.Hint = "if that was you, run `harborline source return` with the code that you were shown then; otherwise " + refused.Hint
		}
		return client.Joined{}, refused
	}
}

// sendAcceptance sends the invitation's secret to the inviter, unless that has been done.
func (p *Peer) sendAcceptance(t ticket, enquiry bool) error {
	id := t.Secret.id()
	i, known := p.invitations.Lookup(id)
	enquiry = enquiry && (!known || i.Enquiring)
	switch {
	case p.role == mesh.RoleCommunity:
		return client.Errorf(client.CodeForbidden, "a community peer cannot accept an invitation").WithHint("join on a person's device")
	case t.Person == p.device.Person() || p.aliases.peerOf(t.Person) != nil || known && !i.Received:
		return client.Errorf(client.CodeInvalid, "this is your own invitation").WithHint("send it to the person whom it is for")
	case t.Source && p.role != mesh.RoleSource:
		return client.Errorf(client.CodeInvalid, "this link is for a source, and joining with it here would show who you are").
			WithHint("run `harborline --home NEW-FOLDER source join LINK`")
	case !known && p.role == mesh.RoleSource && (!t.Source || len(p.invitations.Get())+len(p.node.Spaces()) > 0):
		return client.Errorf(client.CodeInvalid, "a source's identity is for one reporter only").WithHint("pick a new folder with --home")
	case known && (i.State != client.InvitationWaiting || enquiry == i.Enquiring && time.Since(i.Sent) < acceptanceRepeat):
		return nil
	case !known && time.Now().After(t.expiry()) && !p.isForgetful(): // a source who comes back may have been let in already
		return refusal(client.InvitationExpired, t.expiry())
	}
	if err := p.adoptSeeds(t.Seeds); err != nil {
		return err
	}
	waiting := invitation{
		State: client.InvitationWaiting, Expires: t.expiry(), Received: true, Source: t.Source, Person: t.Person, Device: t.Device, Enquiring: enquiry,
	}
	if err := p.addInvitation(id, waiting); err != nil {
		return err
	}
	a := acceptance{Secret: t.Secret, Card: p.Card(), Enquiry: enquiry}
	if !enquiry {
		a.Name = p.home.Settings.Get().Name
	}
	if err := p.mesh.NotifyKey(t.Person, t.Key, acceptanceKind, codec.Marshal(a)); err != nil {
		return err
	}
	_, err := p.editInvitation(id, func(i *invitation) { i.Sent, i.Enquiring = time.Now(), enquiry })
	return err
}

func refusal(state client.InvitationState, expires time.Time) *client.Error {
	const askAgain = "ask for a new one"
	switch state {
	case client.InvitationExpired:
		return client.Errorf(client.CodeForbidden, "the invitation expired on %s", expires.Local().Format("2006-01-02 at 15:04 MST")).WithHint(askAgain)
	case client.InvitationUsed:
		return client.Errorf(client.CodeForbidden, "the invitation has already been used by someone else").
			WithHint("tell the person who sent it: if it was meant for you, they should revoke whoever used it and send a new one")
	case client.InvitationWithdrawn:
		return client.Errorf(client.CodeForbidden, "the invitation was withdrawn").WithHint(askAgain)
	default:
		return client.Errorf(client.CodeForbidden, "the person who invited you can no longer grant that access").WithHint("ask an admin of the space")
	}
}

func (p *Peer) receiveVerdict(notice mesh.Notice) error {
	var v verdict
	if codec.Unmarshal(notice.Payload, &v) != nil {
		return nil //nolint:nilerr // it would be no better the next time
	}
	i, _ := p.invitations.Lookup(v.ID)
	if !i.Received || i.State != client.InvitationWaiting || notice.From.Person() != i.Person || notice.From.Device() != i.Device {
		return nil
	}
	if v.State == client.InvitationOpen {
		_, err := p.editInvitation(v.ID, func(i *invitation) { i.Heard = true })
		return err
	}
	refusals := []client.InvitationState{client.InvitationUsed, client.InvitationExpired, client.InvitationWithdrawn}
	i.State = client.InvitationFailed
	if a := v.Admitted; a != nil && a.Card.Person == i.Person && a.Link.check() == nil {
		if i.Source {
			a.Name = "reporter"
		}
		name, err := p.befriend(a.Card, nameOrNothing(a.Name))
		if err = cmp.Or(err, p.Follow(a.Link)); err != nil {
			return err
		}
		level, _ := parseLevel(a.Level) // it is only shown
		i.State, i.Name, i.Level = client.InvitationAdmitted, name, levelName(level)
		i.Space, i.Scope, i.Grant = a.Link.Space, a.Scope, a.Link.Grant
	} else if slices.Contains(refusals, v.State) {
		i.State = v.State
	}
	_, err := p.editInvitation(v.ID, func(stored *invitation) { *stored = i })
	return err
}

// awaitsVerdictFrom reports whether this device has accepted a person's invitation,
// which is consent to their grant.
func (p *Peer) awaitsVerdictFrom(person identity.PersonID) bool {
	for _, i := range p.invitations.Get() {
		if i.Received && i.State == client.InvitationWaiting && !i.Enquiring && i.Person == person {
			return true
		}
	}
	return false
}

// poll waits until done reports true, or the timeout.
func (p *Peer) poll(ctx context.Context, timeout time.Duration, done func() bool) {
	ctx, cancel := p.bound(ctx, timeout)
	defer cancel()
	for pause := time.Millisecond; !done() && ctx.Err() == nil; pause = min(2*pause, 50*time.Millisecond) {
		_ = await.Sleep(ctx, pause) // the loop ends with ctx
	}
}
