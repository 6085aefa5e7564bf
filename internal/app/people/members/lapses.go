package members

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// LapseKind is the notice that tells a keeper of a decision that has stopped counting.
const LapseKind = "lapse"

// TellOfLapses passes each lapse that this peer sees on to the keepers, until ctx ends.
func (s *Service) TellOfLapses(ctx context.Context) {
	for {
		var failure error
		for _, raw := range s.Mesh.Lapses() {
			err := s.tellOfLapse(ctx, raw)
			if err == nil {
				err = s.Mesh.ForgetLapse(raw)
			}
			failure = cmp.Or(failure, err)
		}
		if failure != nil && await.Sleep(ctx, lapsePause) == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-s.Lapsed:
		}
	}
}

// tellOfLapse leaves it to others if this is the device of someone who neither signed it nor keeps the list.
func (s *Service) tellOfLapse(ctx context.Context, raw []byte) error {
	lapse := s.lacking(raw)
	if lapse == nil {
		return nil
	} else if s.IsKeeper() {
		return s.askAboutLapse(ctx, raw)
	}
	signed := slices.ContainsFunc(lapse.Decision().Signers(), func(by identity.Chain) bool { return by.Person() == s.Device.Person() })
	if !signed && s.Self.Role != mesh.RoleCommunity {
		return nil
	}
	return s.tellKeepers(ctx, LapseKind, raw)
}

// lacking reads a lapse, and returns nil unless the list has nothing in its place.
func (s *Service) lacking(raw []byte) (lacked memberlist.Lapse) {
	if lapse, err := memberlist.ParseLapse(raw); err == nil {
		s.Mesh.MemberList(func(l *memberlist.List) {
			if l.Lacks(lapse) {
				lacked = lapse
			}
		})
	}
	return lacked
}

// ReceiveLapse asks this keeper whether to sign a lost decision again.
func (s *Service) ReceiveLapse(notice mesh.Notice) error {
	if s.Membership.Get() == nil {
		return nil
	}
	ctx, cancel := s.Life.Bound(s.Life.Ctx, syncWait)
	defer cancel()
	if err := s.Mesh.SyncMembers(ctx); err != nil {
		return err
	}
	return s.askAboutLapse(ctx, notice.Payload)
}

func (s *Service) askAboutLapse(ctx context.Context, raw []byte) error {
	lapse := s.lacking(raw)
	if lapse == nil {
		return nil
	}
	lost := lapse.Decision()
	id := codec.FormatID(lost.ID())
	_, waiting := s.Asked.Lookup(id)
	if answered, _ := s.Declined.Lookup(id); answered || waiting && s.Asked.Get()[id].Lapse != nil {
		return nil
	}
	var signers []string
	for _, by := range lost.Signers() {
		signers = append(signers, s.describe(ctx, by.Person()))
	}
	what := "a suspension of " + s.describe(ctx, lost.Person) + "."
	if lost.Kind == memberlist.Charter {
		what = "a change of keepers. " + s.describeCharter(ctx, lost, "would be")
	}
	return s.ask(id, asked{From: lapse[0].Signers()[0].Person(), Lapse: raw, Text: fmt.Sprintf(
		"%s signed %s It does not count, since it crossed a change of keepers or was signed after one. Accept to sign it yourself.", strings.Join(signers, " and "), what)})
}

// signAgain makes a lost decision anew, which takes two keepers as any does.
func (s *Service) signAgain(lost *memberlist.Entry) func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error) {
	return func(ctx context.Context, answer schema.MemberAnswer) (schema.MemberDecision, error) {
		if lost.Kind == memberlist.Charter {
			return s.SetKeepers(ctx, schema.KeepersRequest{Keepers: apitypes.IDs(lost.Keepers), DropRetired: answer.DropRetired})
		}
		done, err := s.Suspend(ctx, schema.SuspendRequest{Who: lost.Person.String(), Waiting: answer.Waiting})
		return schema.MemberDecision{Proposed: done.State == schema.SuspensionProposed, Text: "Signed again.", Suspension: &done}, err
	}
}
