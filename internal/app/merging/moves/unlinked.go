package moves

import (
	"maps"
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Nothing may record both ends of a move between two identities, so nothing can finish one that was broken off.
// The original's identity stores only that a move began, and the user is asked to finish it.

// Departure is the version of an original that such a move began with.
type Departure struct {
	Scope   vault.Scope `json:"scope"`
	Version item.ID     `json:"version"`
}

// Departures are those of one identity, by their originals.
type Departures struct {
	Table home.Table[item.ResourceID, Departure]
	Service
}

// Depart stores that a version is about to be copied to another identity.
func (s Departures) Depart(original vault.Entry) error {
	return s.Table.Edit(func(all map[item.ResourceID]Departure) error {
		maps.DeleteFunc(all, func(resource item.ResourceID, d Departure) bool {
			_, waits := s.awaitsUser(resource, d)
			return !waits
		})
		all[original.Resource] = Departure{original.Scope, original.Version}
		return nil
	})
}

// Departed takes that back, once the original has gone or the copy has been refused.
func (s Departures) Departed(original vault.Entry) {
	s.Life.LogFailure("forgetting a move", s.Table.Delete(original.Resource))
}

// Unfinished returns the originals of such moves that are still listed, and that this device has not saved since.
func (s Departures) Unfinished() (originals []vault.Entry) {
	for resource, d := range s.Table.Get() {
		if now, waits := s.awaitsUser(resource, d); waits {
			originals = append(originals, now)
		}
	}
	return originals
}

func (s Departures) awaitsUser(resource item.ResourceID, d Departure) (vault.Entry, bool) {
	now, err := s.Settler.Vault.Stat(d.Scope, resource, item.ID{})
	history := s.Settler.Node.Reader.History(d.Scope.Space, resource)
	since := history[1+slices.IndexFunc(history, func(r replicate.Revision) bool { return r.ID == d.Version }):]
	return now, err == nil && !now.Deleted && !slices.ContainsFunc(since, func(r replicate.Revision) bool { return r.Author == s.Settler.Device })
}
