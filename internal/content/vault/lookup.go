package vault

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// ConflictName turns "a/b.md" into "a/b (conflict MARK).md", within the limits of a path.
func ConflictName(clash, mark string) string { return markedName(clash, "conflict "+mark) }

func markedName(clash, mark string) string {
	dir, name := path.Split(clash)
	ext := path.Ext(name)
	if ext == name || len(ext) > 16 {
		ext = ""
	}
	suffix := " (" + mark + ")" + ext
	room := min(document.MaxName, document.MaxPath-len(dir)) - len(suffix)
	if room < 0 {
		dir, room = "", document.MaxName-len(suffix)
	}
	stem := strings.TrimSuffix(name, ext)
	return dir + strings.ToValidUTF8(stem[:min(len(stem), room)], "") + suffix
}

// lookup finds the document that has a name, or had it. It also returns the previewed documents that may have it, and cannot be shown yet.
func (s *scope) lookup(name string) (_ view, unshown []item.ResourceID, _ error) {
	if err := document.CheckPath(name); err != nil {
		return view{}, nil, err
	}
	for {
		var found *slot
		var failure error
		s.withPaths(func(x *pathIndex) {
			if found, failure, unshown = x.find(name), x.failure(), nil; len(x.unshown) > 0 && (found == nil || !found.live) {
				unshown = codec.SortIDs(slices.Collect(maps.Keys(x.unshown)))
			}
		})
		if failure != nil {
			return view{}, nil, failure
		} else if found == nil {
			return view{}, unshown, ErrNotFound
		}
		shown, err := s.view(found.resource)
		if err != nil && shown.locked && shown.doc.Previewed { // The index has yet to hear.
			unshown = append(unshown, found.resource)
		}
		if err != nil || !s.overtaken(found, shown) {
			return shown, unshown, err
		}
	}
}

// occupant is lookup for a write. A path is not free while a preview may yet show a document there, so it waits for that.
func (e *edit) occupant(name string) (view, error) {
	s := e.s
	for settled := []item.ResourceID(nil); ; {
		shown, unshown, err := s.lookup(name)
		if len(unshown) == 0 && !errors.Is(err, ErrNotFound) && (err != nil || shown.live()) {
			return shown, err
		}
		switch waited, refusal := s.v.node.Latest.AwaitListing(e.ctx, s.Space, s.ID, unshown); {
		case refusal != nil:
			return view{}, refusal
		case waited:
			s.v.node.AwaitObserver(e.ctx)
		case slices.Equal(unshown, settled):
			return shown, err
		}
		for _, resource := range unshown {
			s.touch(resource)
		}
		settled = unshown
	}
}

// overtaken reports whether a document has left its slot, since the Node is ahead of its events. The index then reads it again.
func (s *scope) overtaken(found *slot, shown view) bool {
	if shown.Path == found.path && shown.live() == found.live {
		return false
	}
	s.paths.mu.Lock()
	if s.paths.slots != nil {
		s.setSlot(found.resource, nil)
	}
	s.paths.mu.Unlock()
	s.touch(found.resource)
	return true
}

// ErrSetAside is a document that has no current version yet. It is an [ErrNotFound] too.
var ErrSetAside error = setAsideError{}

type setAsideError struct{ dispute error }

func (e setAsideError) Error() string {
	if e.dispute != nil {
		return e.dispute.Error()
	}
	return "it exists, but is set aside for review: it is not known to be from before its author's removal, or was made from an erased version"
}

func (e setAsideError) Unwrap() []error {
	if e.dispute != nil {
		return []error{e.dispute, ErrSetAside}
	}
	return []error{ErrNotFound}
}

// whySetAside is [ErrSetAside], and also [ErrDisputed] if a version is.
func (e Entry) whySetAside() error { return setAsideError{e.Dispute()} }

// OnlySetAside reports whether all of the document's versions are set aside.
func (e Entry) OnlySetAside() bool { return e.SetAside > 0 && len(e.Heads) == 0 }

// LookupAny is Lookup, but also finds a document that is deleted, damaged or wholly set aside.
func (v *Vault) LookupAny(in Scope, name string) (Entry, error) {
	entry, _, err := v.lookup(in, name)
	return entry, err
}

