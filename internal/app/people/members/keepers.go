package members

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// ProposalKind is the notice that asks another keeper for a second signature.
const ProposalKind = "proposal"

// propose sends an entry with one signature to the other keepers.
func (s *Service) propose(ctx context.Context, e *memberlist.Entry) error {
	return s.tellKeepers(ctx, ProposalKind, e.Bare().Bytes())
}

// tellKeepers fails only if it could send a notice to none of the other keepers.
func (s *Service) tellKeepers(ctx context.Context, kind string, payload []byte) error {
	var failure error
	sent := false
	for _, keeper := range s.charter().Keepers {
		if keeper == s.Device.Person() {
			continue
		}
		card, err := s.Reach.FreshCard(ctx, keeper.String())
		if err == nil {
			err = s.Mesh.Notify(card, kind, payload)
		}
		sent, failure = sent || err == nil, cmp.Or(failure, err)
	}
	if sent {
		return nil
	}
	return failure
}

// seconded returns an entry with this keeper's signature after another's, if another has proposed the very same. Otherwise it returns it as it is.
func (s *Service) seconded(own *memberlist.Entry) (*memberlist.Entry, error) {
	for _, a := range s.Asked.Get() {
		if proposed := s.standing(a); proposed != nil && proposed.ID() == own.ID() {
			return proposed.Countersign(s.Device)
		}
	}
	return own, nil
}

// Suspend signs a person's suspension, and once it has enough signatures waits for every community peer to confirm it.
// For someone who is suspended already it only waits, unless they have been let in again somewhere.
func (s *Service) Suspend(ctx context.Context, req schema.SuspendRequest) (schema.Suspension, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Suspension{}, err
	} else if _, err := s.asKeeper(ctx); err != nil {
		return schema.Suspension{}, err
	}
	person, err := s.Resolve(ctx, req.Who)
	if err == nil {
		err = s.checkMaySuspend(ctx, person)
	}
	if err != nil {
		return schema.Suspension{}, err
	}
	out := schema.Suspension{Person: person.String(), Name: s.NameOf(ctx, person), State: schema.SuspensionPossible}
	if slices.Contains(s.charter().Keepers, person) {
		return out, schema.Errorf(schema.CodeForbidden, "%s is a keeper of the list", s.describe(ctx, person)).WithHint("change the keepers first, with `harborline members keepers`")
	} else if req.DryRun {
		return out, nil
	}
	if _, err := s.Lifts(ctx, person); schema.CodeOf(err) == schema.CodeForbidden {
		hostless, _ := s.withoutHosts(person)
		if tally, err := s.poll(person)(ctx); err != nil || (tally.Exposure|hostless)&mesh.Regranted == 0 {
			return s.awaitSuspension(ctx, person, req.Waiting)
		}
	} else if err != nil {
		return out, err
	}
	var e *memberlist.Entry
	s.Mesh.MemberList(func(l *memberlist.List) { e, err = l.Suspend(person, s.Device) })
	if err == nil {
		e, err = s.seconded(e)
	}
	switch {
	case err != nil:
		return out, explain(err)
	case len(e.Signers()) >= s.charter().Need():
		return s.enactSuspension(ctx, e, req.Waiting)
	}
	if err := s.propose(ctx, e); err != nil {
		return out, err
	}
	out.State = schema.SuspensionProposed
	return out, schema.Errorf(schema.CodeTimeout, "they are not suspended until a second keeper agrees").
		WithHint("the other keepers are being asked; one of them accepts it under `harborline members`, or runs this same command")
}

func (s *Service) poll(person identity.PersonID) func(context.Context) (mesh.Tally, error) {
	m, err := s.membership()
	if err != nil {
		return func(context.Context) (mesh.Tally, error) { return mesh.Tally{}, err }
	}
	return s.Mesh.SuspensionPoll(person, m.Secret.ServedKey(person))
}

func (s *Service) enactSuspension(ctx context.Context, e *memberlist.Entry, w schema.Waiting) (schema.Suspension, error) {
	if err := s.Mesh.KeepSuspension(e); err != nil {
		return schema.Suspension{}, explain(err)
	}
	return s.awaitSuspension(ctx, e.Person, w)
}

