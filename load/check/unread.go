package check

import (
	"cmp"
	"fmt"
	"slices"

	"harborline/client"
	"harborline/internal/sync/item"
)

// Every saved version that cannot be read fails NothingLost on its reader's machine. This file only says what has become of it.

// Fate is what has become of a saved version that could not be read.
type Fate string

// The fates.
const (
	// Lost is on no permitted disk with all that it needs.
	Lost Fate = "lost"
	// Unknown is on no disk that could be counted, and some could not.
	Unknown Fate = "unknown"
	// Locked is under a key that no host which is up has for its reader, and that no connected reader has.
	Locked Fate = "locked"
	// Refused was denied by its reader, which did not say that it was behind.
	Refused Fate = "refused"
	// AtRisk is on one disk, or on no host that is up.
	AtRisk Fate = "at risk"
	// Late is on two disks, and a host that is up has all that it needs.
	Late Fate = "late"
)

// Fates lists them, the worst first.
func Fates() []Fate { return []Fate{Lost, Unknown, Locked, Refused, AtRisk, Late} }

// Whereabouts is one machine's part in finding the fates. A version's hosts may be on any machine, so only Merge can tell.
type Whereabouts struct {
	Misses []Miss `json:"misses,omitempty"`
	Stock  Stock  `json:"stock,omitzero"`
}

// Miss is one failure to read a saved version.
type Miss struct {
	Version key   `json:"version"`
	Bin     binID `json:"bin"`
	// Problem says who failed, and how.
	Problem string `json:"problem"`
	Denied  bool   `json:"denied,omitempty"`
	// KeySources is empty if no key is lacking. Otherwise one of them must be opened, or among the Envelopes on a host.
	KeySources []key `json:"key_sources,omitempty"`
	Envelopes  binID `json:"envelopes,omitempty"`
}

// Unread is a Miss, with what all the machines have of its version.
type Unread struct {
	// Version is the start of its ID.
	Version string `json:"version"`
	Fate    Fate   `json:"fate"`
	Problem string `json:"problem"`
	// Hosts and Disks are as in Set, and Uncounted peers may have it too. HostsLack is what the best of the hosts that are up is without.
	Hosts     int    `json:"hosts"`
	Disks     int    `json:"disks"`
	Uncounted int    `json:"uncounted,omitempty"`
	HostsLack string `json:"hosts_lack,omitempty"`
}

func (u Unread) String() string {
	hosts := fmt.Sprintf("whole on %d hosts that are up", u.Hosts)
	if u.HostsLack != "" {
		hosts = "the hosts that are up lack " + u.HostsLack
	}
	return fmt.Sprintf("%s (%s; on %d disks): %s", u.Fate, hosts, u.Disks, u.Problem)
}

// failedRead is a Miss before the reader's keys have been looked at. reader is nil if nobody connected had the version.
type failedRead struct {
	version *content
	reader  *witness
	err     error
}

// failUnread counts a saved version that could not be read. Whatever its fate, it is a violation.
func (e *ending) failUnread(found tally, f failedRead) {
	found.fail(NothingLost, "%v", f.err)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.failed = append(e.failed, f)
}

// denies reports whether a reader's error is one that waiting would not mend.
func denies(err error) bool {
	return !slices.Contains([]client.Code{"", client.CodeUnavailable, client.CodeTimeout, client.CodeNoKey, client.CodeNotRunning}, client.CodeOf(err))
}

// whereabouts takes stock of the spaces with a failed read. On several machines that may be any of them.
func (e *ending) whereabouts() Whereabouts {
	m, failedIn := e.machine, map[*space]bool{}
	found := Whereabouts{Stock: newStock()}
	for s := range e.truths {
		s.build() // Records may have come while the peers were questioned.
	}
	type member struct {
		*space
		*witness
	}
	opened := map[member]map[key]bool{}
	for _, f := range e.failed {
		c, s := f.version, f.version.space
		miss := Miss{Version: keyOf(c.ID), Bin: s.versionsBin(c), Problem: note("%v", f.err)[0], Denied: denies(f.err)}
		if reader := (member{s, f.reader}); f.reader != nil && c.Epoch != (item.ID{}) {
			if opened[reader] == nil {
				st, _ := m.stand(s, m.peers[keyOf(reader.Device)])
				opened[reader] = m.opened(reader.Device, st)
			}
			if !opened[reader][keyOf(c.Epoch)] {
				miss.KeySources, miss.Envelopes = s.keySources(c.Epoch, reader.Device), s.envelopesBin()
			}
		}
		found.Misses, failedIn[s] = append(found.Misses, miss), true
	}
	for s := range e.truths {
		if failedIn[s] || !e.run.alone() {
			e.takeStock(s, &found.Stock)
		}
	}
	return found
}

func missesOf(summaries []Summary) (misses []Miss) {
	for _, s := range summaries {
		misses = append(misses, s.Whereabouts.Misses...)
	}
	return misses
}

// findFates looks up misses in every machine's stock. The worst come first.
func (all *inventory) findFates(misses []Miss) (list []Unread) {
	for _, miss := range misses {
		c := all.count(miss.Bin).copies[miss.Version]
		u := Unread{Version: fmt.Sprintf("%016x", miss.Version), Fate: Late, Problem: miss.Problem, Hosts: c.hosts, Disks: c.disks, Uncounted: c.unsure}
		if c.hosts == 0 {
			u.HostsLack = all.Partial[miss.Version].lack()
		}
		switch {
		case c == copies{}:
			u.Fate = Lost
		case c.disks+c.hosts == 0:
			u.Fate = Unknown
		case len(miss.KeySources) > 0 && !all.hasKey(miss):
			u.Fate, u.HostsLack = Locked, cmp.Or(u.HostsLack, "its reader's key")
		case miss.Denied:
			u.Fate = Refused
		case c.hosts == 0 || c.disks < 2:
			u.Fate = AtRisk
		}
		list = append(list, u)
	}
	slices.SortStableFunc(list, func(a, b Unread) int { return slices.Index(Fates(), a.Fate) - slices.Index(Fates(), b.Fate) })
	return list
}

// unhosted returns a Miss for each saved version of some bins that no host which is up has whole, unless it is among the known ones.
func (all *inventory) unhosted(bins []binID, known []Miss) (misses []Miss) {
	listed := map[key]bool{}
	for _, miss := range known {
		listed[miss.Version] = true
	}
	for _, id := range bins {
		for _, k := range all.bin(id).Saved {
			if !listed[k] && all.count(id).copies[k].hosts == 0 {
				misses = append(misses, Miss{Version: k, Bin: id, Problem: fmt.Sprintf("saved version %08x is in a scope that no machine holds whole", k>>32)})
			}
		}
	}
	return misses
}

// noteFates adds them to the result of NothingLost, with a note on the first of each fate.
func (r *Result) noteFates(list []Unread) {
	r.Unread = list
	for i, u := range list {
		if u.Fate == Late {
			r.Late++
		}
		if i == 0 || u.Fate != list[i-1].Fate {
			r.Notes = append(r.Notes, u.String())
		}
	}
}
