// Package copyredact keeps a copy or a publication from undoing a cut that its device had not heard of.
//
// A colleague who is offline can have taken a name out already, and no check can know. A copy or a publication does not follow
// its original. So the device that made it remembers which versions it had seen, and looks at each other one as it arrives.
// It blanks the cut in its copies, withdraws its publication, and tells its user. It also takes out of its copies the work of
// a removed writer that turns out to be late.
package copyredact

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/revival"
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
	// lookEvery is the least time between two looks, and retryAfter how long one that was too early or has failed is put off.
	lookEvery, retryAfter = 500 * time.Millisecond, 2 * time.Second
	// vouchWithin is how long a dispute that no judge has made is given to end by itself.
	vouchWithin = 10 * time.Second
	// writtenWithin is how long a copy is searched for. It is noted before it is written.
	writtenWithin = 10 * time.Minute
)

// Sent is a text that has been copied or published. It says where only if that is not another identity's space.
type Sent struct {
	resolve.Taken
	Size   int64 `json:"size,omitempty"`
	Public bool  `json:"public,omitempty"`
	// Copy is the document that was made of it. Without that, its copies are known by their first versions.
	Copy vault.Doc `json:"copy,omitzero"`
	// Editions are the public versions that a publication wrote.
	Editions []item.ID `json:"editions,omitempty"`
	// Mended is set once late work has been taken out of its copies, and Withdrawn once a cut has ended its publication.
	Mended    bool `json:"mended,omitempty"`
	Withdrawn bool `json:"withdrawn,omitempty"`
	// Cut is when this device learned of a cut, and Carried when it first took one out of the copies.
	Cut     time.Time `json:"cut,omitzero"`
	Carried time.Time `json:"carried,omitzero"`
}

type sentKey struct {
	version item.ID
	at      int64
}

func (s Sent) key() sentKey { return sentKey{s.Version, s.At.UnixNano()} }

// isNews reports whether its user is still told of a cut.
func (s Sent) isNews() bool { return time.Since(s.Cut) <= tellFor }

func (s Sent) isOld() bool { return time.Since(s.At) > watchFor && !s.isNews() }

// Table has what has been sent of each original.
type Table = home.Table[item.ResourceID, []Sent]

// Watcher is one identity's. Pass it every event of the vault through Handle, and call Run.
type Watcher struct {
	Table   Table
	Catalog *catalog.Catalog
	Settler resolve.Settler
	Life    *lifetime.Lifetime
	// TakeDown withdraws a story's public copies.
	TakeDown func(context.Context, vault.Doc) error

	// copies has those of each text that has missed a cut, and disputed since when one has been. Only Run uses them.
	copies   map[sentKey][]vault.Doc
	disputed map[sentKey]time.Time

	wake await.Bell
	mu   sync.Mutex
	// originals has, for each document, those in the table that it is or has been moved from.
	originals map[item.ResourceID][]item.ResourceID
	due       map[item.ResourceID]bool
}

// NewWatcher returns one whose fields are yet to be set.
func NewWatcher() *Watcher {
	return &Watcher{
		copies: map[sentKey][]vault.Doc{}, disputed: map[sentKey]time.Time{},
		wake: await.NewBell(), originals: map[item.ResourceID][]item.ResourceID{}, due: map[item.ResourceID]bool{},
	}
}

// Watch durably notes some texts, or notes them anew. A publication takes the place of its story's earlier one.
func (w *Watcher) Watch(texts ...Sent) error {
	err := w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, text := range texts {
			others := slices.DeleteFunc(slices.Clone(all[text.Original.Resource]), func(old Sent) bool {
				return old.Public && text.Public || old.key() == text.key()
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
	var retry <-chan time.Time
	putOff := map[item.ResourceID]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-retry:
			w.review(slices.Collect(maps.Keys(putOff))...)
			clear(putOff)
			retry = nil
			continue
		case <-w.wake:
		}
		w.mu.Lock()
		due := slices.Collect(maps.Keys(w.due))
		clear(w.due)
		w.mu.Unlock()
		for _, original := range w.look(ctx, due) {
			if putOff[original] = true; retry == nil {
				retry = time.After(retryAfter)
			}
		}
		_ = await.Sleep(ctx, lookEvery) // the loop ends with ctx
	}
}

// change is one to a text's entry in the table.
type change struct {
	of   Sent
	make func(*Sent)
}

// look deals with what has come to some originals, and forgets what is old. It returns those that need another look.
func (w *Watcher) look(ctx context.Context, originals []item.ResourceID) (again []item.ResourceID) {
	var changes []change
	for _, original := range originals {
		for _, text := range w.Table.Get()[original] {
			err := w.lookAt(ctx, text, func(edit func(*Sent)) { changes = append(changes, change{text, edit}) })
			if ctx.Err() != nil { // A reading that was stopped shows no cut.
				return nil
			} else if err != nil {
				again = append(again, original)
			}
			if !errors.Is(err, errTooEarly) && !errors.Is(err, resolve.ErrUnsure) && !errors.Is(err, vault.ErrNoKey) {
				w.Life.LogFailure("giving a copy a cut that it lacks", err)
			}
		}
	}
	if err := w.store(changes...); err != nil {
		w.Life.LogFailure("noting a cut that a copy lacks", err)
		return originals
	}
	return again
}

func (w *Watcher) lookAt(ctx context.Context, text Sent, note func(func(*Sent))) error {
	if text.isOld() {
		delete(w.copies, text.key())
		delete(w.disputed, text.key())
		note(func(*Sent) {}) // Storing drops it.
		return nil
	}
	w.follow(text.Original)
	if text.Cut.IsZero() && w.wasCut(ctx, text) {
		note(func(s *Sent) { s.Cut = time.Now() })
	}
	if !text.Mended {
		if mended, err := w.mendLateWork(ctx, text); err != nil {
			return err
		} else if mended {
			note(func(s *Sent) { s.Mended = true })
		}
	}
	carried, err := w.carryCuts(ctx, text)
	if now := time.Now(); carried && text.Carried.IsZero() {
		note(func(s *Sent) { s.Carried = now })
	}
	return err
}

func (w *Watcher) store(changes ...change) error {
	if len(changes) == 0 {
		return nil
	}
	return w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, c := range changes {
			original := c.of.Original.Resource
			texts := slices.Clone(all[original])
			if i := slices.IndexFunc(texts, func(s Sent) bool { return s.key() == c.of.key() }); i >= 0 {
				c.make(&texts[i])
			}
			if all[original] = slices.DeleteFunc(texts, Sent.isOld); len(all[original]) == 0 {
				delete(all, original)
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
		cut = cut || erased && node.Eraser.ErasedByAnother(doc.Scope.Space, doc.Resource) ||
			slices.ContainsFunc(w.Settler.Unseen(text.Taken, doc), func(r replicate.Revision) bool { return w.cuts(ctx, text, doc, r) })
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
			if text.Original.Scope.Space != space || !text.isNews() {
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
			} else if text.Withdrawn {
				lines = append(lines, fmt.Sprintf("%s is no longer public: as you published it on %s, it had what a colleague has taken out, or a removed writer's late edit, and this device learned that only afterwards; look at it, and publish it again", story, day))
			}
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
