package check

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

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
	return xxhash.Sum64(slices.Concat(epoch[:], to[:]))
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

// keySources returns the epoch itself and the envelopes, any of which can give a device an epoch's key.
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
func (e *ending) takeStock(s *space, stock *Stock) {
	m, truth := e.machine, e.truths[s]
	versions, envelopes := e.name(s, stock)
	opened := map[key]bool{}
	for _, p := range s.peers() {
		if !slices.ContainsFunc(e.run.Peers, func(listed Peer) bool { return listed.Device == p.device }) {
			continue
		}
		st, _ := m.stand(s, p)
		w, synced := e.byDevice[p.device], m.synced(s, p)
		hosting := w != nil && truth.Host(p.device)
		disk, served := m.shelf(st, func(c *content) bool { return synced[c] }), m.shelf(st, w.lists)
		describe := func(id binID, items []*content, set Set, has func(*content) bool) {
			keys := map[key]bool{}
			for _, c := range items {
				if truth.Holds(p.device, c.Scope) && has(c) {
					keys[stockKey(c)] = true
				}
			}
			if set.Sketch = newSketch(keys, len(items)); len(keys) > 0 {
				stock.bin(id).add(set)
			}
		}
		serves := func(c *content) bool {
			x := served.extent(c)
			if x != noItem && x != whole {
				stock.Partial[keyOf(c.ID)] = max(stock.Partial[keyOf(c.ID)], x)
			}
			return x == whole
		}
		for id, items := range versions {
			if describe(id, items, Set{Disks: 1}, func(c *content) bool { return disk.extent(c) == whole }); hosting {
				describe(id, items, Set{Hosts: 1}, serves)
			}
		}
		if hosting {
			describe(s.envelopesBin(), envelopes, Set{Hosts: 1}, func(c *content) bool { return st.held[c] })
		}
		for epoch := range m.opened(p.device, st) {
			if w != nil && truth.DeviceLevel(p.device, m.items[epoch].Scope) >= model.Read {
				opened[epoch] = true
			}
		}
	}
	stock.Opened = slices.AppendSeq(stock.Opened, maps.Keys(opened))
}

// name sorts the versions and envelopes of a space into bins, and names those that were written here.
// The machine of one of the hosts names all, in case an author's machine has lost its histories.
func (e *ending) name(s *space, stock *Stock) (versions map[binID][]*content, envelopes []*content) {
	truth := e.truths[s]
	hosts := slices.DeleteFunc(truth.Devices(), func(device model.ID) bool { return !truth.Host(device) })
	namesAll := len(hosts) > 0 && e.machine.peers[keyOf(slices.MinFunc(hosts, func(a, b model.ID) int { return bytes.Compare(a[:], b[:]) }))] != nil
	versions = map[binID][]*content{}
	for _, c := range s.items {
		id := s.versionsBin(c)
		switch c.Kind {
		case item.Version:
			versions[id] = append(versions[id], c)
		case item.Envelope:
			id, envelopes = s.envelopesBin(), append(envelopes, c)
		default:
			continue
		}
		if e.saved[c] {
			stock.bin(id).Saved = append(stock.bin(id).Saved, stockKey(c))
		} else if namesAll || e.machine.wroteHere(c) {
			stock.bin(id).Others = append(stock.bin(id).Others, stockKey(c))
		}
	}
	return versions, envelopes
}

// stockKey names a version or an envelope. Any envelope of one epoch for one device is as good as another.
func stockKey(c *content) key {
	if c.Kind == item.Envelope {
		return envelopeKey(c.Epoch, c.To)
	}
	return keyOf(c.ID)
}
