package peer

import (
	"encoding/json"
	"os"
	"time"

	"harborline/internal/authority"
	"harborline/internal/home"
	"harborline/internal/replicate"
)

// syncTimes says when each space was last in sync. It is kept with the store,
// which it describes. It is only ever shown, so it is not worth an fsync.
type syncTimes map[authority.SpaceID]time.Time

func (p *Peer) syncTimesPath() string { return p.home.Path(home.StoreDir, "last-sync.json") }

// loadSyncTimes reads what earlier runs noted. A missing or torn file says nothing.
func (p *Peer) loadSyncTimes() error {
	if text, err := os.ReadFile(p.syncTimesPath()); err == nil && json.Unmarshal(text, &p.syncedBefore) != nil {
		p.syncedBefore = nil
	}
	return nil
}

// lastSync returns when a space was last in sync, in this run or an earlier one.
func (p *Peer) lastSync(status replicate.SpaceStatus) time.Time {
	if status.LastSync.IsZero() {
		return p.syncedBefore[status.Space]
	}
	return status.LastSync
}

func (p *Peer) saveSyncTimes() {
	times := syncTimes{}
	for _, status := range p.node.Status() {
		if status.State == replicate.Synced {
			times[status.Space] = time.Now()
		} else if last := p.lastSync(status); !last.IsZero() {
			times[status.Space] = last
		}
	}
	if text, err := json.Marshal(times); err == nil && len(times) > 0 {
		_ = os.WriteFile(p.syncTimesPath(), text, 0o600) // a full disk is reported elsewhere
	}
}
