package vault

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// pick opens one version of a document, or the current one if id is zero. It returns the scope even if the version does not open.
func (v *Vault) pick(in Scope, resource item.ResourceID, id item.ID) (*scope, *version, Entry, error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, nil, Entry{}, err
	}
	if id != (item.ID{}) {
		ver, err := s.version(resource, id)
		if err != nil {
			s.noteDamage(err)
			return s, nil, Entry{}, err
		}
		entry := ver.entry()
		entry.Edits, entry.Marks = ver.Edits, s.marksOf(ver)
		return s, ver, entry, nil
	}
	shown, err := s.view(resource)
	if err == nil && shown.setAside {
		err = shown.entry().whySetAside()
	} else if err == nil {
		err = cmp.Or(shown.checkCurrent(), v.node.Reader.Vanished(in.Space, in.ID))
	}
	if err != nil {
		s.noteDamage(err)
		return s, nil, Entry{}, err
	}
	entry := shown.entry()
	entry.Edits, entry.Marks = shown.Edits, s.marksOf(shown.version)
	return s, shown.version, entry, nil
}

// pickContent is pick, but returns the version that has the content.
func (v *Vault) pickContent(in Scope, resource item.ResourceID, id item.ID) (*scope, *version, Entry, error) {
	s, ver, entry, err := v.pick(in, resource, id)
	if err == nil {
		ver, err = s.bearer(ver)
	}
	return s, ver, entry, err
}

// WriterOf returns the device whose text a version has. That is not its author, if that only ended a conflict or a review.
func (v *Vault) WriterOf(e Entry) (writer identity.DeviceID, passedOn bool) {
	for range maxVersionsTried {
		if e.Action != document.Conflicted && e.Action != document.Joined && e.Action != document.Declined {
			break
		}
		s, ver, _, err := v.pickContent(e.Scope, e.Resource, e.Version)
		if err == nil && ver.item.ID != e.Version {
			e = ver.entry()
			continue
		} else if err != nil || len(ver.item.Parents) == 0 {
			break
		}
		kept, err := s.version(e.Resource, ver.item.Parents[0])
		if err != nil || e.Action == document.Joined && !kept.Same(ver.Content) {
			break
		}
		e = kept.entry()
	}
	return e.Author, e.Action == document.Mirrored
}

// Stat describes a version, or the current one if version is zero. It may be a deletion.
func (v *Vault) Stat(in Scope, resource item.ResourceID, version item.ID) (Entry, error) {
	if IsInterim(version) {
		found, err := v.findInterim(Doc{in, resource}, version)
		return found.Entry, err
	}
	_, _, entry, err := v.pick(in, resource, version)
	return entry, err
}

// Reader streams one version. It is not goroutine-safe.
type Reader struct {
	stream
	Entry Entry
	// s and ver are nil for an interim text.
	s   *scope
	ver *version
}

type stream interface {
	io.ReadSeeker
	io.WriterTo
}

// WriteTo implements io.WriterTo. From the start of a long version, it decrypts on several cores.
func (r *Reader) WriteTo(w io.Writer) (int64, error) {
	if offset, _ := r.Seek(0, io.SeekCurrent); offset > 0 || r.ver == nil || r.Entry.Size <= item.TargetPayload {
		return r.stream.WriteTo(w)
	}
	written, err := r.ver.CopyTo(w, func() document.Source { return r.s.runs(r.ver) })
	_, _ = r.Seek(written, io.SeekStart) // only a negative offset fails
	return written, err
}

var errDeleted = fmt.Errorf("%w: it was deleted", ErrNotFound)

// Open reads a version, or the current one if version is zero.
func (v *Vault) Open(in Scope, resource item.ResourceID, version item.ID) (*Reader, error) {
	if IsInterim(version) {
		found, err := v.findInterim(Doc{in, resource}, version)
		if err != nil {
			return nil, err
		}
		return &Reader{stream: bytes.NewReader(found.text), Entry: found.Entry}, nil
	} else if s, err := v.scope(in); err == nil && version == (item.ID{}) {
		s.fetchContenders(resource)
	}
	s, ver, entry, err := v.pick(in, resource, version)
	if errors.Is(err, ErrWithheld) && version != (item.ID{}) && s.awaitsHistory(resource) {
		return nil, ErrNoKey
	} else if err != nil {
		return nil, err
	}
	switch {
	case entry.Locked:
		return nil, errLocked
	case len(entry.Disputed) > 0:
		return nil, entry.Dispute()
	case ver.movedAway():
		return nil, fmt.Errorf("%w: it was moved away", ErrNotFound)
	case ver.Deleted:
		return nil, errDeleted
	}
	if ver, err = s.bearer(ver); err != nil {
		return nil, err
	}
	if err := s.checkWhole(ver); err != nil {
		return nil, err
	}
	if err := s.beginFetch(ver); err != nil {
		return nil, err
	}
	return &Reader{ver.NewReader(s.runs(ver)), entry, s, ver}, nil
}

// Chunks calls fn with each chunk of a version, or with only those that the
// version added. The data is valid only during the call.
func (v *Vault) Chunks(in Scope, resource item.ResourceID, version item.ID, onlyAdded bool, fn func(index int, data []byte) error) error {
	s, ver, entry, err := v.pickContent(in, resource, version)
	if err == nil {
		err = s.checkWhole(ver)
	}
	if err != nil {
		return err
	}
	if !onlyAdded || !entry.Shows.IsZero() {
		return ver.EachChunk(s.runs(ver), nil, fn)
	}
	parts, err := s.partsOf(ver.item)
	if err != nil {
		return err
	}
	return ver.EachChunk(s.runs(ver), func(id item.ID) bool { return id == ver.item.ID || parts[id] }, fn)
}

