package members

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// asked is a notice that waits for an answer. It has one of a Welcome, a Proposal, a Lapse and a Dropped listing.
type asked struct {
	From     identity.PersonID `json:"from"`
	Text     string            `json:"text"`
	Welcome  *Membership       `json:"welcome,omitempty"`
	Proposal []byte            `json:"proposal,omitempty"`
	Lapse    []byte            `json:"lapse,omitempty"`
	Dropped  []byte            `json:"dropped,omitempty"`
}

// question is one that stands now, with what accepting it does.
type question struct {
	schema.MemberQuestion
	accept func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error)
}

// errTooManyAsked leaves a notice in the mailbox. It comes again once the user has answered others.
var errTooManyAsked = errors.New("too many questions about the list of members are waiting")

func (s *Service) ask(id string, a asked) error {
	err := s.Asked.Edit(func(all map[string]asked) error {
		maps.DeleteFunc(all, func(key string, old asked) bool {
			return key == id || old.Welcome == nil && s.standing(old) == nil && s.lacking(old.Lapse) == nil && s.overtaken(old) == nil && s.dropped(old.Dropped) == nil
		})
		offers, fromSender := 0, 0
		for _, old := range all {
			if old.Welcome != nil {
				offers++
			} else if old.From == a.From {
				fromSender++
			}
		}
		if a.Welcome != nil && offers >= maxOffers || fromSender >= maxQuestionsEach {
			return errTooManyAsked
		}
		all[id] = a
		return nil
	})
	s.Watchers.Publish(events.Happening{Kind: schema.EventNotice})
	return err
}

// ReceiveWelcome asks a person whom a keeper has listed whether to join. For a member it is only news of their listing.
func (s *Service) ReceiveWelcome(notice mesh.Notice) error {
	m, listing, err := parseMembership(notice.Payload, s.Device.Person())
	if err != nil || s.checkMayJoin() != nil {
		return nil //nolint:nilerr // it would be no better the next time
	}
	if old := s.Membership.Get(); old != nil && slices.Equal(old.First, m.First) {
		ctx, cancel := s.Life.Bound(s.Life.Ctx, syncWait)
		defer cancel()
		return cmp.Or(s.Mesh.SyncMembers(ctx), s.keepListing(listing))
	}
	sender := "The person " + schema.Names(nil).Of(notice.From.Person().String()) + ", who is not in your contacts,"
	if contact, known := s.Contacts.Table.Lookup(notice.From.Person()); known {
		sender = "Your contact " + contact.Name
	}
	id := sha256.Sum256(codec.Marshal([]any{listing.Under, m.Secret, m.Name, notice.From.Person()}))
	return s.ask(codec.FormatID(id), asked{From: notice.From.Person(), Welcome: &m, Text: fmt.Sprintf(
		"%s has put you on the list of members of %q. If you join, what members share with you arrives without asking, and the list's keepers can suspend people from the spaces that you own.",
		sender, m.Name)})
}

// questions returns those that stand, in an order that lasts.
func (s *Service) questions() (all []question) {
	joined := s.Membership.Get()
	for id, a := range s.Asked.Get() {
		q := question{MemberQuestion: schema.MemberQuestion{ID: id, Text: a.Text}}
		if proposed := s.standing(a); proposed != nil {
			q.Kind, q.accept = schema.QuestionSuspend, s.second(a)
			if proposed.Kind == memberlist.Charter {
				q.Kind = schema.QuestionKeepers
			}
		} else if lapse := s.lacking(a.Lapse); lapse != nil && s.IsKeeper() {
			if q.Kind, q.accept = schema.QuestionSuspend, s.signAgain(lapse.Decision()); lapse.Decision().Kind == memberlist.Charter {
				q.Kind = schema.QuestionKeepers
			}
		} else if proposed := s.overtaken(a); proposed != nil {
			q.Kind, q.accept = schema.QuestionSuspend, s.signAgain(proposed)
			q.Text += " The keepers have changed since, so accepting proposes it anew."
		} else if listing := s.dropped(a.Dropped); listing != nil && s.IsKeeper() {
			q.Kind, q.accept = schema.QuestionList, s.listAgain(listing)
		} else if a.Welcome != nil && (joined == nil || !slices.Equal(joined.First, a.Welcome.First)) {
			q.Kind, q.accept = schema.QuestionJoin, s.takeOffer(*a.Welcome)
		} else {
			continue
		}
		all = append(all, q)
	}
	if joined != nil && s.dropped(joined.Listing) != nil {
		id := codec.FormatID(sha256.Sum256(joined.Listing))
		if declined, _ := s.Declined.Lookup(id); !declined {
			all = append(all, question{MemberQuestion: schema.MemberQuestion{ID: id, Kind: schema.QuestionWarning,
				Text: "The keepers have changed, and the one who listed you has left. If no other has listed you within two minutes, this device asks them to."}})
		}
	}
	for _, space := range s.Node.Spaces() {
		all = append(all, s.questionsIn(space)...)
	}
	slices.SortFunc(all, func(a, b question) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID)) })
	return all
}

