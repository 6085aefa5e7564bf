package feed

import (
	"iter"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Gains has the last maxGains items whose blobs take worthSkipping bytes.
const (
	maxGains      = 128
	worthSkipping = 16 << 10
)

// Gains are the latest large items whose blobs a peer has got. A host that is behind may have anything queued for that peer,
// as its primary, its carrier or a fellow host, and need not have hinted at it. So it is told of each that has come another way.
type Gains struct {
	list  []gain
	count uint64
}

type gain struct {
	id   item.ID
	from identity.DeviceID
}

// Add follows the storing of an item's blobs, and reports whether they are large enough to count.
func (g *Gains) Add(id item.ID, bytes int64, from identity.DeviceID) bool {
	if bytes < worthSkipping {
		return false
	}
	g.list, g.count = append(g.list[max(0, len(g.list)+1-maxGains):], gain{id, from}), g.count+1
	return true
}

// Count returns how many there have been.
func (g *Gains) Count() uint64 { return g.count }

// Since yields those that followed the first so many, but for what one peer has sent.
func (g *Gains) Since(count uint64, but identity.DeviceID) iter.Seq[item.ID] {
	return func(yield func(item.ID) bool) {
		for _, got := range g.list[len(g.list)-int(min(g.count-count, uint64(len(g.list)))):] {
			if got.from != but && !yield(got.id) {
				return
			}
		}
	}
}
