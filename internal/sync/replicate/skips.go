package replicate

import (
	"maps"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A host that is behind may have anything queued for this node, as its primary, its carrier or a fellow host, and need not have hinted at it.
// So it is told of each large item that has lately come another way.

// gains are the latest large items whose blobs a node has got.
type gains struct {
	list []gain
	// count is how many there have been, and told what it was when each host was last told.
	count uint64
	told  map[*channel]uint64
	// restUntil is when hosts may next be told.
	restUntil time.Time
}

type gain struct {
	id   item.ID
	from identity.DeviceID
}

// note follows the storing of an item, or of its blobs. They came on a channel, or with nil on none.
func (g *gains) note(e *history.Entry, from *channel) {
	if !e.HasBlobs() || e.BlobSize() < worthSkipping {
		return
	}
	latest := gain{id: e.ID}
	if from != nil {
		latest.from = from.link.peer
	}
	g.list = append(g.list[max(0, len(g.list)+1-maxGains):], latest)
	g.count++
	g.tick(spaceOf(e.Scope.Space))
}

// tick tells the hosts that are behind.
func (g *gains) tick(s *space) {
	maps.DeleteFunc(g.told, func(c *channel, _ uint64) bool { return c.closed })
	told := false
	for _, c := range s.channels {
		if c.host && c.mode != protocol.Quiet && c.isBehind() && g.told[c] < g.count && (g.restUntil.IsZero() || s.due(g.restUntil)) {
			g.tell(c)
			told = true
		}
	}
	if told {
		g.restUntil = s.wakeIn(skipEvery)
	}
}

func (g *gains) tell(c *channel) {
	var skips pace.Batches[*history.Scope, item.ID]
	view := c.view()
	for _, got := range g.list[len(g.list)-int(min(g.count-g.told[c], uint64(len(g.list)))):] {
		e := c.space.Items[got.id]
		if e == nil || !e.HasBlobs() || got.from == c.link.peer || !c.shares(e.Scope.Main) {
			continue
		}
		if view.Content(c.link.peer, e.Scope.ID) == gate.Wait { // The gate would drop it.
			return
		}
		skips.Add(e.Scope, e.ID)
	}
	collect.Put(&g.told, c, g.count)
	skips.Each(c.skip)
}
