package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
)

// The user has the ID of a save that was made again and never sent. So this device keeps, for good, what stands for each.

// Placed is a version, and where it is.
type Placed struct {
	Space    authority.SpaceID
	Resource item.ResourceID
	Version  item.ID
	// Differs is set if it stands for a version that had other bytes.
	Differs bool
}

// remade pairs those versions.
type remade struct {
	now map[item.ID]Placed
	was map[item.ID][]item.ID
}

func (r *remade) add(old item.ID, as Placed) {
	collect.Put(&r.now, old, as)
	collect.Put(&r.was, as.Version, append(r.was[as.Version], old))
}

// restore reads a TagRemade.
func (r *remade) restore(space authority.SpaceID, from *flat.Reader) {
	r.add(from.Key(), Placed{space, from.Key(), from.Key(), from.Bool()})
}

// Remake stores what stands for a version, before that is dropped.
func (ws *Writes) Remake(old item.ID, as Placed) error {
	ws.node.lock()
	defer ws.node.unlock()
	b := flat.AppendKey(flat.AppendKey(flat.AppendKey(layout.Meta(layout.TagRemade, as.Space, 97), old), as.Resource), as.Version)
	_, err := ws.node.disk.append(flat.AppendBool(b, as.Differs))
	if err == nil {
		ws.settling.remade.add(old, as)
	}
	return err
}

// Remade returns the version that stands for one: itself, unless [Writes.Remake] has named another.
func (ws *Writes) Remade(version Placed) Placed {
	ws.node.lock()
	defer ws.node.unlock()
	for {
		next, found := ws.settling.remade.now[version.Version]
		if !found {
			return version
		}
		next.Differs = next.Differs || version.Differs
		version = next
	}
}

// AllRemade returns the versions for which others stand.
func (ws *Writes) AllRemade() (all []item.ID) {
	ws.node.lock()
	defer ws.node.unlock()
	for old := range ws.settling.remade.now {
		all = append(all, old)
	}
	return all
}

// StandsFor returns the versions that one stands for, directly or in turn.
func (ws *Writes) StandsFor(version item.ID) []item.ID {
	ws.node.lock()
	defer ws.node.unlock()
	all := slices.Clone(ws.settling.remade.was[version])
	for i := 0; i < len(all); i++ {
		all = append(all, ws.settling.remade.was[all[i]]...)
	}
	return all
}