// awaitSuspension polls until every community peer has confirmed a suspension, and so have this device's spaces without hosts. Any error is of [schema.CodeTimeout].
func (s *Service) awaitSuspension(ctx context.Context, person identity.PersonID, w schema.Waiting) (schema.Suspension, error) {
	out := schema.Suspension{Person: person.String(), State: schema.SuspensionSigned}
	tally, failure := mesh.Tally{Exposure: mesh.Unconfirmed}, s.Mesh.SyncMembers(ctx)
	out.Name = s.NameOf(ctx, person)
	if w.NoWait {
		return out, nil
	}
	ctx, cancel := s.Life.Bound(ctx, cmp.Or(time.Duration(w.Timeout), pollWait))
	defer cancel()
	poll := s.poll(person)
	var hostless mesh.Exposure
	var unsettled []string
	for out.State != schema.SuspensionDone && ctx.Err() == nil {
		if latest, err := poll(ctx); err == nil {
			tally, failure = latest, nil
		} else if ctx.Err() == nil {
			failure = err
		}
		if hostless, unsettled = s.withoutHosts(person); tally.Exposure.IsSettled() && tally.Answered == tally.Peers && len(unsettled) == 0 {
			out.State = schema.SuspensionDone
		} else {
			_ = await.Sleep(ctx, pollPause) // The loop ends with ctx.
		}
	}
	out.Peers, out.Answered, out.Left = tally.Peers, tally.Answered, describeExposure(tally.Exposure|hostless)
	const carriesOn = "it spreads by itself; run this again to see how far it has come"
	switch {
	case out.State == schema.SuspensionDone:
		return out, nil
	case tally.Peers == 0:
		return out, schema.Errorf(schema.CodeTimeout, "the suspension is signed, but the community peers have not confirmed it: %v", cmp.Or(failure, ctx.Err())).WithHint("keep this device online; %s", carriesOn)
	case tally.Exposure&mesh.Unconfirmed != 0:
		return out, schema.Errorf(schema.CodeTimeout, "the suspension is not yet confirmed in every space; %d of the %d community peers have answered", tally.Answered, tally.Peers).WithHint(carriesOn)
	case len(unsettled) > 0:
		return out, schema.Errorf(schema.CodeTimeout, "the suspension is not yet confirmed in these spaces of yours, which have no hosts: %s", input.Clip(strings.Join(unsettled, ", "))).
			WithHint("each needs another of its devices online, and all that can let people in; run this again then")
	case tally.Exposure&mesh.Unheard != 0:
		return out, schema.Errorf(schema.CodeTimeout, "the suspension is not yet confirmed in a space that has no host in this network: a member's device that shares it with them has not answered, and may still serve them").
			WithHint("ask those who worked with them to bring each of their devices online, or to retire any that they no longer use; run this again then")
	}
	return out, schema.Errorf(schema.CodeTimeout, "the suspension is confirmed in every space of %d community peers, but %d did not answer and may host others", tally.Answered, tally.Peers-tally.Answered).
		WithHint("those take it up when they are back, and `harborline network health` names them; if one has left for good, two operators end the wait with `harborline network expel`")
}

func describeExposure(e mesh.Exposure) (left []string) {
	if e&mesh.Owning != 0 {
		left = append(left, "They own a space that others are in. Its other owners or its trustees have to replace them, and its admins are being told.")
	}
	if e&mesh.Trusted != 0 {
		left = append(left, "They are a trustee of a space, and so have a say in who owns it. Its trustees have to agree to another, and its admins are being told.")
	}
	if e&mesh.Unfollowed != 0 {
		left = append(left, "They are in a space that does not follow the list. Only its admins can remove them.")
	}
	if e&mesh.Regranted != 0 {
		left = append(left, "Someone has let them into a space again. Suspending them once more ends that.")
	}
	return left
}

// SetKeepers signs a change of keepers, and makes it once it has enough signatures.
func (s *Service) SetKeepers(ctx context.Context, req schema.KeepersRequest) (schema.MemberDecision, error) {
	if _, err := s.asKeeper(ctx); err != nil {
		return schema.MemberDecision{}, err
	} else if len(req.Keepers) == 0 || len(req.Keepers) > memberlist.MaxKeepers {
		return schema.MemberDecision{}, schema.Errorf(schema.CodeInvalid, "a list has 1 to %d keepers", memberlist.MaxKeepers)
	}
	keepers, barred, err := s.resolveKeepers(ctx, req.Keepers)
	if err != nil {
		return schema.MemberDecision{}, err
	}
	return s.amend(ctx, req.DropRetired, func(l *memberlist.List) (*memberlist.Entry, error) { return l.Amend(keepers, barred, s.Device) })
}

// amend signs the next charter, and makes it or proposes it.
func (s *Service) amend(ctx context.Context, dropRetired bool, sign func(*memberlist.List) (*memberlist.Entry, error)) (_ schema.MemberDecision, err error) {
	var e *memberlist.Entry
	s.Mesh.MemberList(func(l *memberlist.List) { e, err = sign(l) })
	if err == nil {
		e, err = s.seconded(e)
	}
	switch {
	case err != nil:
		return schema.MemberDecision{}, explain(err)
	case len(e.Signers()) >= s.charter().Need():
		return s.enactCharter(ctx, e, dropRetired)
	}
	if err := s.propose(ctx, e); err != nil {
		return schema.MemberDecision{}, err
	}
	return schema.MemberDecision{Proposed: true, Text: "Proposed. " + s.describeCharter(ctx, e, "would be")},
		schema.Errorf(schema.CodeTimeout, "nothing changes until a second keeper agrees").WithHint("the other keepers are being asked, and accept it under `harborline members`")
}

