package check

import (
	"cmp"
	"maps"
	"slices"

	"harborline/internal/identity"
	"harborline/load/check/model"
)

// hostSet is a space's hosts, from a time until the next set.
type hostSet struct {
	from  int64
	hosts []identity.DeviceID
}

// findHosts works out who the space's hosts were at each time. A change counts from when
// the first community peer applied it, so one that is still on an owner's laptop does not.
func (t *trial) findHosts() {
	var candidates []identity.DeviceID
	for _, r := range t.records {
		if len(r.Chain) > 0 && t.rules.EverHosts(r.Person) && !slices.Contains(candidates, r.Chain[len(r.Chain)-1]) {
			candidates = append(candidates, r.Chain[len(r.Chain)-1])
		}
	}
	view := t.rules.NewView()
	t.hostSets = []hostSet{{}}
	for _, r := range slices.SortedFunc(maps.Keys(t.published), func(a, b *record) int { return cmp.Compare(t.published[a], t.published[b]) }) {
		if view.Add(r.node); r.Kind == model.Grant && r.Level != model.Hold {
			continue
		}
		hosts := slices.DeleteFunc(slices.Clone(candidates), func(device identity.DeviceID) bool { return !view.Host(device) })
		if !slices.Equal(hosts, t.hostSets[len(t.hostSets)-1].hosts) {
			t.hostSets = append(t.hostSets, hostSet{t.published[r], hosts})
		}
	}
}

// hostSetsFrom returns the set in force at a time, and those after it.
func (t *trial) hostSetsFrom(at int64) []hostSet {
	next, _ := slices.BinarySearchFunc(t.hostSets, at+1, func(s hostSet, at int64) int { return cmp.Compare(s.from, at) })
	return t.hostSets[next-1:]
}

func (t *trial) hostsAt(at int64) []identity.DeviceID { return t.hostSetsFrom(at)[0].hosts }

// hostCopy is the time in which one host had a record or an item on its disk.
type hostCopy struct {
	_    struct{} `cbor:",toarray"`
	Host uint32
	// Hosts is how many the space had at From.
	Hosts       int
	From, Until int64
}

// hostCopies keeps the copies that were durable on hosts. One ends when its peer is wiped, or the hosts change.
// It then begins again, as one among the new hosts, if its peer is one of them.
func (t *trial) hostCopies(holdings []holding) (copies []hostCopy) {
	for _, h := range holdings {
		if h.durableAt == never {
			continue
		}
		wiped, sets := int64(never), t.hostSetsFrom(h.durableAt)
		if i := slices.IndexFunc(h.peer.lives, func(l *life) bool { return l.wiped && l.start > h.durableAt }); i >= 0 {
			wiped = h.peer.lives[i].start
		}
		for i, set := range sets {
			c := hostCopy{Host: prefix(h.peer.device), Hosts: len(set.hosts), From: max(h.durableAt, set.from), Until: wiped}
			if i+1 < len(sets) {
				c.Until = min(wiped, sets[i+1].from)
			}
			if c.From < c.Until && slices.Contains(set.hosts, h.peer.device) {
				copies = append(copies, c)
			}
		}
	}
	return copies
}

// onMajority returns when a majority of the hosts first had a copy at once.
func onMajority(copies []hostCopy) int64 {
	first := int64(never)
	for _, last := range copies {
		var hosts []uint32
		for _, c := range copies {
			if c.From <= last.From && last.From < c.Until && !slices.Contains(hosts, c.Host) {
				hosts = append(hosts, c.Host)
			}
		}
		if 2*len(hosts) > last.Hosts {
			first = min(first, last.From)
		}
	}
	return first
}

// prefix is the part of an ID that a note shows.
func prefix(id [32]byte) uint32 { return uint32(keyOf(id) >> 32) }
