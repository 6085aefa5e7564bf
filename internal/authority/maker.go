package authority

import "harborline/internal/identity"

// Maker returns a record's signer, or for a device record that of the grant which it rests on.
func (g *Graph) Maker(r *Record) identity.DeviceID {
	if grant := g.Record(r.Target()); r.Kind() == KindDevice && grant != nil {
		return grant.Signer()
	}
	return r.Signer()
}

// Makers returns, in order, the devices that may have made a cut: its signer, and the agents that its notice names, if those are enrolled.
func (g *Graph) Makers(r *Record) []identity.DeviceID {
	if r.Notice() == nil {
		return []identity.DeviceID{r.Signer()}
	}
	return deviceIDs(g.enrolments, func(e *enrolment) bool { return e.chain.Device() == r.Signer() || r.Notice().Names(e.chain.Device()) })
}
