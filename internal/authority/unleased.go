package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A host that has had a lease of none serves until it hears otherwise, and a dead one is just as silent as one that is disconnected.
// Only a person can tell them apart. They give such a host up by revoking its appointment again, when it is out already.
// No rule reads any of this.

// MayServeWithoutEnd reports whether a former host may have had a held setting of no lease, and nobody has given it up.
func (g *Graph) MayServeWithoutEnd(host identity.DeviceID, setting RecordID) bool {
	removal := g.Removal(host)
	precedes := func(later RecordID) bool {
		return !slices.ContainsFunc(removal, func(id RecordID) bool { return id == later || !g.Covers([]RecordID{later}, id) })
	}
	if g.Record(setting).Lease() != NoLease || precedes(setting) || slices.Contains(g.AbandonedHosts(), host) {
		return false
	}
	appointments := g.appointmentsOf(host)
	return len(appointments) > 0 && !slices.ContainsFunc(appointments, func(x *grant) bool {
		return slices.ContainsFunc(slices.Collect(g.touching(x)), func(c *cut) bool {
			return c.record.kind == KindRevoke && !c.record.ByHosts() && g.IsOwner(c.record.Signer()) && precedes(c.record.id)
		})
	})
}

// AppointedBefore reports whether a present or former host has an appointment that had not seen a held record.
func (g *Graph) AppointedBefore(host identity.DeviceID, id RecordID) bool {
	predates := g.predates(id)
	return slices.ContainsFunc(g.appointmentsOf(host), func(x *grant) bool { return predates(x.at) })
}

func (g *Graph) appointmentsOf(host identity.DeviceID) (grants []*grant) {
	for _, e := range g.enrolmentsOf(host) {
		grants = append(grants, slices.DeleteFunc(slices.Clone(e.person.grants), func(x *grant) bool { return !x.makesHost() })...)
	}
	return grants
}

// HostsWithoutEnd returns the former hosts for which [Graph.MayServeWithoutEnd] holds by any setting. It reads every record.
func (g *Graph) HostsWithoutEnd() []identity.DeviceID {
	var settings []RecordID
	for i := range g.Len() {
		if r := g.At(i); r.kind == KindSetting {
			settings = append(settings, r.id)
		}
	}
	return slices.DeleteFunc(slices.Clone(g.FormerHosts()), func(host identity.DeviceID) bool {
		return !slices.ContainsFunc(settings, func(id RecordID) bool { return g.MayServeWithoutEnd(host, id) })
	})
}

// GiveUp returns an owner's record that gives up such a host.
func (g *Graph) GiveUp(signer *identity.Device, host identity.DeviceID) (*Record, error) {
	appointments := g.appointmentsOf(host)
	if len(appointments) == 0 || !g.IsOwner(signer.ID()) {
		return nil, forbidden("only an owner can give up a former host")
	}
	return g.Revoke(signer, appointments[0].record.id, false)
}
