package check

import (
	"maps"
	"math/bits"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// Stock is what the peers of a machine hold at the end. The stocks of all machines add up.
type Stock struct {
	Versions map[key]Copies `json:"versions,omitempty"`
	// Keys has the epochs that a connected reader can open, and the envelopeKey of each envelope on a host that is up.
	Keys []key `json:"keys,omitempty"`
}

// Copies counts the peers that have a version with all that it needs: its ancestors, all their blobs and epochs, and the records that they cite.
type Copies struct {
	// Hosts are up, and list those blobs. Disks are of permitted peers, up or not, on which an fsync has covered it all.
	Hosts int `json:"hosts,omitempty"`
	Disks int `json:"disks,omitempty"`
	// Best is how much of it the best host that is up has.
	Best extent `json:"best,omitempty"`
}

func (c Copies) plus(other Copies) Copies {
	return Copies{c.Hosts + other.Hosts, c.Disks + other.Disks, max(c.Best, other.Best)}
}

// extent is how much a peer has of what a version needs.
type extent uint8

const (
	noItem extent = iota
	noAncestor
	noBlob
	noEpoch
	noRecord
	whole
)

func (x extent) lack() string {
	return map[extent]string{noItem: "the item", noAncestor: "an ancestor", noBlob: "a blob", noEpoch: "an epoch", noRecord: "a record"}[x]
}

func envelopeKey(epoch item.ID, to identity.DeviceID) key {
	return keyOf(epoch) ^ bits.RotateLeft64(keyOf(to), 32)
}

// shelf is one peer's items in one space.
type shelf struct {
	standing
	machine *machine
	// complete says whether the blobs of an item that it has stored count.
	complete func(*content) bool
	extents  map[*content]extent
}

func (m *machine) shelf(st standing, complete func(*content) bool) shelf {
	return shelf{st, m, complete, map[*content]extent{}}
}

func (s shelf) extent(c *content) extent {
	if c == nil || !s.held[c] && !s.listed[c] {
		return noItem
	}
	x, known := s.extents[c]
	if known {
		return x
	}
	if x = s.least(needs(c)); !s.held[c] || !s.complete(c) {
		x = min(x, noBlob)
	} else if !s.view.HasAll(c.heads) {
		x = min(x, noRecord)
	}
	s.extents[c] = x
	return x
}

// least is the extent of the worst of some items that another needs. It passes over those that an erasure names.
func (s shelf) least(needed []item.ID) extent {
	least := whole
	for _, id := range needed {
		c := s.machine.items[keyOf(id)]
		switch x := s.extent(c); {
		case x != noItem:
			least = min(least, x)
		case s.orders.items[id]:
			least = min(least, s.least(s.machine.givenUp.parents[keyOf(id)]))
		case c != nil && c.Kind == item.Epoch:
			least = min(least, noEpoch)
		default:
			return noAncestor
		}
	}
	return least
}

// synced returns the items of a peer's current life that are on its disk.
func (m *machine) synced(s *space, p *peerHistory) map[*content]bool {
	l, synced := p.lives[len(p.lives)-1], map[*content]bool{}
	for _, i := range s.trails[l] {
		if e := l.events[i]; e.Kind == evStored {
			synced[m.items[e.A]] = e.C&flagReplayed != 0 || l.durableAt(e.B) != never
		}
	}
	return synced
}

// opened returns the epochs whose keys a device has: those that are sealed to it, and all that they hold.
func (m *machine) opened(device identity.DeviceID, st standing) map[key]bool {
	var todo []item.ID
	for c := range st.held {
		switch {
		case c.Kind == item.Envelope && (c.To == device || c.ForOwners() && st.view.OwnersDevice(device)):
			todo = append(todo, c.Epoch)
		case c.Kind == item.Epoch:
			if past := c.space.rules.Past(c.heads); c.Author == device || past != nil && past.OwnersDevice(device) {
				todo = append(todo, c.ID)
			}
		}
	}
	opened := map[key]bool{}
	for ; len(todo) > 0; todo = todo[1:] {
		if k := keyOf(todo[0]); !opened[k] && st.held[m.items[k]] {
			opened[k], todo = true, append(todo, m.items[k].Parents...)
		}
	}
	return opened
}

// keySources returns the entries of a Stock's Keys, any of which can give a device an epoch's key.
func (s *space) keySources(epoch item.ID, to identity.DeviceID) []key {
	holders := map[item.ID][]item.ID{}
	for _, c := range s.items {
		if c.Kind == item.Epoch {
			for _, earlier := range c.Parents {
				holders[earlier] = append(holders[earlier], c.ID)
			}
		}
	}
	sources := map[key]bool{keyOf(epoch): true}
	for todo := []item.ID{epoch}; len(todo) > 0; todo = todo[1:] {
		if k := envelopeKey(todo[0], to); !sources[k] {
			sources[k], todo = true, append(todo, holders[todo[0]]...)
		}
	}
	return slices.Sorted(maps.Keys(sources))
}

// takeStock adds what this machine holds of a space. A peer that the run does not list has been destroyed.
// On several machines a version is counted only where its author or a host is, since it may have thousands of readers.
func (e *ending) takeStock(s *space, stock *Stock) {
	m, truth := e.machine, e.truths[s]
	found, keys := map[*content]Copies{}, map[key]bool{}
	for _, p := range s.peers() {
		if !slices.ContainsFunc(e.run.Peers, func(listed Peer) bool { return listed.Device == p.device }) {
			continue
		}
		st, _ := m.stand(s, p)
		w, synced := e.byDevice[p.device], m.synced(s, p)
		hosting := w != nil && truth.Host(p.device)
		disk, served := m.shelf(st, func(c *content) bool { return synced[c] }), m.shelf(st, w.lists)
		for _, c := range s.items {
			switch {
			case !truth.Holds(p.device, c.Scope):
			case c.Kind == item.Envelope && hosting && st.held[c]:
				keys[envelopeKey(c.Epoch, c.To)] = true
			case c.Kind == item.Version:
				here := Copies{Disks: int(flagIf(disk.extent(c) == whole, 1))}
				if hosting {
					here.Best = served.extent(c)
					here.Hosts = int(flagIf(here.Best == whole, 1))
				}
				found[c] = found[c].plus(here)
			}
		}
		for epoch := range m.opened(p.device, st) {
			if w != nil && truth.DeviceLevel(p.device, m.items[epoch].Scope) >= model.Read {
				keys[epoch] = true
			}
		}
	}
	for c, copies := range found {
		if copies.Best != noItem || m.wroteHere(c) {
			stock.Versions[keyOf(c.ID)] = copies
		}
	}
	stock.Keys = slices.AppendSeq(stock.Keys, maps.Keys(keys))
}
