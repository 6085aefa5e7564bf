package replicate

import (
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// What a peer holds changes, so an erasure that is harmful today may look harmless tomorrow. A refusal is therefore
// signed, and travels like any item. These sign one, unless they have carried the erasure out or know of a host that has:
//
//  1. its signer, on giving it up and showing its targets again;
//  2. a host that finds that a writer's order overreaches;
//  3. a host that holds the refusal of either.
//
// Where there are no hosts, the owners' devices sign in their place.
// Any one host can bring an erasure into force, so it is refused only once every host since has signed. Until then it is pending.
// Nobody waits for a thinning, and its targets are superseded whenever it is carried out, so it gets no refusals.

func (o *order) refusedBy(device identity.DeviceID) bool {
	return slices.Contains(o.entry.scope.erasures.refusals[o.entry.id], device)
}

// opposed reports whether the order has a refusal that counts. No host has a say against an admin.
func (o *order) opposed() bool {
	g := o.entry.scope.s.graph
	return o.overreached || slices.ContainsFunc(o.entry.scope.erasures.refusals[o.entry.id], func(by identity.DeviceID) bool {
		return by == o.entry.signer.device || (g.IsHost(by) || slices.Contains(g.FormerHosts(), by)) && !o.byAdmin()
	})
}

// dormant reports whether the order has no effect here, and no host is known to have acted on it.
func (o *order) dormant() bool {
	return o.stage < hidden && o.reach == noReach && !o.reportedBy(byHostEver) && !o.reportedBy(byLiveAdmin)
}

// refused reports whether no host will ever carry the order out.
func (o *order) refused() bool {
	if leader := o.leader(); leader != nil && leader.refused() {
		return o.dormant()
	}
	silent := func(host identity.DeviceID) bool { return !o.refusedBy(host) }
	return o.opposed() && o.dormant() && !slices.ContainsFunc(o.judges(), silent)
}

// judges returns the hosts that could carry the order out, or could have: one that was dismissed since may yet hand in its report.
func (o *order) judges() []identity.DeviceID {
	s := o.entry.scope.s
	hosts := s.pending.voters().All()
	if s.hostless() {
		hosts = o.entry.scope.ownersDevices()
	}
	return append(hosts, slices.Concat(o.formerHosts()...)...)
}

// formerHosts returns each set of hosts whose time has ended, and had not when the order was signed.
func (o *order) formerHosts() (sets [][]identity.DeviceID) {
	s := o.entry.scope.s
	for _, t := range s.voting.past.terms {
		if !s.graph.Covers(o.heads, t.EndedBy) {
			sets = append(sets, t.Hosts)
		}
	}
	return sets
}

func (o *order) owesRefusal() bool {
	s := o.entry.scope.s
	return o.Extent != item.Thinned && o.Extent != item.Missing && !o.refusedBy(s.n.self) && (o.entry.own() || s.judges() && o.opposed() || o.agreedTooLate()) &&
		o.dormant() && !o.awaitsLeader()
}

// answerOwed signs the refusals or the consents that this node owes. Their orders stay open, so a failure is tried again.
func (sc *scope) answerOwed(kind item.Kind, date []byte, owes func(*order) bool) {
	var owed []item.ID
	for _, o := range sc.erasures.open {
		if owes(o) {
			owed = append(owed, o.entry.id)
		}
	}
	if len(owed) > 0 && sc.answer(kind, date, owed) == nil {
		sc.s.n.disk.wantSync()
	}
}
