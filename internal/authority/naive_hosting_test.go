package authority

import (
	"cmp"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// This file is the oracle's rule set 3.

// Rule 14.
func (n *naive) policy() Policy {
	standing := slices.DeleteFunc(n.records.ofKind(KindPolicy), func(p *Record) bool {
		unaware := recordSet{}
		for id, r := range n.records {
			if n.past(r)[p.ID()] == nil {
				unaware[id] = r
			}
		}
		return retired(n.records[p.DeviceRecord()].Chain(), unaware) || !n.ownerAmong(n.author(p), n.past(p), unaware)
	})
	latest := slices.DeleteFunc(slices.Clone(standing), func(p *Record) bool {
		return slices.ContainsFunc(standing, func(later *Record) bool { return n.past(later)[p.ID()] != nil })
	})
	if len(latest) == 0 {
		return Policy{}
	}
	return slices.MinFunc(latest, func(a, b *Record) int {
		return cmp.Or(cmp.Compare(a.Policy().Hosts, b.Policy().Hosts), codec.CompareIDs(a.ID(), b.ID()))
	}).Policy()
}

func makesHost(grant *Record) bool {
	return grant.Level() == Hold && !grant.Relay() && !grant.Learner()
}

// Rule 15. An unfounded record has no backers.
func (n *naive) backers(r *Record) (backers []*Record) {
	then := n.only(r.Past()...)
	policy, now := then.policy(), then.now()
	if policy.Hosts == 0 || r.Kind() == KindRevoke && !n.records[r.Target()].ByHosts() && !slices.Contains(policy.Replaceable, r.Target()) {
		return nil
	}
	hosting, approving := map[identity.PersonID]bool{}, map[identity.PersonID]bool{}
	for _, chain := range now.chains {
		for _, grant := range now.grants {
			if makesHost(grant) && grant.Person() == chain.Person() {
				if hosting[chain.Person()] = true; slices.Contains(r.ApprovingHosts(), chain.Device()) {
					approving[chain.Person()], backers = true, append(backers, grant)
				}
			}
		}
	}
	if len(approving) < 2 || 2*len(approving) <= len(hosting) {
		return nil
	}
	return backers
}

func (n *naive) unfounded(r *Record) bool { return r.ByHosts() && n.backers(r) == nil }

// Rule 16.
func (n *naive) undermines(cut, grant *Record) bool {
	return grant.ByHosts() && n.past(cut)[grant.ID()] == nil && slices.ContainsFunc(n.backers(grant), func(backer *Record) bool {
		resigns := (cut.Kind() == KindRevoke || cut.Kind() == KindRemove) && !cut.ByHosts() && n.author(cut) == backer.Person()
		return !resigns && n.kills(cut, backer)
	})
}
