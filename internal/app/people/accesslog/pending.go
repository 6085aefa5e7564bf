package accesslog

import (
	"context"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
)

// Those whom a cut names go on reading while it is pending. So a cut that was not
// confirmed in the second in which it was made gets a second time in the notes.

type followedCut struct {
	record *authority.Record
	since  int64
}

// Follow notes when the cuts among some of this device's records come to be confirmed.
func (c *Clerk) Follow(space authority.SpaceID, records []*authority.Record) {
	c.follow(space, records, time.Now().Unix())
}

// Resume follows the cuts that were pending when the peer last stopped.
func (c *Clerk) Resume() {
	for _, status := range c.Node.Status() {
		c.follow(status.Space, status.Pending, 0)
	}
}

func (c *Clerk) follow(space authority.SpaceID, records []*authority.Record, since int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range records {
		if !r.IsCut() {
			continue
		}
		if c.following == nil {
			c.following = map[authority.SpaceID][]followedCut{}
		}
		if c.following[space] = append(c.following[space], followedCut{r, since}); len(c.following[space]) == 1 {
			c.Life.Go(func(ctx context.Context) { c.awaitCuts(ctx, space, followedCut{r, since}) })
		}
	}
}

// Pending returns this device's cuts in a space whose confirmation it has yet to note.
func (c *Clerk) Pending(space authority.SpaceID) map[authority.RecordID]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	pending := map[authority.RecordID]bool{}
	for _, cut := range c.following[space] {
		pending[cut.record.ID()] = true
	}
	return pending
}

// awaitCuts goes through a space's cuts in turn, until none is left.
func (c *Clerk) awaitCuts(ctx context.Context, space authority.SpaceID, cut followedCut) {
	for more := true; more; cut, more = c.nextCut(space) {
		reached, err := c.Node.Cuts.AwaitConfirmed(ctx, space, cut.record.ID())
		for err == nil && !reached.Confirmed && !reached.Void { // It stops waiting while no peer is in reach.
			if await.Sleep(ctx, confirmRetry) != nil {
				return
			}
			reached, err = c.Node.Cuts.AwaitConfirmed(ctx, space, cut.record.ID())
		}
		if reached.Confirmed && time.Now().Unix() > cut.since {
			c.note(space, []*authority.Record{cut.record})
		}
	}
}

func (c *Clerk) nextCut(space authority.SpaceID) (cut followedCut, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.following[space] = c.following[space][1:]; len(c.following[space]) == 0 {
		delete(c.following, space)
		return cut, false
	}
	return c.following[space][0], true
}
