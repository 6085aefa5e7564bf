package vault

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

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
	rows, err := s.list(v.node.Latest.Documents(in.Space, in.ID), nil)
	return rows.listing(), err
}

// ListUnder is List for the paths that start with prefix. As a rule the path
// index knows them: it then opens no version, and leaves Parents out.
func (v *Vault) ListUnder(in Scope, prefix string) (Listing, error) {
	rows, err := v.RowsUnder(in, prefix)
	return rows.listing(), err
}

// Rows is a [Listing] whose entries are made one at a time, since an Entry is large. They are all of the moment when it was taken.
type Rows struct {
	Locked int
	scope  Scope
	rows   []row
}

// row is a document under the name that it is listed by. It has either the slot that describes doc, or an entry.
type row struct {
	name  string
	doc   *replicate.Document
	slot  *slot
	entry *Entry
}

// All yields the entries.
func (r Rows) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, row := range r.rows {
			var e Entry
			if sl, doc := row.slot, row.doc; sl == nil {
				e = *row.entry
			} else {
				e = Entry{
					Scope: r.scope, Resource: sl.resource, Version: sl.version, Author: sl.author,
					Size: sl.size, Mode: sl.mode, Time: sl.time, Written: sl.written, Action: sl.action, Since: sl.since, Marks: sl.marks,
					Heads: doc.Heads, SetAside: doc.SetAside, Disputed: doc.Disputed, Partial: doc.Partial, Pinned: doc.Pinned, Previewed: doc.Previewed,
				}
			}
			if e.Path = row.name; !yield(e) {
				return
			}
		}
	}
}

func (r Rows) listing() Listing {
	return Listing{slices.AppendSeq(make([]Entry, 0, len(r.rows)), r.All()), r.Locked}
}

// CountUnder returns about how many documents have, or had, a path that starts with prefix.
func (v *Vault) CountUnder(in Scope, prefix string) (count int) {
	if s, err := v.scope(in); err == nil {
		s.withPaths(func(x *pathIndex) {
			for path, slots := range x.byPath {
				if strings.HasPrefix(path, prefix) {
					count += len(slots)
				}
			}
		})
	}
	return count
}

// RowsUnder is ListUnder for a caller that needs one entry at a time.
func (v *Vault) RowsUnder(in Scope, prefix string) (Rows, error) {
	s, err := v.scope(in)
	if err != nil {
		return Rows{}, err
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
	list, err := s.list(docs, indexed)
	list.rows = slices.DeleteFunc(list.rows, func(r row) bool { return !strings.HasPrefix(r.name, prefix) })
	return list, err
}

// describes reports whether the slot is of the version that show would pick.
func (sl *slot) describes(doc *replicate.Document) bool {
	return sl != nil && !sl.isCopy && !doc.Damaged && len(doc.Unseen) == 0 && len(doc.Heads) == 1 && doc.Heads[0] == sl.version
}

// list describes documents. indexed, unless nil, has the slot of each or nil.
func (s *scope) list(docs []replicate.Document, indexed []*slot) (Rows, error) {
	rows, locked, failures := make([]row, len(docs)), make([]bool, len(docs)), make([]error, len(docs))
	inParallel(len(docs), 64, func(i int) {
		if doc := &docs[i]; indexed != nil && indexed[i].describes(doc) {
			if sl := indexed[i]; sl.live {
				rows[i] = row{name: sl.path, doc: doc, slot: sl}
			}
			return
		}
		shown, err := s.show(docs[i])
		if locked[i], failures[i] = shown.locked, err; err == nil && shown.live() {
			entry := shown.entry()
			rows[i] = row{name: entry.Path, entry: &entry}
		}
	})
	list := Rows{scope: s.Scope, rows: slices.DeleteFunc(rows, func(r row) bool { return r.name == "" })}
	for i, err := range failures {
		switch s.noteDamage(err); {
		case isPassing(err):
			return Rows{}, err
		case locked[i]:
			list.Locked++
		}
	}
	if nameClashes(list.rows) {
		s.withPaths(func(*pathIndex) {}) // Only the index notices when such a name changes.
	}
	return list, nil
}

// claim returns what orders the documents that have one path.
func (r row) claim() (since int64, resource item.ResourceID) {
	if r.slot != nil {
		return r.slot.since, r.slot.resource
	}
	return r.entry.Since, r.entry.Resource
}

func compareRows(a, b row) int {
	if byName := strings.Compare(a.name, b.name); byName != 0 {
		return byName
	}
	sinceA, resourceA := a.claim()
	sinceB, resourceB := b.claim()
	return cmp.Or(cmp.Compare(sinceA, sinceB), bytes.Compare(resourceA[:], resourceB[:]))
}

// nameClashes sorts rows by path, and gives each the name that Lookup knows it by. It reports whether any clash.
func nameClashes(rows []row) bool {
	slices.SortFunc(rows, compareRows)
	x := pathIndex{byPath: map[string][]*slot{}, clashes: map[string]struct{}{}}
	for i, r := range rows { // Only a name that has a mark can be in the way of one that a clash gives.
		if i > 0 && rows[i-1].name == r.name || i+1 < len(rows) && rows[i+1].name == r.name || strings.Contains(r.name, markOpening) {
			_, resource := r.claim()
			x.setPath(r.name, append(x.byPath[r.name], &slot{resource: resource, live: true}))
		}
	}
	if len(x.clashes) == 0 {
		return false
	}
	names := map[item.ResourceID]string{}
	for name, loser := range x.renames() {
		names[loser.resource] = name
	}
	for i, r := range rows {
		_, resource := r.claim()
		rows[i].name = cmp.Or(names[resource], r.name)
	}
	slices.SortFunc(rows, compareRows)
	return true
}
