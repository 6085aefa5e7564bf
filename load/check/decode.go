package check

import (
	"fmt"
	"time"

	"harborline/internal/authority"
	"harborline/load/check/model"
)

// This file is all that the checker's judgement takes from package authority:
// the fields of a record, and whether its signatures verify.

var kinds = map[authority.Kind]model.Kind{
	authority.KindGenesis: model.Genesis, authority.KindDevice: model.Device, authority.KindGroup: model.Group,
	authority.KindGrant: model.Grant, authority.KindRevoke: model.Revoke, authority.KindRemove: model.Remove,
	authority.KindRetire: model.Retire, authority.KindSetting: model.Setting, authority.KindHorizon: model.Horizon,
	authority.KindSuccession: model.Succession, authority.KindPolicy: model.Policy, authority.KindRoster: model.Roster,
	authority.KindFollow: model.Follow,
}

var levels = map[authority.Level]model.Level{
	authority.Hold: model.Hold, authority.Read: model.Read, authority.Comment: model.Comment, authority.Write: model.Write, authority.Admin: model.Admin,
}

func decodeRecord(raw []byte) (*model.Record, authority.SpaceID, error) {
	r, err := authority.ParseTrusted(raw)
	if err != nil {
		return nil, authority.SpaceID{}, err
	}
	if kinds[r.Kind()] == 0 {
		return nil, r.Space(), fmt.Errorf("the checker's model has no record of the kind %v", r.Kind())
	}
	m := &model.Record{
		ID: r.ID(), Kind: kinds[r.Kind()], Past: plainIDs(r.Past()), Signer: r.DeviceRecord(), Key: r.Signer(),
		Owners: plainIDs(r.Owners()), Person: r.Person(), Scope: r.Scope(), ToScope: r.Audience().Scope,
		Level: levels[r.Level()], CanShare: r.CanShare(), Relay: r.Relay(), Via: r.Via(), Target: r.Target(),
		Keep: plainIDs(r.Keep()), Overrides: plainIDs(r.Overrides()), OverridesPast: r.OverridesPast(), Lease: time.Duration(r.Lease()) * time.Second,
		Trustees: plainIDs(r.Charter().Trustees.People), Need: r.Charter().Trustees.Need + r.Policy().Hosts, Term: r.Term(), Follows: plainIDs(r.Follows()), Approvers: plainIDs(r.Approvers()),
		Learner: r.Learner(), Hosts: plainIDs(r.ApprovingHosts()), Replaceable: plainIDs(r.Policy().Replaceable),
	}
	m.Team, m.Lifts, m.MemberList = r.Team(), r.Lifts(), r.Followed()
	m.ListsGrants, m.Successor = r.Kind() == authority.KindGrant && r.Heritable(), r.Successor()
	m.Promotes = r.Kind() == authority.KindSuccession && r.Rules() != 0
	if s := r.Suspension(); s != nil {
		m.MemberList, m.Suspension = s.List, s.Number
	}
	if roster := r.Roster(); roster.Number > 0 {
		m.Term, m.Number, m.After, m.Listed, m.Electors = roster.ID(), roster.Number, roster.Follows, plainIDs(roster.Hosts), plainIDs(r.Electors())
	}
	if chain := r.Chain(); !chain.IsZero() {
		m.Person, m.Chain = chain.Person(), plainIDs(chain.Devices())
	}
	return m, r.Space(), nil
}

func verifyRecord(raw []byte) error {
	_, err := authority.Parse(raw)
	return err
}
