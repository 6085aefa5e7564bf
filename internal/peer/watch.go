package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// happening is an event as it waits in a queue: IDs only. Each watcher opens
// manifests and chunks on its own time, so a slow one delays nobody.
type happening struct {
	kind     client.EventKind
	scope    vault.Scope
	resource item.ResourceID
	version  item.ID
	device   identity.DeviceID
	records  []authority.RecordID
	exported string
}

// watchers is the set of open watches.
type watchers struct {
	mu   sync.Mutex
	open atomic.Pointer[[]*Watch]
}

func (ws *watchers) list() []*Watch {
	if open := ws.open.Load(); open != nil {
		return *open
	}
	return nil
}

func (ws *watchers) edit(change func([]*Watch) []*Watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	open := change(slices.Clone(ws.list()))
	ws.open.Store(&open)
}

func (ws *watchers) publish(h happening) {
	for _, w := range ws.list() {
		w.offer(h)
	}
}

// Watch is an open event stream, for one goroutine to read. The bytes of an
// event's chunks are valid only until the next event is asked for.
type Watch struct {
	peer *Peer
	opts client.WatchOptions
	// scope is zero if the watch covers everything.
	scope vault.Scope
	ready await.Bell

	mu     sync.Mutex
	queue  []happening
	missed int

	// taken is the batch being read, and next the position in it.
	taken []happening
	next  int
	// takenMissed counts what was dropped after that batch.
	takenMissed int
	// data backs the chunks of the last event. A watch that has run dry holds none.
	data *[]byte
}

var eventData = sync.Pool{New: func() any { return new([]byte) }}

// Watch opens an event stream. Whatever happens after it returns is delivered,
// or counted in an event of kind [client.EventMissed].
func (p *Peer) Watch(opts client.WatchOptions) (*Watch, error) {
	w := &Watch{peer: p, opts: opts, ready: await.NewBell()}
	if opts.Scope != "" {
		var err error
		if w.scope, err = p.resolveScope(opts.Scope); err != nil {
			return nil, err
		}
	}
	p.watchers.edit(func(open []*Watch) []*Watch { return append(open, w) })
	return w, nil
}

// Close ends the watch.
func (w *Watch) Close() {
	w.peer.watchers.edit(func(open []*Watch) []*Watch {
		return slices.DeleteFunc(open, func(other *Watch) bool { return other == w })
	})
}

func (w *Watch) offer(h happening) {
	if len(w.opts.Kinds) > 0 && !slices.Contains(w.opts.Kinds, h.kind) || w.opts.Scope != "" && h.scope.Space != w.scope.Space {
		return
	}
	w.mu.Lock()
	if len(w.queue) < maxQueuedEvents {
		w.queue = append(w.queue, h)
	} else {
		w.missed++
		w.peer.metrics.missedEvents.Add(1)
	}
	w.mu.Unlock()
	w.ready.Ring()
}

// Next waits for an event. It reports false once ctx has ended or the peer has closed.
func (w *Watch) Next(ctx context.Context) (client.Event, bool) {
	for ctx.Err() == nil && w.peer.ctx.Err() == nil {
		if event, ok := w.Poll(); ok {
			return event, true
		}
		select {
		case <-w.ready:
		case <-ctx.Done():
		case <-w.peer.ctx.Done():
		}
	}
	return client.Event{}, false
}

// Poll returns an event if one is waiting.
func (w *Watch) Poll() (client.Event, bool) {
	for {
		if w.next == len(w.taken) && !w.take() {
			if w.data != nil {
				eventData.Put(w.data)
				w.data = nil
			}
			return client.Event{}, false
		}
		h := &w.taken[w.next]
		w.next++
		if h.kind == client.EventMissed {
			return client.Event{Kind: client.EventMissed, Missed: w.takenMissed}, true
		}
		if w.covers(h.scope) {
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
		w.taken = append(w.taken, happening{kind: client.EventMissed})
	}
	return len(w.taken) > 0
}

// covers reports whether an event of the watched space is of the watched scope or below.
func (w *Watch) covers(scope vault.Scope) bool {
	return w.opts.Scope == "" || w.scope.ID == scope.Space.Root() || scope.ID == authority.ScopeID{} ||
		slices.Contains(w.peer.lineage(scope), w.scope.ID)
}

func (w *Watch) describe(h *happening) client.Event {
	p := w.peer.holder(h.scope.Space)
	event := client.Event{
		Kind: h.kind, Space: hexOrEmpty(h.scope.Space), Scope: hexOrEmpty(h.scope.ID), Resource: hexOrEmpty(h.resource),
		Version: hexOrEmpty(h.version), Device: hexOrEmpty(h.device), Own: h.device == p.device.ID(), Exported: h.exported,
	}
	if len(h.records) > 0 {
		event.Records = hexes(h.records)
	}
	if h.resource == (item.ResourceID{}) {
		return event
	}
	// The scope may have been lost since. The event then goes out with its IDs alone.
	entry, err := p.vault.Stat(h.scope, h.resource, h.version)
	if err == nil {
		event.Version, event.Path, event.Size, event.Deleted = entry.Version.String(), entry.Path, entry.Size, entry.Deleted
	}
	switch {
	case h.kind == client.EventState && err == nil:
		event.State = stateName(p.node.State(h.scope.Space, entry.Version))
	case h.kind == client.EventVersion && w.opts.Chunks:
		if event.Chunks, err = w.addedChunks(h); err != nil {
			event.Chunks, event.ChunksOmitted = nil, true
		}
	}
	return event
}

func (w *Watch) addedChunks(h *happening) (chunks []client.Chunk, err error) {
	if w.data == nil {
		w.data = eventData.Get().(*[]byte)
	}
	all := (*w.data)[:0]
	chunks = make([]client.Chunk, 0, 4)
	err = w.peer.holder(h.scope.Space).vault.Chunks(h.scope, h.resource, h.version, true, func(index int, data []byte) error {
		if len(all)+len(data) > client.MaxEventBytes {
			return errors.New("too many chunks for an event")
		}
		all = append(all, data...)
		chunks = append(chunks, client.Chunk{Index: index, Size: len(data)})
		return nil
	})
	*w.data = all
	for i := range chunks {
		size := chunks[i].Size
		chunks[i].Data, all = all[:size:size], all[size:]
	}
	return chunks, err
}