// resolveKeepers also returns their devices that are barred already, or retired.
func (s *Service) resolveKeepers(ctx context.Context, names []string) (keepers []identity.PersonID, barred []identity.DeviceID, _ error) {
	barred = slices.Clone(s.charter().Barred)
	for _, who := range names {
		card, err := s.Names.Grantee(who)
		if err == nil {
			card, err = s.freshCard(ctx, card.Person.String())
		}
		if err != nil {
			return nil, nil, err
		}
		if listing, err := s.listingOf(ctx, card.Person); err != nil {
			return nil, nil, err
		} else if card.Person != s.Device.Person() && (listing == nil || listing.Number < s.Suspensions(card.Person)) {
			return nil, nil, schema.Errorf(schema.CodeInvalid, "%q is not a member", input.Clip(who)).WithHint("list them first, with `harborline members add`")
		}
		keepers = append(keepers, card.Person)
		for _, notice := range card.Retirements {
			barred = append(barred, notice.Device())
		}
	}
	return keepers, barred, nil
}

func (s *Service) describeCharter(ctx context.Context, e *memberlist.Entry, verb string) string {
	var names []string
	for _, keeper := range e.Keepers {
		names = append(names, s.describe(ctx, keeper))
	}
	text, now := fmt.Sprintf("The keepers %s: %s.", verb, strings.Join(names, ", ")), s.charter()
	if e.Gateway != now.Gateway && e.Gateway == "" {
		text += " The cooperative has no gateway any more."
	} else if e.Gateway != now.Gateway {
		text += fmt.Sprintf(" Whatever members publish gets a web address at %s, whose operator can change what readers see there.", e.Gateway)
	}
	isNew := func(in []identity.DeviceID) func(identity.DeviceID) bool {
		return func(device identity.DeviceID) bool { return !slices.Contains(in, device) }
	}
	if slices.ContainsFunc(e.Barred, isNew(now.Barred)) {
		text += " Devices that they have retired can no longer sign."
	}
	if slices.ContainsFunc(now.Barred, isNew(e.Barred)) {
		text += " A device that was barred could sign again."
	}
	return text
}

// enactCharter first signs again the listings that would stop counting, so that no crash leaves anyone off the list.
func (s *Service) enactCharter(ctx context.Context, e *memberlist.Entry, dropRetired bool) (out schema.MemberDecision, _ error) {
	listings, err := s.all(ctx, memberlist.Search{})
	if err != nil {
		return out, err
	}
	var again []*memberlist.Entry
	for _, old := range listings {
		signer := old.Signers()[0]
		if e.IsKeeper(signer) || dropRetired && slices.ContainsFunc(e.Barred, signer.Contains) && !slices.Contains(e.Keepers, old.Person) {
			continue
		} else if !e.IsKeeper(s.Device.Chain()) {
			return out, schema.Errorf(schema.CodeForbidden, "the second signature has to be by a keeper who stays, who takes over the listings of those who leave").
				WithHint("add the new keepers first, and then propose to leave")
		}
		signed, err := memberlist.Sign(old.Statement, s.Device)
		if err != nil {
			return out, err
		}
		again = append(again, signed)
	}
	out.Text = s.describeCharter(ctx, e, "are now")
	if err := s.Mesh.PutMembers(ctx, again...); err != nil {
		return out, explain(err)
	} else if err := s.Mesh.PutMembers(ctx, e); err != nil {
		return out, explain(err)
	}
	return out, apitypes.DoneHere(explain(s.Mesh.SyncMembers(ctx)))
}

// ReceiveProposal keeps another keeper's proposal until this one has decided.
func (s *Service) ReceiveProposal(notice mesh.Notice) error {
	e, err := memberlist.Parse(notice.Payload)
	if err != nil || s.Membership.Get() == nil || e.Signers()[0] != notice.From {
		return nil //nolint:nilerr // it would be no better the next time
	}
	ctx, cancel := s.Life.Bound(s.Life.Ctx, syncWait)
	defer cancel()
	if err := s.Mesh.SyncMembers(ctx); err != nil {
		return err
	}
	a := asked{From: notice.From.Person(), Proposal: notice.Payload}
	if s.standing(a) == nil {
		return nil
	}
	a.Text = fmt.Sprintf("On %s the keeper %s asked you to ", notice.Posted.Local().Format(time.DateOnly), s.describe(ctx, a.From))
	if e.Kind == memberlist.Charter {
		a.Text += "agree to a change. " + s.describeCharter(ctx, e, "would be")
	} else {
		a.Text += "suspend " + s.describe(ctx, e.Person) + ". That ends their access in every space that follows the list."
	}
	return s.ask(codec.FormatID(e.ID()), a)
}

// standing returns a proposal ready for this keeper's signature, or nil if it has lapsed or is none.
func (s *Service) standing(a asked) (ready *memberlist.Entry) {
	if e, err := memberlist.ParseTrusted(a.Proposal); err == nil && a.From != s.Device.Person() {
		s.Mesh.MemberList(func(l *memberlist.List) {
			if l.Charter().IsKeeper(s.Device.Chain()) {
				ready, _ = l.Complete(e)
			}
		})
	}
	return ready
}
