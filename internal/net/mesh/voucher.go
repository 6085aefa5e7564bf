package mesh

import (
	"context"
	"maps"
	"sync"

	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// A peer that is restored from an old backup has forgotten the members that came since, and may know none.
// So each member keeps every other's signed word that it is one, and shows it with its gossip.

const voucherDomain = "harborline mesh member"

// voucher is a peer's signature of a key that is on its roster.
type voucher = [64]byte

// vouchers are those that this peer has been given, by their signers.
type vouchers struct {
	mesh *Mesh

	mu   sync.Mutex
	from map[identity.DeviceID]voucher
}

func openVouchers(m *Mesh) *vouchers {
	vs := &vouchers{mesh: m, from: map[identity.DeviceID]voucher{}}
	maps.Copy(vs.from, readCache[map[identity.DeviceID]voucher](m, vs.path()))
	return vs
}

func (vs *vouchers) path() string { return vs.mesh.config.RosterFile + ".vouchers" }

// of returns a peer's voucher for this one, or nil.
func (vs *vouchers) of(peer identity.DeviceID) *voucher {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v, found := vs.from[peer]; found {
		return &v
	}
	return nil
}

// collect asks a member for its voucher, unless that is here. After a failure the next round asks again.
func (vs *vouchers) collect(ctx context.Context, peer Seed) {
	m, self := vs.mesh, vs.mesh.config.Device.ID()
	if vs.of(peer.Key) != nil || !m.roster.knows(peer.Key) {
		return
	}
	r, err := m.pool.to(peer)(ctx, &request{Vouch: true})
	if err != nil || r.Voucher == nil || !identity.Verify(peer.Key, voucherDomain, self[:], *r.Voucher) {
		return
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.from[peer.Key] = *r.Voucher
	if err := m.writeState(vs.path(), vs.from, osfile.Durable); err != nil {
		m.log.Warn("cannot save the network's members", "error", osfile.Cause(err))
	}
}

// vouchFor answers collect.
func (r *roster) vouchFor(asker identity.DeviceID) *reply {
	if !r.knows(asker) || !r.believes(asker) {
		return &reply{Refusal: errPolicy}
	}
	return &reply{Voucher: new(r.mesh.config.Device.Sign(voucherDomain, asker[:]))}
}

// recall puts a member back on the roster if it shows this peer's own voucher, and reports whether it is believed then.
func (r *roster) recall(asker identity.DeviceID, shown *voucher) bool {
	return shown != nil && identity.Verify(r.mesh.config.Device.ID(), voucherDomain, asker[:], *shown) && r.add(Seed{Key: asker}) == nil && r.believes(asker)
}
