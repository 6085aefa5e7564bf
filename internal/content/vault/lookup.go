package vault

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// ConflictName turns "a/b.md" into "a/b (conflict MARK).md", within the limits of a path.
func ConflictName(clash, mark string) string { return markedName(clash, "conflict "+mark) }

func markedName(clash, mark string) string {
	dir, name := path.Split(clash)
	ext := path.Ext(name)
	if ext == name || len(ext) > 16 {
		ext = ""
	}
	suffix := markOpening + mark + ")" + ext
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

// markOpening comes before the mark in a [markedName].
const markOpening = " ("
