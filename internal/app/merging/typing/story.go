// Package typing is the peer's half of the editor: it keeps each save's edits
// with its version, and works out which edits an editor lacks.
//
// The edits are Yjs updates, which only editors interpret. The stored text is
// always the truth. A typed version has a record of the edits that led to it. A
// plain version, from any other writer, has none, and every editor derives the
// same edits for it from the difference to its parents.
package typing

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Story is one document, for the length of one request.
type Story struct {
	// Current is the version that readers get.
	Current vault.Entry
	// Shown, if set, says which versions an editor may be given.
	Shown func(item.ID) bool

	settler resolve.Settler
	now     time.Time
	slack   time.Duration
	history *ancestry.History
	// met are the versions that the request has looked at.
	met map[item.ID]*version
}

// version is a place in the history. Its manifest is opened on first use.
type version struct {
	replicate.Revision
	// The history is known to be unbroken for wholeFor saves back, and to be broken within brokenWithin, unless that is zero.
	wholeFor, brokenWithin uint16

	entry  *vault.Entry
	record *record
	origin item.ID
	text   []byte
}

// Load reads a document's current version. Slack is taken off the age of each edit.
func Load(settler resolve.Settler, in vault.Scope, resource item.ResourceID, now time.Time, slack time.Duration) (_ *Story, err error) {
	s := &Story{settler: settler, now: now, slack: slack, history: ancestry.Of(&settler.Node.Reader, in.Space, resource), met: map[item.ID]*version{}}
	if s.Current, err = settler.Vault.Stat(in, resource, item.ID{}); err != nil {
		return nil, err
	}
	if s.version(s.Current.Version) == nil {
		return nil, vault.ErrNotFound
	}
	return s, nil
}

// version returns one that is here, or nil.
func (s *Story) version(id item.ID) *version {
	if s.met[id] == nil {
		if revision, found := s.history.Find(id); found {
			s.met[id] = &version{Revision: revision}
		}
	}
	return s.met[id]
}

// find returns the versions that are here.
func (s *Story) find(ids []item.ID) (found []*version) {
	for _, id := range ids {
		if v := s.version(id); v != nil {
			found = append(found, v)
		}
	}
	return found
}

// firstParent returns nil for a version that has none here.
func (s *Story) firstParent(v *version) *version {
	if parents := s.find(v.Parents); len(parents) > 0 {
		return parents[0]
	}
	return nil
}

// open reads a manifest. A malformed one counts as a deletion, which changes no text.
func (s *Story) open(v *version) error {
	if v.entry != nil {
		return nil
	}
	entry, err := s.settler.Vault.Stat(s.Current.Scope, s.Current.Resource, v.ID)
	if errors.Is(err, document.ErrInvalid) {
		entry = vault.Entry{Deleted: true}
	} else if err != nil {
		return err
	}
	if v.entry = &entry; !entry.Deleted {
		v.record = parseRecord(entry.Edits)
	}
	return nil
}

// stored returns a version's bytes, if an editor could hold that many.
func (s *Story) stored(v *version) ([]byte, error) {
	if err := s.open(v); err != nil || v.entry.Deleted {
		return nil, err
	} else if v.entry.Size > MaxStored {
		return nil, errNotText()
	}
	r, err := s.settler.Vault.Open(s.Current.Scope, s.Current.Resource, v.ID)
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, v.entry.Size))
	_, err = r.WriteTo(content)
	return content.Bytes(), err
}

// textOf returns a version's text as an editor has it.
func (s *Story) textOf(v *version) ([]byte, error) {
	if v.text != nil {
		return v.text, nil
	}
	content, err := s.stored(v)
	if err != nil {
		return nil, err
	}
	text, ok := ToEditor(content)
	if !ok {
		return nil, errNotText()
	}
	v.text = text
	return text, nil
}

