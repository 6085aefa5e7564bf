package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// A retirement has two strengths. The notice on the person's card, which any
// peer relays into a space, locks the device out. A record that this person
// signs there also ends the grants that it made, apart from those reviewed and
// kept. Only the device that did the retiring signs, because of two such records
// the stricter wins.

// RetireDevice locks a device out of every space, or with DryRun says what is at stake.
func (p *Peer) RetireDevice(ctx context.Context, req client.RetireRequest) (client.Retirement, error) {
	if err := p.checkManagesDevices(); err != nil {
		return client.Retirement{}, err
	}
	target, err := p.resolveDevice(req.Device)
	if err != nil {
		return client.Retirement{}, err
	}
	notice, err := p.retirementOf(target, req.Recovery)
	if err != nil {
		return client.Retirement{}, err
	}
	if req.DryRun {
		p.poll(ctx, reviewWait, func() bool { return !slices.ContainsFunc(p.node.Spaces(), p.awaitsRecords) })
	}
	out := p.review(notice)
	if req.DryRun {
		return out, nil
	}
	if out.NewKey {
		return client.Retirement{}, client.Errorf(client.CodeConflict, "this device was linked by that one, and would be retired with it").
			WithHint("give this device a key of its own first; `harborline device retire` does both")
	}
	keep, err := resolveAll(req.Keep, func(text string) (authority.RecordID, error) { return parseID[authority.RecordID]("grant ID", text) })
	if err != nil {
		return client.Retirement{}, err
	}
	reviewed, err := resolveAll(req.Reviewed, p.resolveSpace)
	if err != nil {
		return client.Retirement{}, err
	}
	if err := p.extendCard(identity.Card{Retirements: []identity.Retirement{notice}}); err != nil {
		return client.Retirement{}, err
	}
	defer p.upkeep.markAll()
	for i := range out.Spaces {
		space, _ := authority.ParseSpaceID(out.Spaces[i].Space) // review wrote it
		err = errors.Join(err, p.retireIn(space, notice, slices.Contains(reviewed, space), keep, &out.Spaces[i]))
	}
	return out, cmp.Or(err, p.node.Sync(ctx))
}

// retirementOf returns a notice that retires target and makes this device its agent.
func (p *Peer) retirementOf(target identity.Chain, recoveryFile string) (identity.Retirement, error) {
	self := p.device.ID()
	if target.Device() == self {
		return identity.Retirement{}, client.Errorf(client.CodeInvalid, "a device does not retire itself").
			WithHint("do it from another of your devices, which can then make the new keys")
	}
	for _, notice := range p.Card().Retirements {
		if notice.Device() == target.Device() && notice.Names(self) {
			return notice, nil
		}
	}
	if target.Answers(self) {
		return p.device.Retire(target, self)
	}
	recovery, err := p.ownRecovery(recoveryFile)
	if err != nil {
		return identity.Retirement{}, err
	}
	return recovery.Retire(target, self)
}

func (p *Peer) awaitsRecords(space authority.SpaceID) bool {
	return p.node.RecordFreshness(space).State.InProgress()
}

func (p *Peer) hasCurrentRecords(space authority.SpaceID) bool {
	return p.node.RecordFreshness(space).State.Current()
}

// atStake returns the live grants that a device signed in a space, and whether its retirement there is not yet final.
func (p *Peer) atStake(space authority.SpaceID, target identity.Chain) (grants []authority.Grant, owed bool) {
	_ = p.node.Graph(space, func(g *authority.Graph) {
		if owed = g.Membership(p.device.ID()) == authority.Member && !g.Reviewed(target); owed {
			grants = g.SignedBy(target.Device())
		}
	})
	return grants, owed
}

func (p *Peer) review(notice identity.Retirement) client.Retirement {
	out := client.Retirement{
		Device: notice.Device().String(), NewKey: notice.Retires(p.device.Chain()), Also: []client.Device{}, Spaces: []client.SpaceRetirement{},
	}
	out.Recovery, out.RecoveryUntil = p.recoveryCustody(notice.Chain())
	chains := p.ownDevices()
	for _, d := range p.Devices() {
		if id, _ := identity.ParseDeviceID(d.Device); !d.Retired && id != notice.Device() && notice.Retires(chains[id]) {
			out.Also = append(out.Also, d)
		}
	}
	for _, space := range p.node.Spaces() {
		stale := !p.hasCurrentRecords(space) // asked first, so that it covers what is read next
		if grants, owed := p.atStake(space, notice.Chain()); owed {
			out.Spaces = append(out.Spaces, client.SpaceRetirement{
				Space: space.String(), Name: p.scopeNames(space)[space.Root()],
				Grants: describeGrants(grants), Names: p.namesIn(space), Stale: stale,
			})
		}
	}
	slices.SortFunc(out.Spaces, func(a, b client.SpaceRetirement) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	return out
}

// retireIn makes a retirement final in a reviewed space, and relays it into any other.
func (p *Peer) retireIn(space authority.SpaceID, notice identity.Retirement, reviewed bool, keep []authority.RecordID, out *client.SpaceRetirement) error {
	if !reviewed {
		return p.enrolOwnDevices(space)
	}
	var before []authority.Grant
	if err := p.change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		before = g.SignedBy(notice.Device())
		var kept []authority.RecordID
		for _, grant := range before {
			if slices.Contains(keep, grant.ID) {
				kept = append(kept, grant.ID)
			}
		}
		record, err := g.Retire(p.device, notice, kept)
		if err == nil {
			out.Record = record.ID().String()
		}
		return one(record, err)
	}); err != nil {
		return err
	}
	out.Grants = describeGrants(before)
	return p.node.Graph(space, func(g *authority.Graph) {
		for i, grant := range before {
			out.Grants[i].Live = g.Live(grant.ID)
		}
	})
}

// finishRetirements makes final, in a space that has arrived or changed since,
// those that leave nothing to review. It waits for current records: part of a graph
// can hide grants, which the record would then end unseen.
func (p *Peer) finishRetirements(space authority.SpaceID) (err error) {
	card := p.card.Get()
	if card == nil {
		return nil
	}
	for _, notice := range card.Retirements {
		if !notice.Names(p.device.ID()) || !p.hasCurrentRecords(space) {
			continue
		}
		err = errors.Join(err, p.change(space, func(g *authority.Graph) ([]*authority.Record, error) {
			if g.Membership(p.device.ID()) != authority.Member || g.Reviewed(notice.Chain()) || len(g.SignedBy(notice.Device())) > 0 {
				return nil, nil
			}
			return one(g.Retire(p.device, notice, nil))
		}))
	}
	return err
}

// retirementProblems says what the status should about this person's devices and recovery file.
func (p *Peer) retirementProblems() (problems []string) {
	if p.role != mesh.RoleDevice {
		return nil
	}
	if p.isRetired(p.device.Chain()) {
		return []string{"this device has been retired"}
	}
	for _, d := range p.Devices() {
		if d.New {
			problems = append(problems, describeNewDevice(d))
		}
		if d.Unreviewed > 0 {
			problems = append(problems, "grants that a retired device made await review: run `harborline device retire "+d.Device[:minIDPrefix]+"`")
		}
	}
	if problem := p.RecoveryProblem(); problem != "" {
		problems = append(problems, problem)
	}
	return problems
}