// Lookup describes the current version of the document that is listed under a name.
func (v *Vault) Lookup(in Scope, name string) (Entry, error) {
	entry, shown, err := v.lookup(in, name)
	if err != nil {
		return Entry{}, err
	} else if entry.OnlySetAside() {
		return Entry{}, entry.whySetAside()
	} else if err := cmp.Or(shown.checkCurrent(), v.node.Reader.Vanished(in.Space, in.ID)); err != nil {
		v.noteDamage(in.Space, err)
		return Entry{}, err
	} else if !shown.live() {
		return Entry{}, ErrNotFound
	}
	return entry, nil
}

func (v *Vault) lookup(in Scope, name string) (Entry, view, error) {
	s, err := v.scope(in)
	if err != nil {
		return Entry{}, view{}, err
	}
	shown, _, err := s.lookup(name)
	if err != nil {
		s.noteDamage(err)
		return Entry{}, view{}, err
	}
	entry := shown.entry()
	entry.Path = name
	return entry, shown, nil
}

// NameOf returns the name under which a document's current version is listed. That is not its path if another had the path first.
func (v *Vault) NameOf(current Entry) string { return v.nameOf(current, (*pathIndex).takeStale) }

// NameOnArrival is NameOf for a caller that asks about every version in turn, and heeds [Relisted]. An edit costs it no read.
func (v *Vault) NameOnArrival(e Entry) string {
	return v.nameOf(e, func(x *pathIndex) map[item.ResourceID]change { return x.takeStaleFor(e) })
}

func (v *Vault) nameOf(current Entry, take func(*pathIndex) map[item.ResourceID]change) string {
	name := current.Path
	if s, err := v.scope(current.Scope); err == nil {
		s.withSomePaths(take, func(x *pathIndex) {
			if _, clashes := x.clashes[current.Path]; !clashes {
				return
			}
			for given, loser := range x.renames() {
				if loser.resource == current.Resource {
					name = given
				}
			}
		})
	}
	return name
}

// Namesakes returns the documents that have a path or ended with it, the listed one first.
func (v *Vault) Namesakes(in Scope, path string) (resources []item.ResourceID) {
	if s, err := v.scope(in); err == nil {
		s.withPaths(func(x *pathIndex) {
			for _, sl := range x.byPath[path] {
				resources = append(resources, sl.resource)
			}
		})
	}
	return resources
}

// ListDeleted returns the deleted documents of a scope in no order, each under the name that LookupAny knows it by.
func (v *Vault) ListDeleted(in Scope) ([]Entry, error) {
	return v.listUnlisted(in, false)
}

// ListSetAside does so for the documents that have no version but those which are set aside.
func (v *Vault) ListSetAside(in Scope) ([]Entry, error) {
	return v.listUnlisted(in, true)
}

