package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A relay passes a space's live writes on to readers. Its grant is a hold grant with a mark, so the
// rules answer for it as they do for a host. But it keeps no copy, and counts in no majority.

func (x *grant) makesHost() bool { return x.level == Hold && x.record.Appoints() }

// Appoints reports whether a record is a hold grant that is neither a relay's nor a learner's.
func (r *Record) Appoints() bool { return r.level == Hold && !r.Relay() && !r.Learner() }

// onlyRelays reports whether p has no part in the space but a relay's. A place on the roster counts among the live grants.
func (p *person) onlyRelays() bool {
	if p.owner() || !p.hosting(liveOnly) {
		return false
	}
	var relays int32
	for _, x := range p.grants {
		if x.live() && x.record.Relay() {
			relays++
		}
	}
	return relays == p.liveGrants
}

// Relays returns the members' devices that have a relay's grant and no other, in order.
func (g *Graph) Relays() []identity.DeviceID {
	if g.relays == nil {
		g.relays = deviceIDs(g.holderDevices(), func(e *enrolment) bool {
			return e.member() && !slices.ContainsFunc(g.enrolmentsOf(e.chain.Device()), func(other *enrolment) bool {
				return other.member() && !other.person.onlyRelays()
			})
		})
	}
	return g.relays
}

// IsRelay reports whether a device is one of Relays.
func (g *Graph) IsRelay(id identity.DeviceID) bool {
	_, found := slices.BinarySearchFunc(g.Relays(), id, codec.CompareIDs)
	return found
}

// FormerRelays returns the devices whose person was made a relay but that are no members now, in order.
func (g *Graph) FormerRelays() []identity.DeviceID {
	return deviceIDs(g.holderDevices(), func(e *enrolment) bool {
		return !e.member() && slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.record.Relay() })
	})
}
