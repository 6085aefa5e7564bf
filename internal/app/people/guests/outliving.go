package guests

import (
	"maps"
	"slices"
	"strconv"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// outlives reports whether a share goes on after its document has ended, and this device has no revocation to end it with.
func (s *Service) outlives(l link) bool {
	grants := s.grantsOf(l)
	if len(grants) == 0 || s.mayTend(l.team) {
		return false
	} else if _, ended := s.hasEnded(l); !ended {
		return false
	}
	ready := s.readyEnds(l)
	return slices.ContainsFunc(grants, func(grant authority.Grant) bool { return ready[grant.ID] == nil })
}

// noteOutliving follows a look at a share.
func (k *Keeper) noteOutliving(l link) {
	outlives := k.service.outlives(l)
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(k.outliving, l); outlives {
		k.outliving[l] = true
	}
}

// Problems tells of those shares, however their documents were deleted.
func (k *Keeper) Problems() (problems []string) {
	k.mu.Lock()
	links := slices.Collect(maps.Keys(k.outliving))
	k.mu.Unlock()
	for _, l := range links {
		if s := k.service; s.outlives(l) {
			what := "a document of " + strconv.Quote(s.Catalog.ScopePath(l.team))
			if last, err := s.Vault.Stat(l.team, l.Resource, item.ID{}); err == nil { // An erased one has no path.
				what = strconv.Quote(s.Catalog.ScopePath(l.team) + ":" + last.Path)
			}
			problems = append(problems, what+" is gone, but a guest still has it: that share ends when an admin's device is online")
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(problems)))
}