func (v *Vault) listUnlisted(in Scope, setAside bool) (entries []Entry, _ error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, err
	}
	names := map[item.ResourceID]string{}
	s.withPaths(func(x *pathIndex) {
		err = x.failure()
		for resource, sl := range x.slots {
			if !sl.live {
				names[resource] = x.formerName(sl)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for resource, name := range names {
		doc, ok := v.node.Latest.Document(in.Space, resource)
		if !ok || len(doc.Unseen) == 0 && setAside != (len(doc.Heads) == 0) {
			continue
		}
		if shown, err := s.show(doc); isPassing(err) {
			return nil, err
		} else if err != nil {
			s.noteDamage(err)
		} else if !shown.live() && shown.setAside == setAside {
			entries = append(entries, shown.entry())
			entries[len(entries)-1].Path = name
		}
	}
	return entries, nil
}

// Listing is the documents of a scope.
type Listing struct {
	// Entries are in order of path.
	Entries []Entry
	// Locked counts the documents whose latest version waits for its key. One
	// with an earlier readable version is also among the Entries.
	Locked int
}

// List returns the documents of a scope, without the deleted ones.
func (v *Vault) List(in Scope) (Listing, error) {
	s, err := v.scope(in)
	if err != nil {
		return Listing{}, err
	}
	return s.list(v.node.Latest.Documents(in.Space, in.ID), nil)
}

// ListUnder is List for the paths that start with prefix. As a rule the path
// index knows them: it then opens no version, and leaves Parents out.
func (v *Vault) ListUnder(in Scope, prefix string) (Listing, error) {
	s, err := v.scope(in)
	if err != nil {
		return Listing{}, err
	}
	var found []item.ResourceID
	all := prefix == ""
	if !all {
		s.withPaths(func(x *pathIndex) {
			// The name that a clash gives a document depends on the others.
			all = len(x.clashes)+len(x.unread) > 0
			for resource, slot := range x.slots {
				if slot.live && strings.HasPrefix(slot.path, prefix) {
					found = append(found, resource)
				}
			}
		})
	}
	var docs []replicate.Document
	if all {
		docs, found = v.node.Latest.Documents(in.Space, in.ID), nil
	}
	for _, resource := range found {
		if doc, ok := v.node.Latest.Document(in.Space, resource); ok {
			docs = append(docs, doc)
		}
	}
	indexed := make([]*slot, len(docs))
	s.withPaths(func(x *pathIndex) {
		for i := range docs {
			indexed[i] = x.slots[docs[i].Resource]
		}
	})
	listing, err := s.list(docs, indexed)
	listing.Entries = slices.DeleteFunc(listing.Entries, func(e Entry) bool { return !strings.HasPrefix(e.Path, prefix) })
	return listing, err
}

// describes reports whether the slot is of the version that show would pick.
func (sl *slot) describes(doc *replicate.Document) bool {
	return sl != nil && !sl.isCopy && !doc.Damaged && len(doc.Unseen) == 0 && len(doc.Heads) == 1 && doc.Heads[0] == sl.version
}

// list describes documents. indexed, unless nil, has the slot of each or nil.
func (s *scope) list(docs []replicate.Document, indexed []*slot) (Listing, error) {
	entries, locked, failures := make([]Entry, len(docs)), make([]bool, len(docs)), make([]error, len(docs))
	inParallel(len(docs), 64, func(i int) {
		if doc := &docs[i]; indexed != nil && indexed[i].describes(doc) {
			if sl := indexed[i]; sl.live {
				entries[i] = Entry{
					Scope: s.Scope, Resource: sl.resource, Version: sl.version, Author: sl.author,
					Path: sl.path, Size: sl.size, Mode: sl.mode, Time: sl.time, Written: sl.written, Action: sl.action, Since: sl.since, Marks: sl.marks,
					Heads: doc.Heads, SetAside: doc.SetAside, Disputed: doc.Disputed, Partial: doc.Partial, Pinned: doc.Pinned, Previewed: doc.Previewed,
				}
			}
			return
		}
		shown, err := s.show(docs[i])
		if locked[i], failures[i] = shown.locked, err; err == nil && shown.live() {
			entries[i] = shown.entry()
		}
	})
	listing := Listing{Entries: slices.DeleteFunc(entries, func(e Entry) bool { return e.Path == "" })}
	for i, err := range failures {
		switch s.noteDamage(err); {
		case isPassing(err):
			return Listing{}, err
		case locked[i]:
			listing.Locked++
		}
	}
	if nameClashes(listing.Entries) {
		s.withPaths(func(*pathIndex) {}) // Only the index notices when such a name changes.
	}
	return listing, nil
}

// nameClashes sorts entries by path, and gives each the name that Lookup knows it by. It reports whether any clash.
func nameClashes(entries []Entry) bool {
	if !sortByPath(entries) {
		return false
	}
	x := pathIndex{byPath: make(map[string][]*slot, len(entries)), clashes: map[string]struct{}{}}
	for i := range entries {
		e := &entries[i]
		x.setPath(e.Path, append(x.byPath[e.Path], &slot{resource: e.Resource, live: true}))
	}
	names := map[item.ResourceID]string{}
	for name, loser := range x.renames() {
		names[loser.resource] = name
	}
	for i := range entries {
		entries[i].Path = cmp.Or(names[entries[i].Resource], entries[i].Path)
	}
	sortByPath(entries)
	return true
}

// sortByPath orders entries by path and then by their claim to it, and reports whether two
// share a path. An Entry is large, so it sorts their positions and moves each once.
func sortByPath(entries []Entry) (clash bool) {
	order := make([]int, len(entries))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		a, b := &entries[i], &entries[j]
		if byPath := strings.Compare(a.Path, b.Path); byPath != 0 {
			return byPath
		}
		return cmp.Or(cmp.Compare(a.Since, b.Since), bytes.Compare(a.Resource[:], b.Resource[:]))
	})
	unsorted := slices.Clone(entries)
	for to, from := range order {
		entries[to] = unsorted[from]
		clash = clash || to > 0 && entries[to].Path == entries[to-1].Path
	}
	return clash
}
