package accesslog

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Clerk writes down when this device changed who has access, in notes that only a scope's readers can open.
type Clerk struct {
	Device  identity.DeviceID
	Node    *replicate.Node
	Vault   *vault.Vault
	Life    *lifetime.Lifetime
	Catalog *catalog.Catalog

	// writing is taken before mu. Changes that are made during a write go into the next one together.
	writing sync.Mutex
	// latest has the page that was last written in each scope. It is under writing.
	latest  map[vault.Scope]writtenPage
	mu      sync.Mutex
	waiting map[vault.Scope][]note.Time
	// following has, for each space, the cuts that are yet to be seen confirmed, the oldest first.
	following map[authority.SpaceID][]followedCut
}

type writtenPage struct {
	number int
	item   item.ID
}

// Note comes before some records are added, and returns what to call once they have been. That does not wait.
// A device can write nothing once it is out, so the time of its own departure is written and sent first.
func (c *Clerk) Note(space authority.SpaceID, records []*authority.Record) (added func()) {
	var departures, others []*authority.Record
	_ = c.Node.Graph(space, func(g *authority.Graph) {
		self, _ := g.PersonOf(c.Device)
		for _, r := range records {
			if r.Kind() == authority.KindRemove && r.Person() == self || r.Kind() == authority.KindSuccession && !slices.Contains(r.Owners(), self) {
				departures = append(departures, r)
			} else {
				others = append(others, r)
			}
		}
	})
	for _, scope := range c.note(space, departures) {
		c.Flush()
		c.awaitSaved(scope)
	}
	return func() {
		c.note(space, others)
		c.Follow(space, others)
	}
}

// note queues the present time for some records, and returns the scopes that it is to be written in.
func (c *Clerk) note(space authority.SpaceID, records []*authority.Record) (scopes []vault.Scope) {
	now := time.Now().Unix()
	_ = c.Node.Graph(space, func(g *authority.Graph) {
		for _, r := range records {
			if scope := (vault.Scope{Space: space, ID: scopeOf(g, r)}); isLogged(r) && g.DeviceLevel(c.Device, scope.ID) >= authority.Read {
				c.add(scope, note.Time{Record: shorten(r.ID()), Unix: now})
				scopes = append(scopes, scope)
			}
		}
	})
	return slices.Compact(scopes)
}

// awaitSaved gives this device's latest page in a scope a moment to reach another peer. The departure goes ahead either way.
func (c *Clerk) awaitSaved(scope vault.Scope) {
	ctx, cancel := context.WithTimeout(c.Life.Ctx, departureWait)
	defer cancel()
	c.writing.Lock()
	page := c.latest[scope].item
	c.writing.Unlock()
	_, _ = c.Node.Writes.Await(ctx, scope.Space, page, replicate.Saved)
}

func (c *Clerk) add(scope vault.Scope, t note.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[vault.Scope][]note.Time{}
		c.Life.Go(func(context.Context) { c.Flush() })
	}
	c.waiting[scope] = append(c.waiting[scope], t)
}

// Flush returns once every time that was noted has been written.
func (c *Clerk) Flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for scope, times := range waiting {
		c.Life.LogFailure("noting when access changed", c.write(scope, times))
	}
}

func (c *Clerk) write(scope vault.Scope, times []note.Time) error {
	var last note.Times
	var pages []catalog.Authored[note.Times]
	if err := c.Vault.WithEveryRead(func() { pages = pagesFrom(c.Vault, scope, c.latest[scope].number) }); err != nil { // A page that was not read would be overwritten.
		return err
	}
	for _, page := range pages {
		if page.Author == c.Device {
			last = page.Note
		}
	}
	if len(last.Records) >= note.TimesPerPage {
		last = note.Times{Page: last.Page + 1}
	}
	for records := range slices.Chunk(append(last.Records, times...), note.TimesPerPage) {
		if level, _ := c.Catalog.LevelIn(scope); last.Page >= maxPages && level < authority.Admin {
			return nil // Its other notes need the rest of its room.
		}
		page, err := c.Vault.SetNote(scope, last.Topic(), note.Marshal(note.Times{Page: last.Page, Records: records}))
		if err != nil {
			return err
		}
		if c.latest == nil {
			c.latest = map[vault.Scope]writtenPage{}
		}
		c.latest[scope] = writtenPage{last.Page, page}
		last.Page++
	}
	return nil
}

// pagesFrom returns every device's pages in a scope from one number on, in order.
func pagesFrom(v *vault.Vault, scope vault.Scope, first int) (pages []catalog.Authored[note.Times]) {
	for number := first; ; number++ {
		notes, _ := v.Notes(scope, note.Times{Page: number}.Topic()) // A scope that cannot be read has none.
		if len(notes) == 0 {
			return pages
		}
		for _, n := range notes {
			if page, err := note.Unmarshal[note.Times](n.Value); err == nil && page.Page == number {
				pages = append(pages, catalog.Authored[note.Times]{Author: n.Author, Note: page})
			}
		}
	}
}

func shorten(id authority.RecordID) note.ShortID { return note.ShortID(id[:]) }

func isLogged(r *authority.Record) bool { return r.IsCut() || r.Kind() == authority.KindGrant }

// scopeOf returns the scope whose access a record changes. For a retirement or a change of owners it is the space.
func scopeOf(g *authority.Graph, r *authority.Record) authority.ScopeID {
	switch r.Kind() {
	case authority.KindGrant, authority.KindRemove:
		return r.Scope()
	case authority.KindRevoke:
		return g.Record(r.Target()).Scope()
	default:
		return g.Space().Root()
	}
}
