// Package latecuts tells whoever copied or published a text of a cut that their device had not heard of.
//
// A colleague who is offline can have taken a name out already, and no check can know. A copy or a publication does not follow
// its original. So the device that made it remembers which versions it had seen, and looks at each other one as it arrives.
// It also takes out of its copies the work of a removed writer that turns out to be late.
package latecuts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/ancestry"
	"harborline/internal/app/catalog"
	"harborline/internal/app/disclosure/revival"
	"harborline/internal/app/home"
	"harborline/internal/app/input"
	"harborline/internal/app/lifetime"
	"harborline/internal/app/publication"
	"harborline/internal/app/settle"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	// watchFor is how long a colleague may have been away, and tellFor how long the status speaks of their cut.
	watchFor, tellFor = 90 * 24 * time.Hour, 7 * 24 * time.Hour
	// clockSlack is how far ahead that colleague's clock may be.
	clockSlack = 5 * time.Minute
	// lookEvery is the least time between two looks.
	lookEvery = 500 * time.Millisecond
)

// Sent is a text that has been copied or published. It does not say where, since that can be another identity's space.
type Sent struct {
	Original vault.Doc `json:"original"`
	// Version is the one that went, and Seen are the heads that its document had.
	Version item.ID   `json:"version"`
	Seen    []item.ID `json:"seen"`
	Size    int64     `json:"size,omitempty"`
	Public  bool      `json:"public,omitempty"`
	At      time.Time `json:"at"`
	// Mended is set once late work has been taken out of its copies.
	Mended bool `json:"mended,omitempty"`
	// Cut is when this device learned of a cut.
	Cut time.Time `json:"cut,omitzero"`
}

func (s Sent) is(other Sent) bool { return s.Version == other.Version && s.At.Equal(other.At) }

func (s Sent) isOld() bool {
	return s.Cut.IsZero() && time.Since(s.At) > watchFor || !s.Cut.IsZero() && time.Since(s.Cut) > tellFor
}

// Table has what has been sent of each original.
type Table = home.Table[item.ResourceID, []Sent]

// Watcher is one identity's. Pass it every event of the vault through Handle, and call Run.
type Watcher struct {
	Table   Table
	Catalog *catalog.Catalog
	Settler settle.Settler
	Life    *lifetime.Lifetime

	wake await.Bell
	mu   sync.Mutex
	// originals has, for each document, those in the table that it is or has been moved from.
	originals map[item.ResourceID][]item.ResourceID
	due       map[item.ResourceID]bool
}

// NewWatcher returns one whose fields are yet to be set.
func NewWatcher() *Watcher {
	return &Watcher{wake: await.NewBell(), originals: map[item.ResourceID][]item.ResourceID{}, due: map[item.ResourceID]bool{}}
}

// Watch durably notes some texts. A publication takes the place of its story's earlier one.
func (w *Watcher) Watch(texts ...Sent) error {
	err := w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, text := range texts {
			others := slices.DeleteFunc(slices.Clone(all[text.Original.Resource]), func(old Sent) bool {
				return old.Public && text.Public
			})
			all[text.Original.Resource] = append(others, text)
		}
		return nil
	})
	for _, text := range texts {
		w.review(text.Original.Resource)
	}
	return err
}

func (w *Watcher) review(originals ...item.ResourceID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, original := range originals {
		w.due[original] = true
		w.wake.Ring()
	}
}

// Handle takes one event of the vault. It never waits.
func (w *Watcher) Handle(e vault.Event) {
	w.mu.Lock()
	originals := w.originals[e.Resource]
	w.mu.Unlock()
	w.review(originals...)
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	w.review(slices.Collect(maps.Keys(w.Table.Get()))...)
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		w.mu.Lock()
		due := slices.Collect(maps.Keys(w.due))
		clear(w.due)
		w.mu.Unlock()
		if err := w.look(ctx, due); err != nil && ctx.Err() == nil {
			w.Life.LogFailure("noting a cut that a copy lacks", err)
			w.review(due...)
		}
		_ = await.Sleep(ctx, lookEvery) // the loop ends with ctx
	}
}

// look dates the cuts that have come to some originals, mends their copies, and forgets what is old.
func (w *Watcher) look(ctx context.Context, originals []item.ResourceID) error {
	var changed []Sent
	var failed error
	for _, original := range originals {
		for _, text := range w.Table.Get()[original] {
			if text.isOld() {
				changed = append(changed, text)
				continue
			}
			w.follow(text.Original)
			if !text.Mended && !text.Public && w.Settler.HasLateWork(ctx, text.Original, text.Version) {
				err := w.mendCopies(ctx, text)
				if text.Mended, failed = err == nil, cmp.Or(failed, err); text.Mended {
					changed = append(changed, text)
				}
			}
			if text.Cut.IsZero() && w.wasCut(ctx, text) {
				text.Cut = time.Now()
				changed = append(changed, text)
			}
		}
	}
	if len(changed) == 0 || ctx.Err() != nil { // A reading that was stopped shows no cut.
		return cmp.Or(ctx.Err(), failed)
	}
	return cmp.Or(w.store(changed), failed)
}

