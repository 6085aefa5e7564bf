package home

import (
	"maps"
	"slices"
)

const censusFile = "files.json"

// presence is what the census knows of a [File] that has been written.
type presence string

const (
	present presence = "present"
	// These last until the loss is accepted, even if the file is written afresh.
	missing presence = "missing"
	older   presence = "older"
)

// census returns the table that tells a lost file from one that was never written. An inner home's files are in a log, which tells that itself.
func (h *Home) census() Table[string, presence] {
	h.censusOnce.Do(func() {
		if h.counted = TransientTable[string, presence](); h.nest == nil {
			h.counted, _ = LoadTable[string, presence](h, censusFile) // A damaged one is begun again.
		}
	})
	return h.counted
}

// count notes whether a file is there. It does not fail on a full disk: the next write or start tries again.
func (h *Home) count(name string, there bool) {
	if was, _ := h.census().Lookup(name); there && was == "" {
		_ = h.census().Put(name, present)
	} else if !there && was == present {
		_ = h.census().Put(name, missing)
	}
}

func (h *Home) countPutBack(name string) error { return h.census().Put(name, older) }

// Missing returns the names of the files that were found to be gone. The home must be unlocked.
func (h *Home) Missing() []string { return h.found(missing) }

// PutBack returns those of the files that were found in an older state than the peer had left them in.
func (h *Home) PutBack() []string { return h.found(older) }

func (h *Home) found(p presence) []string {
	all := h.census().Get()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return all[name] != p })
}

// AcceptLoss goes on without those.
func (h *Home) AcceptLoss() error {
	return h.census().Edit(func(all map[string]presence) error {
		maps.DeleteFunc(all, func(_ string, p presence) bool { return p == missing })
		for name := range all {
			all[name] = present
		}
		return nil
	})
}

// Discard removes a [File] that is needed no more.
func (h *Home) Discard(name string) error {
	if err := h.census().Delete(name); err != nil {
		return err
	}
	return h.Files().Remove(h.Path(name))
}
