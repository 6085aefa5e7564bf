package awaitsync

import (
	"encoding/json"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/freshness"
)

// syncTimes says when each space was last in sync. It is kept with the store,
// which it describes. It is only ever shown, so it is not worth an fsync.
type syncTimes map[authority.SpaceID]time.Time

func (a *Waiter) syncTimesPath() string { return a.Home.Path(home.StoreDir, "last-sync.json") }

// LoadSyncTimes reads what earlier runs noted. A missing or torn file says nothing.
func (a *Waiter) LoadSyncTimes() error {
	if text, err := a.Home.Files().ReadFile(a.syncTimesPath()); err == nil && json.Unmarshal(text, &a.syncedBefore) != nil {
		a.syncedBefore = nil
	}
	return nil
}

// LastSync returns when a space was last in sync, in this run or an earlier one.
func (a *Waiter) LastSync(space authority.SpaceID, report freshness.Report) time.Time {
	if report.AsOf.IsZero() && !report.Unproven {
		return a.syncedBefore[space]
	}
	return report.AsOf
}

// SaveSyncTimes notes when each space was last in sync, for the next start.
func (a *Waiter) SaveSyncTimes() {
	times := syncTimes{}
	for _, status := range a.Node.Status() {
		if last := a.LastSync(status.Space, status.Freshness); !last.IsZero() {
			times[status.Space] = last
		}
	}
	if text, err := json.Marshal(times); err == nil && len(times) > 0 {
		_ = a.Home.Files().WriteFile(a.syncTimesPath(), text, osfile.Cached) // a full disk is reported elsewhere
	}
}