// takeOffer joins only the list that the network carries, and only if the keepers have listed this person.
func (s *Service) takeOffer(m Membership) func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error) {
	return func(ctx context.Context, _ schema.MemberAnswer) (out schema.MemberDecision, _ error) {
		if old := s.Membership.Get(); old != nil {
			return out, schema.Errorf(schema.CodeExists, "you are on the list of %q already", old.Name).WithHint("`harborline members leave` forgets it")
		}
		first, err := memberlist.ParseTrusted(m.First)
		if err == nil {
			err = s.Mesh.KeepMemberList(first, true)
		}
		if err == nil {
			err = s.Mesh.SyncMembers(ctx)
		}
		if err == nil {
			err = s.checkListed(ctx, m)
		}
		if err != nil {
			return out, cmp.Or(s.Resume(), explain(err))
		}
		return schema.MemberDecision{Text: fmt.Sprintf("You have joined %s.", m.Name)}, s.join(m)
	}
}

// checkListed also shows that the secret is the list's, since anyone who has seen a listing could send it with another.
func (s *Service) checkListed(ctx context.Context, m Membership) error {
	s.showListing(ctx, m)
	listing, err := s.listingOf(ctx, s.Device.Person())
	if err == nil && (listing == nil || m.Secret.Open(listing) == "") {
		return mesh.ErrNotListed
	}
	return err
}

func (s *Service) second(a asked) func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error) {
	return func(ctx context.Context, answer schema.MemberAnswer) (schema.MemberDecision, error) {
		if _, err := s.asKeeper(ctx); err != nil {
			return schema.MemberDecision{}, err
		}
		proposed := s.standing(a)
		if proposed == nil {
			return schema.MemberDecision{}, explain(memberlist.ErrOutOfStep)
		}
		e, err := proposed.Countersign(s.Device)
		if err != nil {
			return schema.MemberDecision{}, err
		} else if e.Kind == memberlist.Charter {
			return s.enactCharter(ctx, e, answer.DropRetired)
		}
		done, err := s.enactSuspension(ctx, e, answer.Waiting)
		return schema.MemberDecision{Text: s.describe(ctx, e.Person) + " is suspended.", Suspension: &done}, err
	}
}

// questionsIn returns what suspensions leave for an admin of a space to see to.
func (s *Service) questionsIn(space authority.SpaceID) (all []question) {
	var fallout []authority.Fallout
	var leaderless []authority.Grant
	var owners, trustees []identity.PersonID
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived asks nothing.
		if g.Rules() >= authority.RulesWithMembers && g.DeviceLevel(s.Device.ID(), space.Root()) == authority.Admin {
			fallout, leaderless = g.Fallout(), g.Leaderless()
		}
		if g.DeviceLevel(s.Device.ID(), space.Root()) == authority.Admin { // Also in a space that follows no list.
			owners, trustees = slices.Clone(g.Owners()), trusteesOf(g)
		}
	})
	unconcerned := func(p identity.PersonID) bool { return p == s.Device.Person() || s.Suspensions(p) == 0 }
	owners, trustees = slices.DeleteFunc(owners, unconcerned), slices.DeleteFunc(trustees, unconcerned)
	if len(fallout)+len(leaderless)+len(owners)+len(trustees) == 0 {
		return nil
	}
	names, place := s.Names.In(space), s.Catalog.ScopePath(catalog.RootOf(space))
	add := func(kind schema.MemberQuestionKind, about any, text string, accept func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error)) {
		id := questionID(space, about)
		if declined, _ := s.Declined.Lookup(id); !declined {
			all = append(all, question{schema.MemberQuestion{ID: id, Kind: kind, Text: text}, accept})
		}
	}
	for _, f := range fallout {
		lost := s.withoutSuspended(space, f.Lost)
		var clauses []string
		for _, grant := range lost {
			clauses = append(clauses, grant.Text(apitypes.Words(names)))
		}
		text := "The keepers have suspended %s, and these lost their access in %q with them: %s."
		if !f.Suspended {
			text = "%s stopped leading %q on a device that had not heard whom they had added, so these lost their place too: %s."
		}
		if len(lost) > 0 {
			add(schema.QuestionRestore, grantIDs(lost), fmt.Sprintf(text+" Accept to grant it again in your own name.",
				names.Of(f.Person.String()), place, strings.Join(clauses, "; ")), s.restore(space, lost))
		}
	}
	for _, owner := range owners {
		add(schema.QuestionWarning, []any{owner, s.Suspensions(owner)}, fmt.Sprintf(
			"The keepers have suspended %s, which does not touch an owner. If they are to lose %q, its other owners or its trustees have to replace them.", names.Of(owner.String()), place), nil)
	}
	for _, trustee := range trustees {
		add(schema.QuestionWarning, []any{"trustee", trustee, s.Suspensions(trustee)}, fmt.Sprintf(
			"The keepers have suspended %s, who is still a trustee of %q and so has a say in who owns it. Name other trustees, to which the present ones have to agree.", names.Of(trustee.String()), place), nil)
	}
	for _, grant := range leaderless {
		add(schema.QuestionWarning, grant.ID, fmt.Sprintf("The team %q has no lead left in %q, so those who leave it keep their access there. Let the team in again by a present lead's card, or remove it.",
			names.Of(grant.Team.String()), names.Of(grant.Scope.String())), nil)
	}
	return all
}

