package hosting

import (
	"slices"

	"harborline/internal/app/spaces/records"
	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// PolicyRecords returns what lets all of a space's present hosts replace each other: nothing if it has none, or if they may.
func (s *Service) PolicyRecords(g *authority.Graph) ([]*authority.Record, error) {
	return s.policyRecordsFor(g, g.Appointed())
}

// policyRecordsFor returns what lets a space's hosts replace the chosen ones among them, and no others.
func (s *Service) policyRecordsFor(g *authority.Graph, chosen []identity.DeviceID) ([]*authority.Record, error) {
	if len(g.Appointed()) == 0 {
		return nil, nil
	}
	var replaceable []authority.RecordID
	for _, grant := range records.HoldGrants(g, chosen) {
		if grant.EndedBy == nil && !grant.Relay {
			replaceable = append(replaceable, grant.ID)
		}
	}
	return s.grantPolicy(g, replaceable)
}

// grantPolicy returns a policy for the network as it is now, unless that one is in force.
func (s *Service) grantPolicy(g *authority.Graph, replaceable []authority.RecordID) ([]*authority.Record, error) {
	old := g.Policy()
	policy := authority.Policy{Hosts: max(old.Hosts, s.WantedHosts()), Replaceable: codec.SortIDs(slices.Clone(replaceable))}
	if s.Self.IsAlias { // the hosts cannot know which peers a source's space must keep off
		policy.Among = s.farthest(g)
	}
	if old.Hosts == policy.Hosts && slices.Equal(old.Replaceable, policy.Replaceable) && slices.Equal(old.Among, policy.Among) {
		return nil, nil
	}
	r, err := g.SetPolicy(s.Device, policy)
	return []*authority.Record{r}, err
}

// farthest returns a space's hosts, and a few spare peers that have least to do with this person's other identities.
func (s *Service) farthest(g *authority.Graph) []identity.DeviceID {
	var ranked []mesh.Seed
	for _, e := range replacehosts.Ranking(s.Mesh.Directory(), g.Space(), g.Owners(), authority.Policy{}) {
		ranked = append(ranked, mesh.Seed{Key: e.Key})
	}
	among, unwelcome, circle := slices.Clone(g.Appointed()), g.Unwelcome(), s.Circle()
	inside := func(key identity.DeviceID) bool { return circle[key] == mesh.Insider }
	for _, seed := range circle.Farthest(ranked) {
		if len(among) < len(g.Appointed())+sparePeers && !slices.Contains(unwelcome, seed.Key) && (!inside(seed.Key) || slices.ContainsFunc(g.Appointed(), inside)) {
			among = append(among, seed.Key)
		}
	}
	return codec.SortIDs(among)
}

// hasSpare reports whether a policy leaves the hosts a peer to choose.
func (s *Service) hasSpare(g *authority.Graph, policy authority.Policy) bool {
	unwelcome := g.Unwelcome()
	return slices.ContainsFunc(replacehosts.Ranking(s.Mesh.Directory(), g.Space(), g.Owners(), policy), func(e mesh.Entry) bool { return !slices.Contains(unwelcome, e.Key) })
}

// withdrawPolicy returns what stops a space's hosts from replacing each other, and ends the learners that they would have promoted.
func (s *Service) withdrawPolicy(g *authority.Graph) ([]*authority.Record, error) {
	if !g.Policy().InForce() {
		return nil, nil
	}
	r, err := g.SetPolicy(s.Device, authority.Policy{})
	if err != nil {
		return nil, err
	}
	cuts, err := s.dismissal(g, slices.DeleteFunc(g.Learners(), func(id identity.DeviceID) bool { return slices.Contains(g.Appointed(), id) })...)
	return append(cuts, r), err
}
