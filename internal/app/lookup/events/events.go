// Package events delivers what happens on a peer to those who watch.
package events

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service opens watches.
type Service struct {
	Device   *identity.Device
	Counters *metrics.Counters
	Node     *replicate.Node
	Vault    *vault.Vault
	Watchers *Watchers

	Life    *lifetime.Lifetime
	Catalog *catalog.Catalog

	// Holder returns the one that acts in a space, which for a source's space is that of an alias.
	Holder func(space authority.SpaceID) *Service
	// ResolveScope reads the name of a scope.
	ResolveScope func(text string) (scope vault.Scope, err error)
}

// Happening is an event as it waits in a queue: IDs only. Each watcher opens
// manifests and chunks on its own time, so a slow one delays nobody.
type Happening struct {
	Kind     schema.EventKind
	Scope    vault.Scope
	Resource item.ResourceID
	Version  item.ID
	Device   identity.DeviceID
	Records  []authority.RecordID
	Exported string
}

// Watchers is the set of open watches.
type Watchers struct {
	mu   sync.Mutex
	open atomic.Pointer[[]*Watch]
}

func (ws *Watchers) list() []*Watch {
	if open := ws.open.Load(); open != nil {
		return *open
	}
	return nil
}

func (ws *Watchers) edit(change func([]*Watch) []*Watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	open := change(slices.Clone(ws.list()))
	ws.open.Store(&open)
}

// Publish offers an event to every open watch. It never waits.
func (ws *Watchers) Publish(h Happening) {
	for _, w := range ws.list() {
		w.offer(h)
	}
}

// Watch is an open event stream, for one goroutine to read. The bytes of an
// event's chunks are valid only until the next event is asked for.
type Watch struct {
	service *Service
	opts    schema.WatchOptions
	// scope is zero if the watch covers everything.
	scope vault.Scope
	ready await.Bell

	mu     sync.Mutex
	queue  []Happening
	missed int

	// taken is the batch being read, and next the position in it.
	taken []Happening
	next  int
	// takenMissed counts what was dropped after that batch.
	takenMissed int
	// data backs the chunks of the last event. A watch that has run dry holds none.
	data *[]byte
}

var eventData = sync.Pool{New: func() any { return new([]byte) }}

// Watch opens an event stream. Whatever happens after it returns is delivered,
// or counted in an event of kind [schema.EventMissed].
func (s *Service) Watch(opts schema.WatchOptions) (*Watch, error) {
	w := &Watch{service: s, opts: opts, ready: await.NewBell()}
	if opts.Scope != "" {
		var err error
		if w.scope, err = s.ResolveScope(opts.Scope); err != nil {
			return nil, err
		}
	}
	s.Watchers.edit(func(open []*Watch) []*Watch { return append(open, w) })
	return w, nil
}

// Close ends the watch.
func (w *Watch) Close() {
	w.service.Watchers.edit(func(open []*Watch) []*Watch {
		return slices.DeleteFunc(open, func(other *Watch) bool { return other == w })
	})
}

func (w *Watch) offer(h Happening) {
	if len(w.opts.Kinds) > 0 && !slices.Contains(w.opts.Kinds, h.Kind) || w.opts.Scope != "" && h.Scope.Space != w.scope.Space {
		return
	}
	w.mu.Lock()
	if len(w.queue) < maxQueuedEvents {
		w.queue = append(w.queue, h)
	} else {
		w.missed++
		w.service.Counters.MissedEvents.Add(1)
	}
	w.mu.Unlock()
	w.ready.Ring()
}

// Next waits for an event. It reports false once ctx has ended or the peer has closed.
func (w *Watch) Next(ctx context.Context) (schema.Event, bool) {
	for ctx.Err() == nil && w.service.Life.Ctx.Err() == nil {
		if event, ok := w.Poll(); ok {
			return event, true
		}
		select {
		case <-w.ready:
		case <-ctx.Done():
		case <-w.service.Life.Ctx.Done():
		}
	}
	return schema.Event{}, false
}

// Poll returns an event if one is waiting.
func (w *Watch) Poll() (schema.Event, bool) {
	for {
		if w.next == len(w.taken) && !w.take() {
			if w.data != nil {
				eventData.Put(w.data)
				w.data = nil
			}
			return schema.Event{}, false
		}
		h := &w.taken[w.next]
		w.next++
		if h.Kind == schema.EventMissed {
			return schema.Event{Kind: schema.EventMissed, Missed: w.takenMissed}, true
		}
		if h.Kind == schema.EventComment && w.hides(h) { // A guest's threads are shown with the original.
			if group := w.service.Holder(h.Scope.Space).Catalog.GuestGroup(h.Scope); group != nil {
				h.Scope, h.Resource = group.Team, group.Original
			}
		}
		if w.covers(h.Scope) && !w.hides(h) {
			return w.describe(h), true
		}
	}
}

