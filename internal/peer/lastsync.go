package peer

import (
	"bytes"
	"encoding/json"
	"time"

	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/freshness"
)

// syncTimes says when each space was last in sync. It is kept with the store,
// which it describes. It is only ever shown, so it is not worth an fsync.
type syncTimes map[authority.SpaceID]time.Time

func (p *Peer) syncTimesPath() string { return p.home.Path(home.StoreDir, "last-sync.json") }

// loadSyncTimes reads what earlier runs noted. A missing or torn file says nothing.
func (p *Peer) loadSyncTimes() error {
	if text, err := p.home.Key().ReadFile(p.syncTimesPath()); err == nil && json.Unmarshal(text, &p.syncedBefore) != nil {
		p.syncedBefore = nil
	}
	return nil
}

// lastSync returns when a space was last in sync, in this run or an earlier one.
func (p *Peer) lastSync(space authority.SpaceID, report freshness.Report) time.Time {
	if report.AsOf.IsZero() && !report.Unproven {
		return p.syncedBefore[space]
	}
	return report.AsOf
}

func (p *Peer) saveSyncTimes() {
	times := syncTimes{}
	for _, status := range p.node.Status() {
		if last := p.lastSync(status.Space, status.Freshness); !last.IsZero() {
			times[status.Space] = last
		}
	}
	if text, err := json.Marshal(times); err == nil && len(times) > 0 {
		_ = p.home.Key().Replace(p.syncTimesPath(), bytes.NewReader(text), osfile.Cached) // a full disk is reported elsewhere
	}
}
