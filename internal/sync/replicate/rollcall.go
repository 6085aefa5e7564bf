package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// rollCall brings the retirement of an owner's device to every member of a space without hosts.
// That device can give the space a host of its own, and a member who hears of that first calls no colleague again.
type rollCall struct {
	// retire is the latest that this device has signed as an owner's, or zero.
	retire authority.RecordID
	// told are the members that have shown that they have it.
	told []identity.DeviceID
}

// note follows the addition of a record.
func (rc *rollCall) note(s *space, r *authority.Record) {
	if r.Kind() == authority.KindRetire && r.Signer() == s.n.self && s.graph.IsOwner(s.n.self) {
		*rc = rollCall{retire: r.ID()}
	}
}

func (rc *rollCall) call(rt *routes) {
	s := rt.space
	if rc.retire == (authority.RecordID{}) || len(s.graph.Hosts()) > 0 {
		return
	}
	for _, c := range s.channels {
		if !slices.Contains(rc.told, c.link.peer) && s.graph.Covers(c.records.known, rc.retire) {
			rc.told = append(rc.told, c.link.peer)
		}
	}
	untold := slices.DeleteFunc(slices.Clone(rt.members), func(member identity.DeviceID) bool { return slices.Contains(rc.told, member) })
	for _, member := range untold[:min(len(untold), directReach)] {
		rt.join(member, protocol.Full, otherBackoff)
	}
}
