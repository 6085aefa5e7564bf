package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/layout"
)

// A space's first hosts end with a signed retire that has not seen them. So an owner's device that cannot tell whether
// a space has any only relays the notice, and puts its signature off until it can. Until then:
//
//  1. it revokes each other grant that the retire would end, in the same step in which that arrives;
//  2. it casts no vote, which would make the hosts' appointments void; and
//  3. the retirement is pending.

// putOff are a space's retirements that have been put off, whether or not they have been signed since.
type putOff struct {
	space *space
	list  []retirement
	// busy is set while it applies records of its own.
	busy bool
}

// retirement is a notice, with the grants that its agent chose to keep.
type retirement struct {
	notice identity.Retirement
	keep   []authority.RecordID
}

// PutOff comes before a notice is relayed into a space. This node signs the retire when a roster arrives, or at [Cuts.SignPutOff].
func (cs *Cuts) PutOff(id authority.SpaceID, notice identity.Retirement, keep []authority.RecordID) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err == nil {
		n.disk.storeMark(append(layout.StateMark(layout.TagPutOff, id, keep), notice.Marshal()...))
		s.putOff.note(retirement{notice, keep})
		s.putOff.follow()
	}
	return err
}

// StillPutOff returns the retirements that this node has yet to sign in each space.
func (cs *Cuts) StillPutOff() (notices map[authority.SpaceID][]identity.Retirement) {
	n := cs.node
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		for _, r := range s.putOff.unsigned() {
			collect.Put(&notices, s.id, append(notices[s.id], r.notice))
		}
	}
	return notices
}

// HasPutOff reports whether it has any to sign in one space.
func (cs *Cuts) HasPutOff(id authority.SpaceID) bool {
	n := cs.node
	n.lock()
	defer n.unlock()
	return n.spaces[id] != nil && n.spaces[id].putOff.any()
}

// SignPutOff follows the finding that a retired device gave a space no hosts that are unknown here.
func (cs *Cuts) SignPutOff(id authority.SpaceID, device identity.DeviceID) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return err
	}
	return s.putOff.each(func(r retirement) error {
		if r.notice.Device() != device {
			return nil
		}
		return s.putOff.sign(r)
	})
}

func (po *putOff) note(r retirement) {
	po.list = append(slices.DeleteFunc(po.list, func(old retirement) bool { return old.notice.Device() == r.notice.Device() }), r)
}

func (po *putOff) restore(r *flat.Reader) error {
	keep := flat.Keys[authority.RecordID](r)
	notice, err := identity.ParseTrustedRetirement(r.Rest())
	if err == nil {
		po.note(retirement{notice, keep})
	}
	return err
}

func (po *putOff) unsigned() []retirement {
	g := po.space.graph
	return slices.DeleteFunc(slices.Clone(po.list), func(r retirement) bool {
		return g == nil || !g.Retired(r.notice.Chain()) || g.Reviewed(r.notice.Chain())
	})
}

// relayedBy reports whether a record relays one of the retirements. Whoever built it, it is this device's cut.
func (po *putOff) relayedBy(r *authority.Record) bool {
	return slices.ContainsFunc(po.list, func(own retirement) bool {
		return r.Kind() == authority.KindRetire && r.Signer() == identity.DeviceID{} && r.Chain().Device() == own.notice.Device()
	})
}

func (po *putOff) any() bool { return len(po.unsigned()) > 0 }

func (po *putOff) each(do func(retirement) error) (err error) {
	if po.busy || po.space.n.opening {
		return nil
	}
	po.busy = true
	for _, r := range po.unsigned() {
		err = errors.Join(err, do(r))
	}
	po.busy = false
	return err
}

// follow follows any change of the graph. If a grant withstands its revoke, the retire is signed, whatever becomes of the hosts.
func (po *putOff) follow() {
	s := po.space
	err := po.each(func(r retirement) error {
		if len(s.graph.Roster().Hosts) == 0 && !r.hostsAreVoid(s.graph) && po.revokeUnkept(r) {
			return nil
		}
		return po.sign(r)
	})
	if err != nil {
		s.n.cfg.Log.Error("cannot finish a retirement", "error", err)
	}
}

// hostsAreVoid reports whether another owner's vote has ended the hosts already, so that there is nothing to wait for.
func (r retirement) hostsAreVoid(g *authority.Graph) bool {
	return slices.ContainsFunc(g.Void(), func(id authority.RecordID) bool {
		return g.Record(id).Appoints() && g.Record(id).Signer() == r.notice.Device()
	})
}

// sort divides the grants that are at stake. Appointments stay, as they do in a space whose hosts had accepted them.
func (r retirement) sort(g *authority.Graph) (kept, unkept []authority.RecordID) {
	for _, grant := range g.SignedBy(r.notice.Device()) {
		if slices.Contains(r.keep, grant.ID) || g.Record(grant.ID).Appoints() {
			kept = append(kept, grant.ID)
		} else {
			unkept = append(unkept, grant.ID)
		}
	}
	return kept, unkept
}

// revokeUnkept reports whether none is left.
func (po *putOff) revokeUnkept(r retirement) bool {
	s := po.space
	_, unkept := r.sort(s.graph)
	for _, id := range unkept {
		if revoke, err := s.graph.Revoke(s.n.cfg.Device, id, false); err != nil || s.apply([]*authority.Record{revoke}, nil) != nil {
			break
		}
	}
	_, unkept = r.sort(s.graph)
	return len(unkept) == 0
}

func (po *putOff) sign(r retirement) error {
	s := po.space
	kept, _ := r.sort(s.graph)
	retire, err := s.graph.Retire(s.n.cfg.Device, r.notice, kept)
	if err != nil {
		return err
	}
	return s.apply([]*authority.Record{retire}, nil)
}
