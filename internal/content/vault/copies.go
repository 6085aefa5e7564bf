package vault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"harborline/internal/base/lazyre"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// A conflict copy has no content and no key of its own: it shows the version that lost. So it is listed
// only where, and for as long as, that version can be read and counts. An edit makes it a document like any other.

var conflictMark = lazyre.New(` \(conflict [0-9a-f]{8}\)`)

// IsConflictName reports whether a path is one that [ConflictName] gives.
func IsConflictName(name string) bool {
	return strings.Contains(name, " (conflict ") && conflictMark.MatchString(path.Base(name))
}

func (ver *version) isCopy() bool { return !ver.Shows.IsZero() }

// Size returns the length of the content that the version has or shows.
func (ver *version) Size() int64 { return ver.Content.Size() + ver.Shows.Size }

// bearer returns the version that has another's content.
func (s *scope) bearer(ver *version) (*version, error) {
	if !ver.isCopy() {
		return ver, nil
	}
	lost, err := s.version(ver.Shows.Resource, ver.Shows.Version)
	if err == nil && (lost.isCopy() || lost.Size() != ver.Size()) {
		return nil, errForeignBlob
	}
	return lost, err
}

// showCopy finishes show for a conflict copy.
func (s *scope) showCopy(shown view) (view, error) {
	of := shown.Shows
	s.copies.note(of, shown.doc.Resource)
	_, err := s.bearer(shown.version)
	is := s.standings(of.Resource).Of(of.Version)
	switch original, _ := s.v.node.Latest.Document(s.Space, of.Resource); {
	case err == nil && is.Admitted():
		return shown, nil
	case original.Previewed && !errors.Is(err, ErrWithheld):
		s.v.node.Latest.Doubt(s.Space, of.Resource)
		fallthrough
	case errors.Is(err, ErrNoKey):
		return view{doc: shown.doc, locked: true}, ErrNoKey
	case isUnread(err):
		return view{doc: shown.doc, unread: err}, err
	}
	return view{doc: shown.doc}, ErrNotFound
}

// copyIndex has, for a document, the conflict copies that have been looked at, and the version that each shows.
type copyIndex struct {
	mu sync.Mutex
	of map[item.ResourceID]map[item.ResourceID]item.ID
	// made has the copies of all documents.
	made map[item.ResourceID]bool
}

func (x *copyIndex) note(shown document.Shown, made item.ResourceID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.of == nil {
		x.of, x.made = map[item.ResourceID]map[item.ResourceID]item.ID{}, map[item.ResourceID]bool{}
	}
	if x.of[shown.Resource] == nil {
		x.of[shown.Resource] = map[item.ResourceID]item.ID{}
	}
	x.of[shown.Resource][made], x.made[made] = shown.Version, true
}

func (x *copyIndex) all(original item.ResourceID) map[item.ResourceID]item.ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	return maps.Clone(x.of[original])
}

func (s *scope) copiesOf(original item.ResourceID) map[item.ResourceID]item.ID {
	s.withPaths(func(*pathIndex) {}) // That looks at every copy.
	return s.copies.all(original)
}

// CopiesOf returns a document's conflict copies. Some may have been deleted.
func (v *Vault) CopiesOf(original Doc) []item.ResourceID {
	s, err := v.scope(original.Scope)
	if err != nil {
		return nil
	}
	return slices.Collect(maps.Keys(s.copiesOf(original.Resource)))
}

// touchCopies follows a change to a document. added is set if its arrival is all that happened.
func (s *scope) touchCopies(original item.ResourceID, added item.ID) {
	for made, shown := range s.copies.all(original) {
		if added != (item.ID{}) && added != shown {
			if ver, err := s.version(original, added); err == nil && len(ver.Edits) > 0 { // Typing ends no review, and there is much of it.
				continue
			}
		}
		s.markStale(made, change{})
		s.v.config.Observe(Event{Kind: Changed, Scope: s.Scope, Resource: made})
	}
}

// repeat gives an edit another version's content. A conflict copy stays one for as long as its name says so.
func (e *edit) repeat(ver *version) (document.Written, error) {
	if !ver.isCopy() || IsConflictName(e.meta.Path) {
		e.meta.Shows = ver.Shows
		return document.Written{Content: ver.Content}, nil
	}
	return e.copyFrom(e.s, ver)
}

// copyFrom writes the content of a version of any scope anew.
func (e *edit) copyFrom(from *scope, ver *version) (document.Written, error) {
	ver, err := from.bearer(ver)
	if err != nil {
		return document.Written{}, err
	}
	d := e.draft()
	d.Bulk = true // It may be one of a folder's thousands.
	return d.Write(sized{ver.NewReader(from.runs(ver)), ver.Size()})
}

// sized tells the chunker how much to expect.
type sized struct {
	io.Reader
	size int64
}

func (s sized) Len() int { return int(min(s.size, 1<<30)) }

// spellOut gives a commit on a conflict copy the bytes of the chunks that it keeps, since those are another document's.
func (e *edit) spellOut(chunks []Chunk) ([]Chunk, error) {
	lost, err := e.s.bearer(e.base)
	if err != nil {
		return nil, err
	}
	chunks, places := slices.Clone(chunks), map[int][]int{}
	for i, c := range chunks {
		if c.Keep {
			places[c.Index] = append(places[c.Index], i)
		}
	}
	return chunks, lost.EachChunk(e.s.runs(lost), nil, func(index int, data []byte) error {
		for _, i := range places[index] {
			chunks[i] = Chunk{Data: slices.Clone(data)}
		}
		return nil
	})
}

// PutCopy writes a version that shows another of its scope.
func (v *Vault) PutCopy(ctx context.Context, w Write, lost Entry) (Entry, error) {
	return v.write(ctx, lost.Scope, w, func(e *edit) (document.Written, error) {
		e.meta.Shows = cmp.Or(lost.Shows, document.Shown{Resource: lost.Resource, Version: lost.Version, Size: lost.Size})
		return e.draft().Write(bytes.NewReader(nil))
	})
}
