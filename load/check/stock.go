package check

import "slices"

// Stock is what the peers of a machine hold at the end. A version may be on thousands of disks, so only one or two
// machines name it, and all describe what their peers have by sketches.
type Stock struct {
	Bins map[binID]*Bin `json:"bins,omitempty"`
	// Partial has the versions of which a host that is up has something, but not all.
	Partial map[key]extent `json:"partial,omitempty"`
	// Opened has the epochs that a connected reader can open.
	Opened []key `json:"opened,omitempty"`
}

// binID names the versions of a scope, or the envelopes of a space.
type binID uint64

// versionsBin takes the space and the scope as digests name them.
func versionsBin(space uint64, scope uint32) binID { return binID(space<<digestShift ^ uint64(scope)) }

func (s *space) versionsBin(c *content) binID {
	return versionsBin(keyOf(s.id)>>digestShift, uint32(keyOf(c.Scope)))
}

func (s *space) envelopesBin() binID { return ^binID(keyOf(s.id)) }

// Bin is one machine's part of what a binID names.
type Bin struct {
	// Saved names the versions that were saved here and must survive, and Others whatever else it falls to this machine to name.
	Saved  []key `json:"saved,omitempty"`
	Others []key `json:"others,omitempty"`
	Sets   []Set `json:"sets,omitempty"`
}

// Set is what some peers have of a bin. A version counts only with all that it needs: its ancestors, all their blobs and epochs, and the records that they cite.
type Set struct {
	Sketch sketch `json:"sketch"`
	// Hosts are up, and list those blobs. Disks are of permitted peers, up or not, on which an fsync has covered it all.
	Hosts int `json:"hosts,omitempty"`
	Disks int `json:"disks,omitempty"`
}

func newStock() Stock { return Stock{Bins: map[binID]*Bin{}, Partial: map[key]extent{}} }

func (s *Stock) bin(id binID) *Bin {
	if s.Bins[id] == nil {
		s.Bins[id] = &Bin{}
	}
	return s.Bins[id]
}

// add counts a set. Most peers have the same.
func (b *Bin) add(set Set) {
	i := slices.IndexFunc(b.Sets, func(other Set) bool { return slices.Equal(other.Sketch, set.Sketch) })
	if i < 0 {
		b.Sets = append(b.Sets, set)
		return
	}
	b.Sets[i].Hosts += set.Hosts
	b.Sets[i].Disks += set.Disks
}

// copies counts the peers that have something, as a Set does, and those whose sketches do not tell.
type copies struct{ hosts, disks, unsure int }

// inventory is the stock of all machines.
type inventory struct {
	Stock
	counted map[binID]census
}

// census is who has what of one bin.
type census struct {
	copies map[key]copies
	// onOneHost is set if some host that is up has all that was saved.
	onOneHost bool
}

func newInventory(summaries []Summary) *inventory {
	all := &inventory{newStock(), map[binID]census{}}
	for _, s := range summaries {
		stock := s.Whereabouts.Stock
		for id, here := range stock.Bins {
			if b := all.bin(id); here != nil {
				*b = Bin{append(b.Saved, here.Saved...), append(b.Others, here.Others...), append(b.Sets, here.Sets...)}
			}
		}
		for version, x := range stock.Partial {
			all.Partial[version] = max(all.Partial[version], x)
		}
		all.Opened = append(all.Opened, stock.Opened...)
		for _, miss := range s.Whereabouts.Misses {
			b := all.bin(miss.Bin)
			b.Others = append(b.Others, miss.Version)
		}
	}
	slices.Sort(all.Opened)
	return all
}

// count reads the sketches of a bin. That is needed only where something is amiss.
func (all *inventory) count(id binID) census {
	if c, done := all.counted[id]; done {
		return c
	}
	b, c := all.bin(id), census{copies: map[key]copies{}}
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.Saved, b.Others))))
	saved := slices.Sorted(slices.Values(b.Saved))
	c.onOneHost = len(saved) == 0
	for _, set := range b.Sets {
		in, unsure := set.Sketch.members(names)
		for _, k := range in {
			n := c.copies[k]
			c.copies[k] = copies{n.hosts + set.Hosts, n.disks + set.Disks, n.unsure}
		}
		for _, k := range unsure {
			n := c.copies[k]
			c.copies[k] = copies{n.hosts, n.disks, n.unsure + max(set.Hosts, set.Disks)}
		}
		slices.Sort(in)
		c.onOneHost = c.onOneHost || set.Hosts > 0 && len(without(saved, in)) == 0
	}
	all.counted[id] = c
	return c
}

// hasKey reports whether a connected reader or a host that is up has one of the sources of a key that a reader lacks.
func (all *inventory) hasKey(miss Miss) bool {
	return slices.ContainsFunc(miss.KeySources, func(k key) bool {
		_, opened := slices.BinarySearch(all.Opened, k)
		return opened || all.count(miss.Envelopes).copies[k].hosts > 0
	})
}