func questionID(space authority.SpaceID, about any) string {
	return codec.FormatID(sha256.Sum256(codec.Marshal([]any{space, about})))
}

// settle keeps a question from being asked again.
func (s *Service) settle(id string) error {
	return s.Declined.Edit(func(declined map[string]bool) error {
		declined[id] = true
		return nil
	})
}

func grantIDs(grants []authority.Grant) (ids []authority.RecordID) {
	for _, grant := range grants {
		ids = append(ids, grant.ID)
	}
	return ids
}

// withoutSuspended drops the grants whose person has been suspended since. A space has no record of that if they were dead by then.
func (s *Service) withoutSuspended(space authority.SpaceID, grants []authority.Grant) []authority.Grant {
	lifts := map[authority.RecordID]uint64{}
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone asks nothing.
		for _, grant := range grants {
			lifts[grant.ID] = g.Record(grant.ID).Lifts()
		}
	})
	return slices.DeleteFunc(grants, func(grant authority.Grant) bool { return lifts[grant.ID] < s.Suspensions(grant.To.Person) })
}

// restore grants again what some grants of the fallout gave, but not to those who have left their team since.
func (s *Service) restore(space authority.SpaceID, lost []authority.Grant) func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error) {
	return func(ctx context.Context, _ schema.MemberAnswer) (out schema.MemberDecision, _ error) {
		leavers, err := s.Teams.Leavers(ctx, space, lost)
		if err != nil {
			return out, err
		}
		hasLeft := func(id authority.RecordID) bool { return slices.Contains(leavers, id) }
		restored, err := s.Access.Restore(ctx, space, slices.DeleteFunc(grantIDs(lost), hasLeft))
		if out.Text = fmt.Sprintf("%d of the %d grants were made again.", restored, len(lost)); len(leavers) > 0 && !apitypes.Failed(err) {
			out.Text += fmt.Sprintf(" %d were to people who have left their team.", len(leavers))
			err = cmp.Or(err, s.settle(questionID(space, slices.DeleteFunc(grantIDs(lost), func(id authority.RecordID) bool { return !hasLeft(id) }))))
		}
		return out, err
	}
}

// Answer accepts or declines a question.
func (s *Service) Answer(ctx context.Context, answer schema.MemberAnswer) (out schema.MemberDecision, err error) {
	prefix := strings.ToLower(strings.TrimSpace(answer.ID))
	found := slices.DeleteFunc(s.questions(), func(q question) bool { return len(prefix) < input.MinIDPrefix || !strings.HasPrefix(q.ID, prefix) })
	if err := input.CheckWaiting(answer.Waiting); err != nil {
		return out, err
	} else if len(found) != 1 {
		return out, schema.Errorf(schema.CodeNotFound, "no question %q is waiting", input.Clip(answer.ID)).WithHint("`harborline members` lists those that are")
	}
	q := found[0]
	a, isNotice := s.Asked.Lookup(q.ID)
	switch {
	case answer.Accept && q.accept == nil:
		return out, schema.Errorf(schema.CodeInvalid, "that is a warning, with nothing to accept").WithHint("decline it once you have seen to it")
	case answer.Accept:
		if out, err = q.accept(ctx, answer); apitypes.Failed(err) || !isNotice {
			return out, err
		}
	case !isNotice:
		return schema.MemberDecision{Text: "Declined."}, s.settle(q.ID)
	default:
		out.Text = "Declined. The sender is not told."
	}
	if a.Lapse != nil { // Other peers will tell of it too.
		err = cmp.Or(err, s.settle(q.ID))
	}
	return out, cmp.Or(err, s.Asked.Delete(q.ID))
}