// originOf returns the version at whose text a version's edits begin. It depends
// only on the version's own past, so every peer finds the same.
func (s *Story) originOf(v *version) (item.ID, error) {
	if v.origin != (item.ID{}) {
		return v.origin, nil
	} else if err := s.open(v); err != nil {
		return item.ID{}, err
	} else if v.record != nil {
		v.origin = v.record.Origin
		return v.origin, nil
	}
	fresh, err := s.beginsAfresh(v)
	if err != nil {
		return item.ID{}, err
	} else if fresh {
		v.origin = v.ID
	} else if v.origin, err = s.inherited(v); err != nil {
		return item.ID{}, err
	}
	return v.origin, nil
}

// inherited returns the origin that a plain version has from its parents. If theirs differ it is the
// least, whoever merged them, so that people who are typing on different origins come to share one.
func (s *Story) inherited(v *version) (item.ID, error) {
	var origins []item.ID
	for _, parent := range s.find(v.Parents) {
		origin, err := s.originOf(parent)
		if err != nil {
			return item.ID{}, err
		} else if s.lacksEdits(parent) {
			origin = parent.ID
		}
		origins = append(origins, origin)
	}
	return slices.MinFunc(origins, codec.CompareIDs), nil
}

// beginsAfresh reports whether a plain version is an origin. The first under a new key is, since its past may be
// closed to a newcomer. So is one after a gap, whose edits editors have derived from a parent that is gone.
// So is each of a long row, or an editor would take a difference for each, and could fall behind without bound.
func (s *Story) beginsAfresh(v *version) (bool, error) {
	if s.firstParent(v) == nil || (v.AfterGap || s.underNewKey(v)) && !v.entry.Deleted {
		return true, nil
	} else if v.entry.Deleted {
		return false, nil
	}
	plain, typed, err := s.plainBehind(v)
	return !typed && plain > freshAfter, err
}

// plainBehind counts a version and its nearest ancestors, until one is typed or there are more than freshAfter.
func (s *Story) plainBehind(v *version) (plain int, typed bool, _ error) {
	for near := []*version{v}; plain < len(near) && plain <= freshAfter; plain++ {
		if err := s.open(near[plain]); err != nil || near[plain].record != nil {
			return plain, err == nil, err
		}
		for _, parent := range s.find(near[plain].Parents) {
			if !slices.Contains(near, parent) {
				near = append(near, parent)
			}
		}
	}
	return plain, false, nil
}

func (s *Story) followsTyping(v *version) bool {
	_, typed, _ := s.plainBehind(v) // what cannot be read has no edits to combine
	return typed
}

// underNewKey reports whether none of a version's parents is sealed under its key.
func (s *Story) underNewKey(v *version) bool {
	epochOf := func(v *version) item.ID {
		it, err := s.settler.Node.Reader.Item(s.Current.Scope.Space, v.ID)
		if err != nil {
			return item.ID{}
		}
		return it.Epoch
	}
	own := epochOf(v)
	return !slices.ContainsFunc(s.find(v.Parents), func(parent *version) bool { return epochOf(parent) == own })
}

func idsOf(versions []*version) []item.ID {
	ids := make([]item.ID, len(versions))
	for i, v := range versions {
		ids[i] = v.ID
	}
	return ids
}

// includes reports whether some versions are all among the tips and their ancestors.
func (s *Story) includes(tips, versions []*version) bool {
	return s.history.Includes(idsOf(tips), idsOf(versions))
}

// walk visits the tips and their ancestors, the latest first, but for what is known.
func (s *Story) walk(tips, known []*version, visit func(*version) ancestry.Next) {
	s.history.Walk(idsOf(tips), idsOf(known), func(r replicate.Revision) ancestry.Next { return visit(s.version(r.ID)) })
}

// latestShared returns the last common ancestor of two versions, or nil.
func (s *Story) latestShared(a, b *version) *version {
	if bases := s.history.Bases([]item.ID{a.ID}, []item.ID{b.ID}); len(bases) > 0 {
		return s.version(bases[0])
	}
	return nil
}
