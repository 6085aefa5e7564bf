package history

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

func (o *Order) refusedBy(device identity.DeviceID) bool {
	return slices.Contains(o.Entry.Scope.Erasures.refusals[o.Entry.ID], device)
}

// opposed reports whether the order has a refusal that counts. Nobody else has a say against an admin.
func (o *Order) opposed() bool {
	g := o.Entry.Scope.Space.auth.Graph()
	return o.overreached || slices.ContainsFunc(o.Entry.Scope.Erasures.refusals[o.Entry.ID], func(by identity.DeviceID) bool {
		return by == o.Entry.Signer.Device || (g.IsHost(by) || g.IsOwner(by) || slices.Contains(g.FormerHosts(), by)) && !o.byAdmin()
	})
}

// dormant reports whether the order has no effect here, and no host is known to have acted on it.
func (o *Order) dormant() bool {
	return o.Stage < Hidden && o.reach == noReach && !o.reportedBy(byHostEver) && !o.reportedBy(byLiveAdmin)
}

// refused reports whether no host will ever carry the order out.
func (o *Order) refused() bool {
	if leader := o.leader(); leader != nil && leader.refused() {
		return o.dormant()
	}
	silent := func(host identity.DeviceID) bool { return !o.refusedBy(host) }
	return o.opposed() && o.dormant() && !slices.ContainsFunc(o.judges(), silent)
}

// judges returns the hosts that could carry the order out, or could have: one that was dismissed since may yet hand in its report.
func (o *Order) judges() []identity.DeviceID {
	s := o.Entry.Scope.Space
	hosts := s.auth.Voters().All()
	if s.Hostless() {
		hosts = o.Entry.Scope.ownersDevices()
	}
	return append(hosts, slices.Concat(o.formerHosts()...)...)
}

// formerHosts returns each set of hosts whose time has ended, and had not when the order was signed.
func (o *Order) formerHosts() (sets [][]identity.DeviceID) {
	s := o.Entry.Scope.Space
	for _, t := range s.auth.FormerTerms() {
		if !s.auth.Graph().Covers(o.heads, t.EndedBy) {
			sets = append(sets, t.Hosts)
		}
	}
	return sets
}

func (o *Order) owesRefusal() bool {
	s := o.Entry.Scope.Space
	return o.Extent != item.Thinned && o.Extent != item.Missing && !o.refusedBy(s.n.self) && (o.Entry.Own() || s.judges() && o.opposed() || o.agreedTooLate()) &&
		o.dormant() && !o.awaitsLeader()
}

// answerOwed signs the refusals or the consents that this node owes. Their orders stay open, so a failure is tried again.
func (sc *Scope) answerOwed(kind item.Kind, date []byte, owes func(*Order) bool) {
	var owed []item.ID
	for _, o := range sc.Erasures.Open {
		if owes(o) {
			owed = append(owed, o.Entry.ID)
		}
	}
	if len(owed) > 0 && sc.answer(kind, date, owed) == nil {
		sc.Space.n.disk.WantSync()
	}
}
