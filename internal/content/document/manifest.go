// Package document turns content into encrypted blobs and a manifest, and back.
//
// Content is cut into chunks, and each chunk is one blob under its own
// key. A manifest lists the chunks of a short document itself, and those of a
// long one through a tree of pages, which are blobs too. A new version reuses
// every chunk and page that did not change. The package does no I/O of its own:
// blobs come from a Source and go to a Sink.
package document

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// ErrInvalid is wrapped by every refusal of a manifest, a page or a chunk.
var ErrInvalid = errors.New("invalid document")

const (
	// A public manifest has no [Provenance]. Nor has a private one of an earlier release.
	plainFormat      = 1
	provenanceFormat = 2
	// asksFormat is that with [Provenance.Asks], and only for a version that has some.
	asksFormat = 3

	flagDeleted = item.FlagDeleted
	flagPublic  = 1 << 1
	flagRuns    = 1 << 2
	flagShows   = 1 << 3
)

// Meta is what a version says about itself.
type Meta struct {
	Path string
	// Mode holds permission bits only.
	Mode fs.FileMode
	// Time is the file's own date, which a writer may choose.
	Time time.Time
	// Deleted marks a version that removes the document. It has no content.
	Deleted bool
	Provenance
}

// Content is the root of a version's tree of chunks. The zero value is empty.
type Content struct {
	layout
	// cutKey keys the chunker. It lasts as long as the document, whatever the
	// epoch, so that unchanged text is always cut at the same places.
	cutKey cutKey
	root   []Ref
	// runs, if there are any, divide the root, which is then a short text's chunks.
	runs []run
}

// Size returns the length of the content.
func (c Content) Size() int64 {
	size, _ := total(c.root)
	return size
}

// Chunks returns the number of chunks.
func (c Content) Chunks() int {
	_, chunks := total(c.root)
	return int(chunks)
}

// Emptied returns empty content for the same document.
func (c Content) Emptied() Content {
	return Content{layout: layout{public: c.public}, cutKey: c.cutKey}
}

// Same reports whether both are made of the very same blobs.
func (c Content) Same(other Content) bool {
	return c.layout == other.layout && slices.Equal(c.root, other.root)
}

// Manifest is one version of a document.
type Manifest struct {
	Meta
	Content
}

func (m *Manifest) append(b []byte) []byte {
	var flags byte
	if m.Deleted {
		flags |= flagDeleted
	}
	if len(m.runs) > 0 {
		flags |= flagRuns
	}
	format := byte(provenanceFormat)
	if m.public {
		format, flags = plainFormat, flags|flagPublic
	} else if flags |= m.Marks.flags(); !m.Shows.IsZero() {
		flags |= flagShows
	}
	if !m.public && len(m.Asks) > 0 {
		format = asksFormat
	}
	b = append(b, format, flags, byte(m.depth))
	b = binary.BigEndian.AppendUint16(b, uint16(m.Mode.Perm()))
	b = binary.BigEndian.AppendUint64(b, uint64(m.Time.Unix()))
	b = binary.BigEndian.AppendUint32(b, uint32(m.Time.Nanosecond()))
	b = append(b, m.cutKey[:]...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(m.Path))), m.Path...)
	if format != plainFormat {
		b = m.Provenance.append(b)
	}
	if format == asksFormat {
		b = appendAsks(b, m.Asks)
	}
	if flags&flagShows != 0 {
		b = m.Shows.append(b)
	}
	if len(m.runs) > 0 {
		return appendRuns(b, m.root, m.runs)
	}
	return m.appendRefs(b, m.root)
}

// lastSecond ends the year 9999. Later times cannot be written as JSON.
const lastSecond = 253402300799 - 24*60*60

// Check reports whether every reader will accept this metadata.
func (m *Meta) Check() error {
	if s := m.Time.Unix(); s < -1<<32 || s > lastSecond {
		return fmt.Errorf("%w: its time must be between the years 1834 and 9999", ErrInvalid)
	}
	if len(m.Edits) > MaxEdits {
		return fmt.Errorf("%w: its editing state is over %d KiB", ErrInvalid, MaxEdits>>10)
	}
	if !asksFit(m.Asks) {
		return fmt.Errorf("%w: it has too many questions", ErrInvalid)
	}
	return CheckPath(m.Path)
}

func parseManifest(raw []byte, self item.ID, public bool) (*Manifest, error) {
	r := flat.NewReader(raw)
	format := r.Uint8()
	if format != plainFormat && (format != provenanceFormat && format != asksFormat || public) {
		return nil, fmt.Errorf("%w: format %d is not known; a newer Harborline may read it", ErrInvalid, format)
	}
	flags := r.Uint8()
	m := &Manifest{Meta: Meta{Deleted: flags&flagDeleted != 0}}
	m.layout = layout{depth: int(r.Uint8()), public: flags&flagPublic != 0}
	m.Mode = fs.FileMode(r.Uint16())
	seconds, nanos := int64(r.Uint64()), r.Uint32()
	m.Time = time.Unix(seconds, int64(nanos))
	copy(m.cutKey[:], r.Take(len(m.cutKey)))
	m.Path = string(r.Take(int(r.Uint16())))
	asksValid := true
	if m.Written = m.Time; format != plainFormat {
		if m.Provenance = parseProvenance(&r); format == asksFormat {
			m.Asks, asksValid = parseAsks(&r)
		}
		m.Marks, flags = parseMarks(flags), flags&^byte(allMarks)
		if flags&flagShows != 0 {
			if m.Shows = parseShown(&r); !m.Shows.IsZero() {
				flags &^= flagShows
			}
		}
	}
	var err error
	if flags&flagRuns != 0 && m.layout == (layout{}) {
		flags &^= flagRuns
		m.root, m.runs, err = parseRuns(r.Rest(), self)
	} else {
		m.root, err = m.parseRefs(r.Rest(), self, maxRoot)
	}
	if err != nil {
		return nil, err
	}
	size, chunks := total(m.root)
	if !asksValid || flags > flagDeleted|flagPublic || m.public != public || m.Mode != m.Mode.Perm() || nanos >= 1e9 ||
		m.depth > maxDepth || size > MaxSize || chunks > MaxChunks || (m.Deleted && size > 0) || (m.Action == MovedAway && !m.Deleted) ||
		!m.Shows.IsZero() && (m.Deleted || size > 0 || m.Shows.Size < 0 || m.Shows.Size > MaxSize) {
		return nil, fmt.Errorf("%w: a field of its manifest is out of range", ErrInvalid)
	}
	if err := m.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return m, nil
}

// sealContext ties a sealed manifest to one resource of the secret's scope.
func sealContext(nonce [32]byte) []byte {
	return append(append(make([]byte, 0, 64), "harborline manifest 1"...), nonce[:]...)
}

// Seal returns the sealed part of a private version of the resource with this nonce.
func (m *Manifest) Seal(epoch *seal.Secret, nonce [32]byte) []byte {
	return epoch.Seal(sealContext(nonce), m.append(make([]byte, 0, 1024)))
}

// Open returns the manifest of a private version.
func Open(version *item.Item, key seal.Opener) (*Manifest, error) {
	plain, err := key.Open(sealContext(version.Nonce), version.Sealed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return parseManifest(plain, version.ID, false)
}