// take swaps the queue for the batch just read. What was dropped came after all of the queue.
func (w *Watch) take() bool {
	spare := w.taken[:0]
	if cap(spare) > 64 { // do not hold on to the memory of a burst
		spare = nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.taken, w.queue, w.next = w.queue, spare, 0
	if w.takenMissed, w.missed = w.missed, 0; w.takenMissed > 0 {
		w.taken = append(w.taken, Happening{Kind: schema.EventMissed})
	}
	return len(w.taken) > 0
}

// covers reports whether an event of the watched space is of the watched scope or below.
func (w *Watch) covers(scope vault.Scope) bool {
	return w.opts.Scope == "" || w.scope.ID == scope.Space.Root() || scope.ID == authority.ScopeID{} ||
		slices.Contains(w.service.Catalog.Lineage(scope), w.scope.ID)
}

// hides reports whether an event is of a guest's copy of a document that the user has the original of, and did not ask about.
func (w *Watch) hides(h *Happening) bool {
	return h.Resource != (item.ResourceID{}) && h.Scope != w.scope && w.service.Holder(h.Scope.Space).Catalog.Hidden(h.Scope)
}

func (w *Watch) describe(h *Happening) schema.Event {
	s := w.service.Holder(h.Scope.Space)
	event := schema.Event{
		Kind: h.Kind, Space: apitypes.ID(h.Scope.Space), Scope: apitypes.ID(h.Scope.ID), Resource: apitypes.ID(h.Resource),
		Version: apitypes.ID(h.Version), Device: apitypes.ID(h.Device), Own: h.Device == s.Device.ID(), Exported: h.Exported,
	}
	if len(h.Records) > 0 {
		event.Records = apitypes.IDs(h.Records)
	}
	if h.Resource == (item.ResourceID{}) {
		return event
	}
	if h.Kind == schema.EventErased || h.Kind == schema.EventDocument {
		s.Vault.Relist(h.Scope)
	}
	// The scope may have been lost since. The event then goes out with its IDs alone.
	entry, err := s.Vault.Stat(h.Scope, h.Resource, h.Version)
	if err == nil {
		event.Version, event.Path, event.Size, event.Deleted = entry.Version.String(), s.Vault.NameOnArrival(entry), entry.Size, entry.Deleted
	}
	switch {
	case h.Kind == schema.EventErased:
		event.Deleted = s.Node.Eraser.WasErased(h.Scope.Space, h.Scope.ID, h.Resource)
	case h.Kind == schema.EventState && err == nil:
		event.State = apitypes.State(s.Node.Writes.State(h.Scope.Space, entry.Version))
	case h.Kind == schema.EventVersion && w.opts.Chunks:
		if event.Chunks, err = w.addedChunks(h); err != nil {
			event.Chunks, event.ChunksOmitted = nil, true
		}
	}
	return event
}

func (w *Watch) addedChunks(h *Happening) (chunks []schema.Chunk, err error) {
	if w.data == nil {
		w.data = eventData.Get().(*[]byte)
	}
	all := (*w.data)[:0]
	chunks = make([]schema.Chunk, 0, 4)
	err = w.service.Holder(h.Scope.Space).Vault.Chunks(h.Scope, h.Resource, h.Version, true, func(index int, data []byte) error {
		if len(all)+len(data) > schema.MaxEventBytes {
			return errors.New("too many chunks for an event")
		}
		all = append(all, data...)
		chunks = append(chunks, schema.Chunk{Index: index, Size: len(data)})
		return nil
	})
	*w.data = all
	for i := range chunks {
		size := chunks[i].Size
		chunks[i].Data, all = all[:size:size], all[size:]
	}
	return chunks, err
}

// Notable returns the IDs of a batch of records; of a large one, the cuts and the last.
func Notable(records []*authority.Record) (ids []authority.RecordID) {
	for i, record := range records {
		last := i >= len(records)-maxEventRecords/2
		if last || record.IsCut() && len(ids) < maxEventRecords/2 {
			ids = append(ids, record.ID())
		}
	}
	return ids
}
