package mesh

import (
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"

	"harborline/internal/identity"
)

// outcasts are the expelled bridges that a device knows of. Its directory calls them only gone, and forgets them after a week.
type outcasts struct {
	mesh *Mesh
	keys atomic.Pointer[[]identity.DeviceID]
}

func openOutcasts(m *Mesh) *outcasts {
	o := &outcasts{mesh: m}
	o.keys.Store(new(readCache[[]identity.DeviceID](m, o.path())))
	return o
}

func (o *outcasts) path() string { return filepath.Join(o.mesh.config.Dir, "outcasts") }

func (o *outcasts) has(key identity.DeviceID) bool { return slices.Contains(*o.keys.Load(), key) }

// learn asks a home peer which of the bridges that are gone were expelled. Only the resident calls it.
func (o *outcasts) learn(ctx context.Context, call caller) {
	v := o.mesh.directory.view()
	gone := v.filter(func(l *listing) bool { return l.Gone && l.Advert.Bridge != "" && !o.has(l.key()) })
	if !o.mesh.config.UseBridges || len(gone) == 0 {
		return
	}
	r, err := call(ctx, &request{Expel: new(expelQuery)})
	if err != nil { // It asks again.
		return
	}
	for _, l := range gone {
		if v.provesExpelled(l.key(), r.Expelled[:min(len(r.Expelled), maxExpulsions)]) {
			keys := append(slices.Clone(*o.keys.Load()), l.key())
			keys = keys[max(0, len(keys)-maxListings):]
			o.keys.Store(&keys)
			o.mesh.saveCache(o.path(), keys)
		}
	}
}

// provesExpelled reports whether enough listed peers have signed against a key.
func (v *view) provesExpelled(key identity.DeviceID, heard []expulsion) bool {
	signers := map[identity.DeviceID]bool{}
	for _, x := range heard {
		if x.Of == key && v.find(x.By) != nil && identity.Verify(x.By, expelDomain, key[:], x.Signature) {
			signers[x.By] = true
		}
	}
	return len(signers) >= ExpelQuorum
}
