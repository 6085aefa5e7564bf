package mesh

import (
	"path/filepath"
	"slices"
	"sync"

	"harborline/internal/identity"
)

// guests are community peers of other networks that an owner has introduced, so that the hosts of one space can
// dial each other. Only their addresses are used: they are not gossiped, proposed as hosts or given mail.
type guests struct {
	mesh *Mesh
	save job

	mu   sync.Mutex
	list []guest // oldest first
}

type guest struct {
	_      struct{} `cbor:",toarray"`
	Advert advert
	// Wanted is set once this peer has looked for it. Anyone can introduce keys, and those do not displace it.
	Wanted bool
}

func openGuests(m *Mesh) *guests {
	g := &guests{mesh: m}
	g.list, g.save = readCache[[]guest](m, g.path()), m.saving(g.write)
	return g
}

func (g *guests) path() string { return filepath.Join(g.mesh.config.Dir, "guests") }

func (g *guests) write() {
	g.mu.Lock()
	list := slices.Clone(g.list)
	g.mu.Unlock()
	g.mesh.saveCache(g.path(), list)
}

func (g *guests) index(key identity.DeviceID) int {
	return slices.IndexFunc(g.list, func(other guest) bool { return other.Advert.Key == key })
}

func (g *guests) add(heard []listing) {
	for _, l := range heard[:min(len(heard), maxHosts)] {
		if l.wellFormed() && l.signed() {
			g.put(l.Advert)
		}
	}
}

func (g *guests) put(a advert) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := g.index(a.Key); i >= 0 {
		if old := &g.list[i]; a.Serial > old.Advert.Serial {
			if old.Advert = a; old.Wanted {
				g.save.kick()
			}
		}
		return
	}
	if len(g.list) >= maxGuests {
		i := max(0, slices.IndexFunc(g.list, func(old guest) bool { return !old.Wanted }))
		g.list = slices.Delete(g.list, i, i+1)
	}
	g.list = append(g.list, guest{Advert: a})
}

func (g *guests) address(key identity.DeviceID) (string, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := g.index(key)
	if i < 0 {
		return "", false
	}
	if !g.list[i].Wanted {
		g.list[i].Wanted = true
		g.save.kick()
	}
	return g.list[i].Advert.Address, true
}
