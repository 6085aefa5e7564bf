package vault

import (
	"bytes"
	"cmp"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// pathIndex finds the documents of one scope by path. It is built on first use.
// After that a change only marks its document, and the next use reads it.
type pathIndex struct {
	staleMu sync.Mutex
	// stale is nil while there is no index.
	stale map[item.ResourceID]change
	// placed is set if this device may have begun a document at a path whose earlier
	// document was yet to come. The index then keeps up with new documents unasked.
	placed atomic.Bool

	mu    sync.Mutex
	slots map[item.ResourceID]*slot
	// byPath has each path's documents, first the live ones from the earliest there, then the others from the latest.
	byPath map[string][]*slot
	// clashes are the paths of more than one live document. renamed has the
	// names that all but the first of those go by, and is nil when out of date.
	clashes map[string]struct{}
	renamed map[string]*slot
	order   *ordering
	// locked are the documents whose latest version waits for its key.
	locked map[item.ResourceID]struct{}
	// unshown are those of them that are known only from a preview, and so have no path until their history comes.
	unshown map[item.ResourceID]struct{}
	// unread are those whose reading failed, and why. Each use of the index tries them again.
	unread map[item.ResourceID]error
	// contested are documents of this device that have met a clash, and have yet to be announced.
	contested []item.ResourceID
	// relisted are those whose name may have changed as another came to their path or left it, likewise.
	relisted []item.ResourceID
	// replacements has the documents that were put in place of others.
	replacements map[item.Reference]map[item.ResourceID]bool
	// asked are the documents that carry an ask about words.
	asked map[item.ResourceID]bool
	bytes atomic.Int64
}

type slot struct {
	resource item.ResourceID
	version  item.ID
	path     string
	live     bool
	since    int64
	// The rest spares a listing the reading of the version.
	mode          fs.FileMode
	size          int64
	time, written time.Time
	action        document.Action
	author        identity.DeviceID
	marks         document.Marks
	isCopy, asks  bool
	replaces      *item.Reference
}

func newSlot(ver *version, live bool) *slot {
	stored := ver.Time.Round(0).Local() // this device's own write still has the writer's zone
	return &slot{ver.item.Resource, ver.item.ID, ver.Path, live, ver.Since, ver.Mode, ver.Size(), stored, ver.Written, ver.Action, ver.item.Author, ver.Marks, ver.isCopy(), slices.ContainsFunc(ver.Asks, holds), item.Replaced(ver.item.Nonce)}
}

// slotOverhead estimates a slot and its places in the maps, in bytes.
const slotOverhead = 360

// change is what is known of why a document is stale.
type change struct {
	// version is set if its arrival is all that happened.
	version item.ID
	// created is set if this device began the document with that version.
	created *slot
}

// touch notes that a document may have changed in any way.
func (s *scope) touch(resource item.ResourceID) { s.mark(resource, change{}) }

func (s *scope) mark(resource item.ResourceID, c change) {
	s.markStale(resource, c)
	s.touchCopies(resource, c.version)
}

func (s *scope) markStale(resource item.ResourceID, c change) {
	x := &s.paths
	x.staleMu.Lock()
	if x.stale != nil {
		if old, marked := x.stale[resource]; marked && old.version == c.version {
			c.created = cmp.Or(c.created, old.created)
		} else if marked {
			c = change{}
		}
		x.stale[resource] = c
	}
	piled := len(x.stale) == maxStale
	x.staleMu.Unlock()
	if piled {
		// Otherwise the next edit would pay for the whole of somebody's import.
		s.later(func(o *owed) { o.refresh = true })
	}
}

func (s *scope) refreshPaths() {
	s.paths.mu.Lock()
	built := s.paths.slots != nil
	s.paths.mu.Unlock()
	if built || s.paths.placed.Load() {
		s.withPaths(func(*pathIndex) {})
	}
}

// withPaths runs fn with the index locked and up to date.
func (s *scope) withPaths(fn func(*pathIndex)) { s.withSomePaths((*pathIndex).takeStale, fn) }

// withSomePaths is withPaths, but reads only the stale documents that take returns.
func (s *scope) withSomePaths(take func(*pathIndex) map[item.ResourceID]change, fn func(*pathIndex)) {
	s.paths.mu.Lock()
	s.updatePaths(take(&s.paths))
	fn(&s.paths)
	contested, relisted := s.paths.contested, s.paths.relisted
	s.paths.contested, s.paths.relisted = nil, nil
	s.paths.mu.Unlock()
	s.used()
	for _, resource := range contested {
		s.v.config.Observe(Event{Kind: Contested, Scope: s.Scope, Resource: resource})
	}
	for _, resource := range codec.SortIDs(relisted) {
		s.v.config.Observe(Event{Kind: Relisted, Scope: s.Scope, Resource: resource})
	}
}

// Relist announces any [Relisted] that is due.
func (v *Vault) Relist(in Scope) {
	if s, err := v.scope(in); err == nil {
		s.refreshPaths()
	}
}

func (x *pathIndex) takeStale() (stale map[item.ResourceID]change) {
	x.staleMu.Lock()
	defer x.staleMu.Unlock()
	if x.stale == nil || len(x.stale) > 0 {
		stale, x.stale = x.stale, map[item.ResourceID]change{}
	}
	return stale
}

// takeStaleFor is takeStale for just the document of a version that may take or leave a path.
func (x *pathIndex) takeStaleFor(e Entry) map[item.ResourceID]change {
	sl := x.slots[e.Resource]
	if _, clashes := x.clashes[e.Path]; x.slots == nil || clashes {
		return x.takeStale()
	} else if sl != nil && sl.live && !e.Deleted && sl.path == e.Path {
		return nil
	}
	x.staleMu.Lock()
	defer x.staleMu.Unlock()
	delete(x.stale, e.Resource)
	return map[item.ResourceID]change{e.Resource: {}}
}

func (s *scope) updatePaths(stale map[item.ResourceID]change) {
	x := &s.paths
	var docs []replicate.Document
	if x.slots == nil {
		docs = s.v.node.Latest.Documents(s.Space, s.ID)
		x.slots, x.byPath, x.clashes = make(map[item.ResourceID]*slot, len(docs)), make(map[string][]*slot, len(docs)), map[string]struct{}{}
		x.locked, x.unread = map[item.ResourceID]struct{}{}, map[item.ResourceID]error{}
		x.unshown, x.replacements = map[item.ResourceID]struct{}{}, map[item.Reference]map[item.ResourceID]bool{}
		x.asked = map[item.ResourceID]bool{}
	}
	for resource := range x.unread {
		doc, _ := s.v.node.Latest.Document(s.Space, resource)
		doc.Resource = resource
		docs = append(docs, doc)
		delete(stale, resource)
	}
	clear(x.unread)
	for resource, c := range stale {
		if old := x.slots[resource]; old == nil && c.created != nil {
			s.setSlot(resource, c.created)
		} else if old == nil || old.version != c.version {
			doc, _ := s.v.node.Latest.Document(s.Space, resource)
			if doc.Resource = resource; !doc.Previewed || !old.describes(&doc) { // Otherwise only history has come.
				docs = append(docs, doc)
			}
		}
	}
	found, locked, failures := make([]*slot, len(docs)), make([]bool, len(docs)), make([]error, len(docs))
	inParallel(len(docs), 64, func(i int) {
		shown, err := s.show(docs[i])
		if locked[i], failures[i] = shown.locked, shown.unread; err == nil {
			found[i] = newSlot(shown.version, shown.live())
		}
	})
	for i, doc := range docs {
		if failures[i] != nil {
			x.unread[doc.Resource] = failures[i]
		}
		if found[i] != nil || failures[i] == nil {
			s.setSlot(doc.Resource, found[i])
		}
		if delete(x.locked, doc.Resource); locked[i] {
			x.locked[doc.Resource] = struct{}{}
		}
		if delete(x.unshown, doc.Resource); locked[i] && doc.Previewed && found[i] == nil {
			x.unshown[doc.Resource] = struct{}{}
		}
	}
}

// Shown is a little of a document's current version, which may be a deletion.
type Shown struct {
	Version item.ID
	Path    string
	Action  document.Action
}

// Shown returns that for a scope's documents without reading them. It leaves out those that could not be read, or share their path.
func (v *Vault) Shown(in Scope) (all map[item.ResourceID]Shown) {
	if s, err := v.scope(in); err == nil {
		s.withPaths(func(x *pathIndex) {
			all = make(map[item.ResourceID]Shown, len(x.slots))
			for resource, sl := range x.slots {
				if _, locked := x.locked[resource]; !locked && x.unread[resource] == nil && len(x.byPath[sl.path]) == 1 {
					all[resource] = Shown{sl.version, sl.path, sl.action}
				}
			}
		})
	}
	return all
}

// failure returns why the index may be wrong about any path, if it may. Damage does not count, since it may never be repaired.
func (x *pathIndex) failure() error {
	for _, err := range x.unread {
		if isPassing(err) {
			return err
		}
	}
	return nil
}

// wrote tells the index of this device's own write. A new document then costs no read.
func (s *scope) wrote(ver *version) {
	c := change{version: ver.item.ID}
	if len(ver.item.Parents) == 0 && !ver.isCopy() {
		c.created = newSlot(ver, !ver.Deleted)
		if ver.Action == document.Placed {
			s.paths.placed.Store(true)
		}
	}
	s.mark(ver.item.Resource, c)
	s.forewarn(ver)
}

// noteRelisted comes before a document's slot is replaced. Either may be nil.
func (x *pathIndex) noteRelisted(old, fresh *slot) {
	if old != nil && fresh != nil && old.path == fresh.path && old.live == fresh.live && old.since == fresh.since {
		return
	}
	for _, changed := range [...]*slot{old, fresh} {
		if changed == nil || !changed.live {
			continue
		}
		others := x.byPath[changed.path]
		if i := slices.IndexFunc(others, func(other *slot) bool { return other.live && other != old }); i >= 0 { // The rest keep their names.
			x.relisted = append(x.relisted, others[i].resource)
		}
	}
}

// setSlot replaces a document's slot. A nil slot removes it.
func (s *scope) setSlot(resource item.ResourceID, fresh *slot) {
	x := &s.paths
	x.noteRelisted(x.slots[resource], fresh)
	var grown int64
	if old := x.slots[resource]; old != nil {
		delete(x.slots, resource)
		delete(x.asked, resource)
		x.setPath(old.path, slices.DeleteFunc(slices.Clone(x.byPath[old.path]), func(other *slot) bool { return other == old }))
		grown -= slotOverhead + int64(len(old.path))
	}
	if fresh != nil {
		if x.slots[resource] = fresh; fresh.asks {
			x.asked[resource] = true
		}
		x.noteReplacement(fresh)
		i, _ := slices.BinarySearchFunc(x.byPath[fresh.path], fresh, compareSlots)
		x.setPath(fresh.path, slices.Insert(slices.Clip(x.byPath[fresh.path]), i, fresh))
		grown += slotOverhead + int64(len(fresh.path))
		for _, later := range x.byPath[fresh.path][1:] {
			if later.live && later.author == s.v.me && (later == fresh || i == 0) {
				x.contested = append(x.contested, later.resource)
			}
		}
	}
	x.bytes.Add(grown)
	s.v.indexBytes.Add(grown)
}

func compareSlots(a, b *slot) int {
	switch {
	case a.live && b.live:
		return cmp.Or(cmp.Compare(a.since, b.since), bytes.Compare(a.resource[:], b.resource[:]))
	case a.live == b.live:
		return cmp.Or(b.written.Compare(a.written), bytes.Compare(a.resource[:], b.resource[:]))
	case a.live:
		return -1
	}
	return 1
}

func (x *pathIndex) setPath(name string, slots []*slot) {
	x.eachName(name, (*btree.BTreeG[named]).Delete)
	x.byPath[name], x.renamed = slots, nil
	x.eachName(name, (*btree.BTreeG[named]).ReplaceOrInsert)
	delete(x.clashes, name)
	if len(slots) == 0 {
		delete(x.byPath, name)
	} else if len(slots) > 1 && slots[1].live {
		x.clashes[name] = struct{}{}
	}
}

// find returns the document that is listed under a name, or else one that had
// that path before it was deleted or set aside.
func (x *pathIndex) find(name string) *slot {
	slots := x.byPath[name]
	if len(slots) > 0 && slots[0].live {
		return slots[0]
	}
	switch found := x.renames()[name]; {
	case found != nil:
		return found
	case len(slots) > 0:
		return slots[0]
	case strings.Contains(name, " ("+deletedMark):
		for _, sl := range x.slots {
			if !sl.live && x.formerName(sl) == name {
				return sl
			}
		}
	}
	return nil
}

const deletedMark = "deleted "

// formerName is the name that finds a deleted document: its path, unless another has had that since.
func (x *pathIndex) formerName(sl *slot) string {
	if x.byPath[sl.path][0] == sl {
		return sl.path
	}
	return markedName(sl.path, deletedMark+sl.resource.String()[:8])
}

// renames names the documents that lost their path to one that had it before. It
// depends only on the set of documents, so every device uses the same names.
func (x *pathIndex) renames() map[string]*slot {
	if x.renamed != nil || len(x.clashes) == 0 {
		return x.renamed
	}
	x.renamed = map[string]*slot{}
	for _, clash := range slices.Sorted(maps.Keys(x.clashes)) {
		for _, loser := range x.byPath[clash][1:] {
			for mark := loser.resource; loser.live; mark = item.ResourceID(item.HashBlob(mark[:])) {
				name := ConflictName(clash, mark.String()[:8])
				if taken := x.byPath[name]; x.renamed[name] == nil && (len(taken) == 0 || !taken[0].live) {
					x.renamed[name] = loser
					break
				}
			}
		}
	}
	return x.renamed
}
