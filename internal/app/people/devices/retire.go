package devices

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// A retirement has two strengths. The notice on the person's card, which any
// peer relays into a space, locks the device out. A record that this person
// signs there also ends the grants that it made, apart from those reviewed and
// kept. Only the device that did the retiring signs, because of two such records
// the stricter wins.

// Retire locks a device out of every space, or with DryRun says what is at stake.
func (s *Service) Retire(ctx context.Context, req schema.RetireRequest) (schema.Retirement, error) {
	if err := s.Self.CheckManagesDevices(); err != nil {
		return schema.Retirement{}, err
	}
	target, err := s.resolveDevice(req.Device)
	if err != nil {
		return schema.Retirement{}, err
	}
	notice, err := s.retirementOf(target, req.Recovery)
	if err != nil {
		return schema.Retirement{}, err
	}
	if !s.Self.Card().HasRoomFor(notice) {
		return schema.Retirement{}, schema.Errorf(schema.CodeTooLarge, "nothing was changed: your card has %d retirements, which is the most", identity.MaxCardRetirements).
			WithHint("first retire a device that linked many of those, which frees their places; or have admins remove you, and start a new identity")
	}
	s.findOldGrants(ctx, req.Recovery)
	if req.DryRun {
		s.Life.Poll(ctx, reviewWait, func() bool { return !slices.ContainsFunc(s.Node.Spaces(), s.isCatchingUp) })
	}
	reviewed, err := input.ResolveAll(req.Reviewed, s.Names.Space)
	if err != nil {
		return schema.Retirement{}, err
	}
	var unsure []authority.SpaceID
	if !req.EndUnseenHosts {
		unsure = s.mayHaveUnseenHosts(ctx, target)
	}
	out := s.review(notice)
	if req.DryRun {
		return out, nil
	}
	if out.NewKey {
		return schema.Retirement{}, schema.Errorf(schema.CodeConflict, "this device was linked by that one, and would be retired with it").
			WithHint("give this device a key of its own first; `harborline device retire` does both")
	}
	keep, err := input.ResolveAll(req.Keep, func(text string) (authority.RecordID, error) {
		return input.ParseID[authority.RecordID]("grant ID", text)
	})
	if err != nil {
		return schema.Retirement{}, err
	}
	for i, reviewed := range out.Spaces {
		if space, _ := authority.ParseSpaceID(reviewed.Space); slices.Contains(req.KeepLeases, reviewed.Space) { // review wrote it
			s.takeOverLease(space, target.Device())
			out.Spaces[i].Lease = s.leaseAtStake(space, target.Device())
		}
	}
	for _, space := range unsure {
		if grants, _ := s.AtStake(space, target); len(grants) == 0 || slices.Contains(reviewed, space) {
			if err := s.Node.Cuts.PutOff(space, notice, keep); err != nil {
				return schema.Retirement{}, err
			}
		}
	}
	if !s.Self.Card().Retired(target) {
		s.Node.Cuts.NoteRetiring(notice)
	}
	s.planSalvage(target)
	if err := s.ExtendCard(identity.Card{Retirements: []identity.Retirement{notice}}); err != nil {
		return schema.Retirement{}, err
	}
	defer s.Upkeep.MarkAll()
	for i := range out.Spaces {
		space, _ := authority.ParseSpaceID(out.Spaces[i].Space) // review wrote it
		err = errors.Join(err, s.retireIn(space, notice, slices.Contains(reviewed, space) && !slices.Contains(unsure, space), keep, &out.Spaces[i]))
	}
	for _, space := range s.Node.Spaces() {
		err = errors.Join(err, s.relayFromOutside(space, notice))
	}
	return out, cmp.Or(err, apitypes.DoneHere(s.Node.Sync(ctx)))
}

// findOldGrants follows the grants that only a lost device was told of, since it is in those spaces too.
// Without the recovery code it does nothing: this device then linked the lost one, and was told of all that that was.
func (s *Service) findOldGrants(ctx context.Context, recoveryFile string) {
	if recovery, err := s.OwnRecovery(recoveryFile); err == nil && s.Self.IsEveryday() && s.Mesh.Status().Attached {
		ctx, cancel := s.Life.Bound(ctx, reviewWait)
		defer cancel()
		s.Life.LogFailure("reading earlier notices", s.Mesh.RecoverNotices(ctx, recovery))
	}
}

