package copyredact

import (
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// entry is a link or, if there is none, a row of the table.
type entry struct {
	link copylink.Noted
	row  *Sent
}

// index finds links and rows by the documents that they concern. It is all read from the spaces and the table.
type index struct {
	// loading is held while notes are read, and loaded is set once that has been begun for all scopes.
	loading sync.Mutex
	loaded  bool

	mu         sync.Mutex
	entries    map[copylink.Key]entry
	byResource map[item.ResourceID][]copylink.Key
	// outdated has the topics that are yet to be read. An empty one stands for all of a scope.
	outdated map[page]bool
	// awaited has until when a copy is expected in each scope, and outcomes the entries that have one.
	awaited  map[vault.Scope]time.Time
	outcomes map[copylink.Key]bool
}

type page struct {
	in    vault.Scope
	topic string
}

func newIndex() index {
	return index{
		entries: map[copylink.Key]entry{}, byResource: map[item.ResourceID][]copylink.Key{},
		outdated: map[page]bool{}, awaited: map[vault.Scope]time.Time{}, outcomes: map[copylink.Key]bool{},
	}
}

func (x *index) outdate(in vault.Scope, topic string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.outdated[page{in, topic}] = true
}

func (x *index) takeOutdated() (pages map[page]bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	pages, x.outdated = x.outdated, map[page]bool{}
	return pages
}

func (x *index) isOutdated(in vault.Scope) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.outdated[page{in, ""}]
}

// put adds or replaces an entry, and reports whether it is new.
func (x *index) put(key copylink.Key, e entry, about ...item.ResourceID) bool {
	x.watch(key, about...)
	x.mu.Lock()
	defer x.mu.Unlock()
	_, had := x.entries[key]
	if x.entries[key] = e; !had && e.row != nil {
		x.awaited[e.row.To] = time.Now().Add(writtenWithin)
	}
	return !had
}

func (x *index) drop(key copylink.Key, about ...item.ResourceID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.entries, key)
	for _, resource := range about {
		if x.byResource[resource] = slices.DeleteFunc(x.byResource[resource], func(k copylink.Key) bool { return k == key }); len(x.byResource[resource]) == 0 {
			delete(x.byResource, resource)
		}
	}
}

// watch has the events of some documents lead to an entry, and reports whether any did not before.
func (x *index) watch(key copylink.Key, resources ...item.ResourceID) (added bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, resource := range resources {
		if resource != (item.ResourceID{}) && !slices.Contains(x.byResource[resource], key) {
			x.byResource[resource], added = append(x.byResource[resource], key), true
		}
	}
	return added
}

func (x *index) concerning(resource item.ResourceID) []copylink.Key {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Clone(x.byResource[resource])
}

func (x *index) get(key copylink.Key) (e entry, found bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	e, found = x.entries[key]
	return e, found
}

func (x *index) noteOutcomes(keys ...copylink.Key) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, key := range keys {
		x.outcomes[key] = true
	}
}

func (x *index) withOutcome() map[copylink.Key]entry {
	x.mu.Lock()
	defer x.mu.Unlock()
	entries := map[copylink.Key]entry{}
	for key := range x.outcomes {
		if e, found := x.entries[key]; found {
			entries[key] = e
		}
	}
	return entries
}

func (x *index) awaitsCopyIn(in vault.Scope) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return time.Now().Before(x.awaited[in])
}

// refresh reads the links that have come, and has the new ones looked at. A scope that cannot be read for now stays outdated.
func (w *Watcher) refresh() (failed error) {
	x := &w.index
	x.loading.Lock()
	defer x.loading.Unlock()
	if !x.loaded {
		x.loaded = true
		for _, in := range w.scopes() {
			x.outdate(in, "")
		}
		for _, rows := range w.Table.Get() {
			w.indexRows(rows...)
		}
	}
	for p := range x.takeOutdated() {
		links, err := copylink.Read(w.Catalog.Vault, p.in, p.topic)
		if vault.Unknown(err) {
			failed = errors.Join(failed, err)
			x.outdate(p.in, "")
		}
		if p.topic == "" {
			x.noteOutcomes(copylink.WithOutcome(w.Catalog.Vault, p.in)...)
		}
		for _, link := range links {
			if key := link.Key(); x.put(key, entry{link: link}, link.Original, link.Copy) {
				w.review(arrival{}, key)
			}
		}
	}
	return failed
}

func (w *Watcher) indexRows(rows ...Sent) {
	for _, row := range rows {
		if row.outcome() != (copylink.Outcome{}) {
			w.index.noteOutcomes(row.key())
		}
		if w.index.put(row.key(), entry{row: &row}, row.Original.Resource) {
			w.review(arrival{}, row.key())
		}
	}
}

// scopes returns those that this identity reads.
func (w *Watcher) scopes() (all []vault.Scope) {
	for _, space := range w.Catalog.Node.Spaces() {
		for _, id := range w.Catalog.ReadableScopes(space) {
			if id != space.Public() {
				all = append(all, vault.Scope{Space: space, ID: id})
			}
		}
	}
	return all
}