// ChunkInfo describes one chunk.
type ChunkInfo struct {
	Blob item.BlobID
	// Size is the length of its plaintext.
	Size int
}

// ErrTooManyChunks is for a version whose chunks cannot be listed, nor all kept by a commit.
var ErrTooManyChunks = fmt.Errorf("the document has more than %d chunks", document.MaxKept)

// Layout lists the chunks of a version without reading them.
func (v *Vault) Layout(in Scope, resource item.ResourceID, version item.ID) ([]ChunkInfo, error) {
	s, ver, _, err := v.pickContent(in, resource, version)
	if err != nil {
		return nil, err
	}
	if ver.Chunks() > document.MaxKept {
		return nil, ErrTooManyChunks
	}
	layout := make([]ChunkInfo, 0, ver.Chunks())
	carrier := ver.item
	err = ver.EachRef(blobs{s, ver.item.Resource}, func(ref *document.Ref) (err error) {
		index := int(ref.Index)
		if carrier.ID != ref.Item {
			if carrier, index, err = v.node.Latest.Carrier(in.Space, ver.item.Resource, item.Origin{Item: ref.Item, Index: ref.Index}); errors.Is(err, replicate.ErrNotFound) {
				return errForeignBlob
			} else if err != nil {
				return err
			}
		}
		if index >= len(carrier.Blobs) {
			return errForeignBlob
		}
		layout = append(layout, ChunkInfo{carrier.Blobs[index].ID, int(ref.Length)})
		return nil
	})
	return layout, err
}

var errForeignBlob = fmt.Errorf("%w: it names a blob that it does not have", document.ErrInvalid)

// partsOf follows the chain of parts that were written with a version.
func (s *scope) partsOf(it *item.Item) (parts map[item.ID]bool, _ error) {
	for len(it.Needs) > 0 {
		var err error
		if it, err = s.item(item.Part, it.Needs[0]); errors.Is(err, ErrNotFound) {
			break // a restored version needs the version that it restores
		} else if err != nil {
			return nil, err
		}
		if parts == nil {
			parts = map[item.ID]bool{}
		}
		parts[it.ID] = true
	}
	return parts, nil
}

// Revision is one line of a document's history.
type Revision struct {
	Version  item.ID
	Parents  []item.ID
	Author   identity.DeviceID
	Standing standing.Standing
	// AfterGap is set if a parent has been erased, so that Parents are the nearest ancestors left.
	AfterGap bool
	// Locked means that its key has not arrived, or that it cannot be read. The rest is then zero.
	Locked bool
	// Damaged means that it is Locked because it awaits repair.
	Damaged bool
	Path    string
	Size    int64
	// Time is the file's own date, and Written is when the version was made.
	Time, Written time.Time
	Action        document.Action
	Deleted       bool
	// Typed is set if it has an editor's state.
	Typed bool
}

// Changes reports whether a version is admitted, and is someone's act on the document. A decline only repeats what was there.
func (r Revision) Changes() bool { return r.Standing.Admitted() && r.Action != document.Declined }

// Log returns a document's history, oldest first, without the versions that are withheld from this device.
func (v *Vault) Log(in Scope, resource item.ResourceID) ([]Revision, error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, err
	}
	history := v.node.Reader.History(in.Space, resource)
	if log := s.standings(resource).startingWith(history).revisions(history); len(log) > 0 {
		return log, nil
	}
	return nil, ErrNotFound
}

// LogBefore returns the part of Log that ends before a version, or with the zero ID at the newest. It has limit versions, or all that are left.
func (v *Vault) LogBefore(in Scope, resource item.ResourceID, before item.ID, limit int) (log []Revision, _ error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, err
	}
	standings := s.standings(resource)
	for end := before; len(log) < limit; {
		history, err := v.node.Reader.HistoryBefore(in.Space, resource, end, limit)
		if errors.Is(err, replicate.ErrNotFound) && end != before { // It was erased or thinned just after it was read.
			log, end = nil, before
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(history) == 0 {
			break
		}
		log, end = append(standings.revisions(history), log...), history[0].ID
	}
	if len(log) == 0 && before == (item.ID{}) {
		return nil, ErrNotFound
	}
	return log[max(0, len(log)-limit):], nil
}

// Revisions returns one version's line of the history, or none if it is not here.
func (v *Vault) Revisions(in Scope, resource item.ResourceID, version item.ID) []Revision {
	s, err := v.scope(in)
	if err != nil {
		return nil
	}
	return s.standings(resource).revisions(v.node.Reader.Revisions(in.Space, resource, version))
}

func (st *Standings) revisions(history []replicate.Revision) []Revision {
	s, resource := st.s, st.resource
	log := make([]Revision, len(history))
	hidden := make([]bool, len(history))
	due := sync.OnceValue(func() bool { return s.awaitsHistory(resource) })
	inParallel(len(history), 64, func(i int) {
		h := history[i]
		r := Revision{Version: h.ID, Parents: h.Parents, Author: h.Author, AfterGap: h.AfterGap}
		if ver, err := s.version(resource, h.ID); err != nil {
			s.noteDamage(err)
			r.Damaged = errors.Is(err, replicate.ErrDamaged)
			r.Locked, hidden[i] = true, errors.Is(err, ErrNotFound) && (!errors.Is(err, ErrWithheld) || !due())
		} else {
			r.Path, r.Size, r.Time, r.Deleted = ver.Path, ver.Size(), ver.Time, ver.Deleted
			r.Written, r.Action, r.Typed = ver.Written, ver.Action, len(ver.Edits) > 0 && ver.Action != document.Mirrored
		}
		log[i] = r
	})
	shown := log[:0]
	for i, r := range log {
		if !hidden[i] {
			r.Standing = st.Of(r.Version)
			shown = append(shown, r)
		}
	}
	return shown
}
