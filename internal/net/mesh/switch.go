package mesh

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/identity"
)

var errLeftNetwork = errors.New("that peer is of a network which this device has left")

// SwitchTo moves a device to the network of some seeds, and reports whether it has. It does nothing
// if none of them answers, or if that network has a peer in common with the device's own.
func (m *Mesh) SwitchTo(ctx context.Context, seeds []Seed) bool {
	answers, err := canvass[*reply]{
		peers: seeds,
		width: 1,
		try: func(ctx context.Context, seed Seed) (*reply, error) {
			r, _, err := m.ask(ctx, seed, &request{Compare: &comparison{Detail: outline, Buckets: newView(nil).buckets[outline]}})
			return r, err
		},
	}.run(ctx, m.timing.hedge)
	if err != nil || !m.directory.leaveFor(answers[0].Listings) {
		return false
	}
	m.seeds.mu.Lock()
	m.seeds.list = slices.Clone(seeds)
	m.seeds.mu.Unlock()
	if l := m.resident.current(); l != nil {
		l.close()
	}
	_ = m.bootstrap(ctx) // the resident tries again
	return true
}

// HasLeft reports whether a peer is of a network that [Mesh.SwitchTo] has left in this run.
func (m *Mesh) HasLeft(peer identity.DeviceID) bool {
	d := m.directory
	d.editing.Lock()
	defer d.editing.Unlock()
	return d.left != nil && d.left.find(peer) != nil
}

// leaveFor empties the directory if it lists none of another's peers. From then on it follows no peer that it did list.
func (d *directory) leaveFor(other []listing) (left bool) {
	d.edit(func(e *draft) {
		if left = len(other) > 0 && !e.before.listsAny(other); left {
			d.left, e.listings = e.before, nil
		}
	})
	return left
}

func (v *view) listsAny(listings []listing) bool {
	return slices.ContainsFunc(listings, func(l listing) bool { return l.wellFormed() && v.find(l.key()) != nil })
}
