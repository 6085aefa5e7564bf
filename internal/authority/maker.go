package authority

import "harborline/internal/identity"

// Maker returns a record's signer, or for a device record that of the grant which it rests on.
func (g *Graph) Maker(r *Record) identity.DeviceID {
	if grant := g.Record(r.Target()); r.Kind() == KindDevice && grant != nil {
		return grant.Signer()
	}
	return r.Signer()
}