// relayFromOutside brings a retirement to a space that is kept off this device, where the person's other devices may still be.
func (s *Service) relayFromOutside(space authority.SpaceID, notice identity.Retirement) error {
	if !s.IsKeptOff(space, s.Device.Chain()) {
		return nil
	}
	return s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.RelayNotices(identity.Card{Retirements: []identity.Retirement{notice}})
	})
}

// retirementOf returns a notice that retires target and makes this device its agent.
func (s *Service) retirementOf(target identity.Chain, recoveryFile string) (identity.Retirement, error) {
	self := s.Device.ID()
	if target.Device() == self {
		return identity.Retirement{}, schema.Errorf(schema.CodeInvalid, "a device does not retire itself").
			WithHint("do it from another of your devices, which can then make the new keys")
	}
	for _, notice := range s.Self.Card().Retirements {
		if notice.Device() == target.Device() && notice.Names(self) {
			return notice, nil
		}
	}
	if target.Answers(self) {
		return s.Device.Retire(target, self)
	}
	recovery, err := s.OwnRecovery(recoveryFile)
	if err != nil {
		return identity.Retirement{}, err
	}
	return recovery.Retire(target, self)
}

// isCatchingUp reports whether a space's records are on their way. Without hosts its versions matter too, since this device vouches for those that it has.
func (s *Service) isCatchingUp(space authority.SpaceID) bool {
	hostless := false
	_ = s.Node.Graph(space, func(g *authority.Graph) { hostless = len(g.Hosts()) == 0 }) // One that has yet to come awaits its records.
	return s.Node.RecordFreshness(space).State.InProgress() || hostless && s.Node.SpaceFreshness(space).State.InProgress()
}

func (s *Service) hasCurrentRecords(space authority.SpaceID) bool {
	return s.Node.RecordFreshness(space).State.Current()
}

// AtStake returns the live grants that a device signed in a space, and whether its retirement there is not yet final.
func (s *Service) AtStake(space authority.SpaceID, target identity.Chain) (grants []authority.Grant, owed bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		if owed = g.Membership(s.Device.ID()) == authority.Member && !g.Reviewed(target); owed {
			grants = g.SignedBy(target.Device())
		}
	})
	return grants, owed
}

func (s *Service) review(notice identity.Retirement) schema.Retirement {
	out := schema.Retirement{
		Device: notice.Device().String(), NewKey: notice.Retires(s.Device.Chain()), Also: []schema.Device{}, Spaces: []schema.SpaceRetirement{},
	}
	out.Recovery, out.RecoveryUntil = s.recoveryCustody(notice.Chain())
	chains := s.ownDevices()
	for _, d := range s.List() {
		if id, _ := identity.ParseDeviceID(d.Device); !d.Retired && id != notice.Device() && notice.Retires(chains[id]) {
			out.Also = append(out.Also, d)
		}
	}
	for _, space := range s.Node.Spaces() {
		stale := !s.hasCurrentRecords(space) // asked first, so that it covers what is read next
		if grants, owed := s.AtStake(space, notice.Chain()); owed {
			out.Spaces = append(out.Spaces, schema.SpaceRetirement{
				Space: space.String(), Name: s.Catalog.ScopeNames(space)[space.Root()],
				Grants: apitypes.Grants(grants), Names: s.Names.In(space), Lease: s.leaseAtStake(space, notice.Device()), Stale: stale,
			})
		}
	}
	slices.SortFunc(out.Spaces, func(a, b schema.SpaceRetirement) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	return out
}

// retireIn makes a retirement final in a space, or only relays it.
func (s *Service) retireIn(space authority.SpaceID, notice identity.Retirement, final bool, keep []authority.RecordID, out *schema.SpaceRetirement) error {
	var before []authority.Grant
	card := s.Self.Card()
	if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if before = g.SignedBy(notice.Device()); !final {
			return g.Admit(card)
		}
		var kept []authority.RecordID
		for _, grant := range before {
			if slices.Contains(keep, grant.ID) {
				kept = append(kept, grant.ID)
			}
		}
		record, err := g.Retire(s.Device, notice, kept)
		if err == nil {
			out.Record = record.ID().String()
		}
		return records.One(record, err)
	}); err != nil {
		return err
	}
	out.Grants = apitypes.Grants(before)
	return s.Node.Graph(space, func(g *authority.Graph) {
		for i, grant := range before {
			out.Grants[i].Live = g.Live(grant.ID)
		}
	})
}

