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

	"harborline/internal/app/settle"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Story is one document, for the length of one request.
type Story struct {
	// Current is the version that readers get.
	Current vault.Entry

	settler settle.Settler
	now     time.Time
	slack   time.Duration
	// versions has parents before their children.
	versions []*version
	byID     map[item.ID]*version
}

// version is a place in the history. Its manifest is opened on first use.
type version struct {
	id      item.ID
	index   int
	parents []*version
	// unbroken is how many saves back the history can be followed before one that has been erased.
	unbroken int

	entry  *vault.Entry
	record *record
	origin item.ID
	text   []byte
}

// Load reads a document's current version and the shape of its history. Slack is taken off the age of each edit.
func Load(settler settle.Settler, in vault.Scope, resource item.ResourceID, now time.Time, slack time.Duration) (_ *Story, err error) {
	s := &Story{settler: settler, now: now, slack: slack}
	if s.Current, err = settler.Vault.Stat(in, resource, item.ID{}); err != nil {
		return nil, err
	}
	history := settler.Node.Reader.History(in.Space, resource)
	s.versions, s.byID = make([]*version, len(history)), make(map[item.ID]*version, len(history))
	for i, revision := range history {
		v := &version{id: revision.ID, index: i}
		v.parents = s.find(revision.Parents)
		if !revision.AfterGap {
			v.unbroken = maxDepth
			for _, parent := range v.parents {
				v.unbroken = min(v.unbroken, parent.unbroken+1)
			}
		}
		s.versions[i], s.byID[v.id] = v, v
	}
	if s.byID[s.Current.Version] == nil {
		return nil, vault.ErrNotFound
	}
	return s, nil
}

// find returns the versions that are here.
func (s *Story) find(ids []item.ID) (found []*version) {
	for _, id := range ids {
		if v := s.byID[id]; v != nil {
			found = append(found, v)
		}
	}
	return found
}

// open reads a manifest. A malformed one counts as a deletion, which changes no text.
func (s *Story) open(v *version) error {
	if v.entry != nil {
		return nil
	}
	entry, err := s.settler.Vault.Stat(s.Current.Scope, s.Current.Resource, v.id)
	if errors.Is(err, document.ErrInvalid) {
		entry = vault.Entry{Deleted: true}
	} else if err != nil {
		return err
	}
	if v.entry = &entry; !entry.Deleted {
		v.record = parseRecord(entry.Edits)
	}
	if v.record != nil && int(v.record.Depth) > v.unbroken { // Some of the edits that it builds on are gone, so its text starts afresh.
		v.record, v.origin = nil, v.id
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
	r, err := s.settler.Vault.Open(s.Current.Scope, s.Current.Resource, v.id)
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
	var heirs []*version
	for ; v.origin == (item.ID{}); v = v.parents[0] {
		if err := s.open(v); err != nil {
			return item.ID{}, err
		} else if v.record != nil {
			v.origin = v.record.Origin
			break
		}
		if fresh, err := s.beginsAfresh(v); err != nil {
			return item.ID{}, err
		} else if fresh {
			v.origin = v.id
			break
		}
		heirs = append(heirs, v)
	}
	for _, heir := range heirs {
		heir.origin = v.origin
	}
	return v.origin, nil
}

// beginsAfresh reports whether a plain version is an origin. The first under a new key is, since its past may be
// closed to a newcomer. So are some of a long row, by their IDs, or opening would take a difference for each.
func (s *Story) beginsAfresh(v *version) (bool, error) {
	if len(v.parents) == 0 || s.underNewKey(v) && !v.entry.Deleted {
		return true, nil
	} else if v.id[0]%freshOneIn != 0 || v.entry.Deleted {
		return false, nil
	}
	for range freshAfter {
		if v.record != nil || len(v.parents) == 0 {
			return false, nil
		}
		v = v.parents[0]
		if err := s.open(v); err != nil {
			return false, err
		}
	}
	return v.record == nil, nil
}

// underNewKey reports whether none of a version's parents is sealed under its key.
func (s *Story) underNewKey(v *version) bool {
	epochOf := func(v *version) item.ID {
		it, err := s.settler.Node.Reader.Item(s.Current.Scope.Space, v.id)
		if err != nil {
			return item.ID{}
		}
		return it.Epoch
	}
	own := epochOf(v)
	return !slices.ContainsFunc(v.parents, func(parent *version) bool { return epochOf(parent) == own })
}

// past is a set of versions, by index, that has the ancestors of each.
type past []bool

func (s *Story) pastOf(tips ...*version) past {
	in := make(past, len(s.versions))
	for _, v := range tips {
		in[v.index] = true
	}
	for _, v := range slices.Backward(s.versions) {
		if in[v.index] {
			for _, parent := range v.parents {
				in[parent.index] = true
			}
		}
	}
	return in
}

func (p past) hasAll(versions []*version) bool {
	return !slices.ContainsFunc(versions, func(v *version) bool { return !p[v.index] })
}

// latestShared returns the last common ancestor of two versions, or nil.
func (s *Story) latestShared(a, b *version) *version {
	ofA, ofB := s.pastOf(a), s.pastOf(b)
	for _, v := range slices.Backward(s.versions) {
		if ofA[v.index] && ofB[v.index] {
			return v
		}
	}
	return nil
}
