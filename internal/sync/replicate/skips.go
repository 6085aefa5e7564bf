package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	shared "harborline/internal/sync/feed"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// On a full uplink the same blobs may wait in several queues. This file sees to it that they go once, and by an uplink that has room.

// gains tells the hosts that are behind what has come another way.
type gains struct {
	shared.Gains
	// told is the count when each host was last told, and restUntil when hosts may next be.
	told      map[*channel]uint64
	restUntil time.Time
}

// note follows the storing of an item, or of its blobs. They came on a channel, or with nil on none.
func (g *gains) note(e *history.Entry, from *channel) {
	var sender identity.DeviceID
	if from != nil {
		sender = from.link.peer
	}
	if e.HasBlobs() && g.Add(e.ID, e.BlobSize(), sender) {
		g.tick(spaceOf(e.Scope.Space))
	}
}

func (g *gains) tick(s *space) {
	maps.DeleteFunc(g.told, func(c *channel, _ uint64) bool { return c.closed })
	rested := g.restUntil.IsZero() || s.due(g.restUntil)
	for _, c := range s.channels {
		if rested && c.host && c.mode != protocol.Quiet && c.isBehind() && g.told[c] < g.Count() {
			g.tell(c)
			g.restUntil = s.wakeIn(skipEvery)
		}
	}
}

func (g *gains) tell(c *channel) {
	var skips pace.Batches[*history.Scope, item.ID]
	view := c.view()
	for id := range g.Since(g.told[c], c.link.peer) {
		if e := c.space.Items[id]; e != nil && e.HasBlobs() && c.shares(e.Scope.Main) {
			if view.Content(c.link.peer, e.Scope.ID) == gate.Wait { // The gate would drop it.
				return
			}
			skips.Add(e.Scope, e.ID)
		}
	}
	collect.Put(&g.told, c, g.Count())
	skips.Each(c.skip)
}

// noteHad follows a reader's word that it has some items, or their being sent.
func (fl *follower) noteHad(ids ...item.ID) {
	if c := fl.channel; !c.host && (c.space.host || c.space.relaying) {
		fl.had.Add(c.link.n.now, ids...)
	}
}

func (fl *follower) noteSent(o *outgoing) {
	if !o.withoutBlobs() && !o.unfinished() && !o.ahead() && o.wholeSize() > listingBytes {
		fl.noteHad(o.id())
	}
}

// unforward has a reader's relay, if it has one, leave out some items.
func (c *channel) unforward(ids []item.ID) {
	uncarried := func(id item.ID) bool { e := c.space.Items[id]; return e == nil || !c.shares(e.Set()) || !c.carries(e) }
	if relay := c.feed.relay(); relay != nil {
		if ids = slices.DeleteFunc(slices.Clone(ids), uncarried); len(ids) > 0 {
			relay.send(controlLane, &protocol.Unforward{To: c.link.peer, IDs: ids})
		}
	}
}

func (c *channel) onUnforward(m *protocol.Unforward) {
	if i := slices.IndexFunc(c.space.channels, func(r *channel) bool { return r.link.peer == m.To && r.feed.takesFeed() }); i >= 0 && c.feed.feedsRelay() {
		c.space.channels[i].queue.onSkip(&protocol.Skip{IDs: m.IDs})
	}
}

// relayFor returns the relay that is to answer a reader's request, or nil. A host that has room takes over from one that has long been at it.
func (c *channel) relayFor(ids []item.ID, priority protocol.Priority) *channel {
	if priority == protocol.Sooner || c.queue.uplinkFull() || !shared.TakesOver(c.link.n.now, c.follower.had.Fetch(), c.space.channels, (*channel).laden) {
		return c.feed.relay()
	}
	c.unforward(ids)
	return nil
}

func (c *channel) laden() bool { return c.queue.laden || len(c.backlog.owed) > 0 }

// fetching returns a reader's run of requests. One that trails, or that this host has yet to answer, need not repeat them.
func (c *channel) fetching() *shared.Fetch {
	if c.queue.length(bulkLane)+c.queue.length(storedLane) > 0 || c.follower.behind() {
		c.follower.had.Fetch().Note(c.link.n.now)
	}
	return c.follower.had.Fetch()
}