// FinishRetirements makes final, in a space that has arrived or changed since,
// those that leave nothing to review. It waits for current records: part of a graph
// can hide grants, which the record would then end unseen.
func (s *Service) FinishRetirements(space authority.SpaceID) (err error) {
	card := s.Self.Stored.Get()
	if card == nil {
		return nil
	}
	for _, notice := range card.Retirements {
		if !notice.Names(s.Device.ID()) {
			continue
		}
		if err = errors.Join(err, s.relayFromOutside(space, notice)); !s.hasCurrentRecords(space) || s.Node.Cuts.HasPutOff(space) {
			continue
		}
		err = errors.Join(err, s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
			if g.Membership(s.Device.ID()) != authority.Member || g.Reviewed(notice.Chain()) || len(g.SignedBy(notice.Device())) > 0 {
				return nil, nil
			}
			return records.One(g.Retire(s.Device, notice, nil))
		}))
	}
	return err
}

// RetirementProblems says what the status should about this person's devices and recovery file.
func (s *Service) RetirementProblems() (problems []string) {
	if s.Role != mesh.RoleDevice {
		return nil
	}
	if s.Contacts.IsRetired(s.Device.Chain()) {
		return []string{"this device has been retired"}
	}
	if refusal := s.offCard(); refusal != nil {
		problems = append(problems, refusal.Message+": "+refusal.Hint)
	}
	for _, d := range s.List() {
		if d.New {
			problems = append(problems, describeNewDevice(d))
		}
		if id, _ := identity.ParseDeviceID(d.Device); d.Retired && s.OwesSalvage(id) {
			problems = append(problems, "a retired device may be in spaces that this one has not heard of: go online, and if this stays, run `harborline device retire "+
				d.Device[:input.MinIDPrefix]+" --recovery-file FILE`")
		}
		if d.Unreviewed > 0 {
			problems = append(problems, "grants that a retired device made await review: run `harborline device retire "+d.Device[:input.MinIDPrefix]+"`")
		}
	}
	if problem := s.RecoveryProblem(); problem != "" {
		problems = append(problems, problem)
	}
	return append(problems, s.putOffProblems()...)
}

// HasRetired reports whether one of this person's devices is retired.
func (s *Service) HasRetired(device string) bool {
	return slices.ContainsFunc(s.List(), func(d schema.Device) bool { return d.Device == device && d.Retired })
}

// ConfirmRetirements waits for the retirements that are pending in a space. One that has not arrived cannot have them yet,
// and needs none if the person has been removed from it.
func (s *Service) ConfirmRetirements(ctx context.Context, status replicate.SpaceStatus, w schema.Waiting) (_ schema.Confirmation, confirmed bool) {
	if status.Membership == authority.Stranger {
		return schema.Confirmation{HeldBy: []schema.Holder{}}, !w.NoWait && s.Joining.IsLost(ctx, status.Space)
	}
	if status.Membership == authority.Member && s.Ledger.EnrolOwnDevices(status.Space) != nil { // It may have arrived only now.
		return schema.Confirmation{HeldBy: []schema.Holder{}}, false
	}
	pending := slices.DeleteFunc(slices.Clone(s.Ledger.PendingIn(status.Space)), func(r *authority.Record) bool { return r.Kind() != authority.KindRetire })
	if status.Membership == authority.Former && len(pending) == 0 {
		return schema.Confirmation{HeldBy: []schema.Holder{}}, true
	}
	if w.NoWait { // to learn whether it is confirmed all the same
		w = schema.Waiting{Timeout: 1}
	}
	confirmation, err := s.Ledger.ConfirmRecords(ctx, catalog.RootOf(status.Space), w, pending...)
	return confirmation, err == nil && !s.Node.Cuts.HasPutOff(status.Space)
}