func (w *Watcher) store(changed []Sent) error {
	return w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, text := range changed {
			texts := slices.Clone(all[text.Original.Resource])
			if i := slices.IndexFunc(texts, text.is); i >= 0 {
				texts[i] = text
			}
			if all[text.Original.Resource] = slices.DeleteFunc(texts, Sent.isOld); len(all[text.Original.Resource]) == 0 {
				delete(all, text.Original.Resource)
			}
		}
		return nil
	})
}

// follow returns an original's trail, once every event on it is sure to be handled.
func (w *Watcher) follow(original vault.Doc) (trail vault.Trail) {
	for added := true; added; {
		trail, added = w.Catalog.Vault.Trail(original), false
		w.mu.Lock()
		for _, resource := range trail.Resources() {
			if !slices.Contains(w.originals[resource], original.Resource) {
				w.originals[resource], added = append(w.originals[resource], original.Resource), true
			}
		}
		w.mu.Unlock()
	}
	return trail
}

// wasCut reports whether a version that was made before a text went, and had not been seen, takes something out of it,
// or a colleague has erased the text.
func (w *Watcher) wasCut(ctx context.Context, text Sent) (cut bool) {
	node := w.Catalog.Node
	trail := w.follow(text.Original)
	erased := trail.Fate == vault.FateErased || w.Catalog.Vault.ErasedAlong(trail, text.Version)
	for _, doc := range trail.Docs {
		cut = cut || erased && node.Eraser.ErasedByAnother(doc.Scope.Space, doc.Resource)
		now, _ := node.Reader.Document(doc.Scope.Space, doc.Resource)
		if cut || slices.Equal(now.Heads, text.Seen) {
			continue
		}
		seen := slices.Clone(text.Seen)
		for _, head := range text.Seen {
			_, nearest := node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, head)
			seen = append(seen, nearest)
		}
		ancestry.Of(&node.Reader, doc.Scope.Space, doc.Resource).Walk(now.Heads, seen, func(r replicate.Revision) ancestry.Next {
			if cut = w.cuts(ctx, text, doc, r); cut {
				return ancestry.Stop
			}
			return ancestry.Follow
		})
	}
	return cut
}

func (w *Watcher) cuts(ctx context.Context, text Sent, doc vault.Doc, r replicate.Revision) bool {
	version, err := w.Catalog.Vault.Stat(doc.Scope, doc.Resource, r.ID) // Its key's arrival is an event.
	passedOn := version.Action == document.Mirrored || version.Action == document.Accepted
	// An edit that has waited is dated when it was taken in, so it may be of any age.
	later := version.Action != document.Accepted && await.Earliest(version.Time, version.Written).After(text.At.Add(clockSlack))
	switch {
	case err != nil, r.Author == w.Catalog.Device.ID() && !passedOn, later:
		return false
	case version.Action == document.MovedAway: // Out of sight, anything may have been cut.
		_, inSight := w.Catalog.Vault.Successor(version)
		return !inSight && version.Written.Before(text.At)
	}
	in := revival.Scope{In: doc.Scope, Vault: w.Catalog.Vault, Node: w.Catalog.Node}
	return r.AfterGap || in.TakesOut(ctx, version, vault.Entry{Scope: text.Original.Scope, Resource: text.Original.Resource, Version: text.Version})
}

// Problems has a line for each original in a space whose copy may have what was cut.
func (w *Watcher) Problems(space authority.SpaceID) (lines []string) {
	for _, texts := range w.Table.Get() {
		for _, text := range texts {
			if text.Original.Scope.Space != space || text.Cut.IsZero() || text.isOld() {
				continue
			}
			story, trail := "a document", w.Catalog.Vault.Trail(text.Original)
			if trail.Current.Path != "" {
				story = fmt.Sprintf("%q", input.Clip(trail.Current.Path))
			}
			const news = "may still have what a colleague has taken out: their cut reached this device only afterwards"
			if day := text.At.Local().Format(time.DateOnly); !text.Public {
				lines = append(lines, fmt.Sprintf("the copy of %s that you made on %s %s; compare the two, and erase the copy if need be", story, day, news))
			} else if slices.ContainsFunc(publication.NewRegister(w.Catalog).Copies(trail.Last()), publication.Copy.Up) {
				lines = append(lines, fmt.Sprintf("%s, as you published it on %s, %s; look at it, and publish it again or withdraw it", story, day, news))
			}
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
