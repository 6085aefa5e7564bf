// Package handouts records what has left a peer as a file, so that the audience guard knows it if it comes back.
//
// The record is a log with no cap. Each handout is durable before its bytes leave, and those who wait together share one sync.
// Memory has only a short key for each.
package handouts

import (
	"crypto/sha256"
	"io"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Origin is where a file came from.
type Origin struct {
	// Doc has no resource if the file was made of several documents, and no scope if that is unknown.
	vault.Doc
	// Version is zero for a text that was not saved. Erasures is then how many the document had had.
	Version  item.ID
	Erasures uint32
	// Inexact is set unless the file is known to have just the version's bytes.
	Inexact bool
	// Unsent is set for work that was kept when its scope was lost.
	Unsent bool
}

// Head is the SHA-256 of a file's start.
type Head [sha256.Size]byte

// HeadOf needs no more of a file than [HeadSize].
func HeadOf(start []byte) Head { return sha256.Sum256(start[:min(len(start), HeadSize)]) }

// Handout is a file that has left. The log has its fields in order, as package binary encodes them.
type Handout struct {
	Origin
	Head Head
}

// Note records a file that is about to leave. A full disk must not stop reading, so it fails
// only if the disk cannot even be told that the record is behind. The file must then stay.
func (r *Record) Note(from Origin, content io.Reader) error {
	start, err := io.ReadAll(io.LimitReader(content, HeadSize))
	if err != nil || len(start) < MinSize {
		return nil //nolint:nilerr // What cannot be read is not handed out either.
	}
	return r.note(Handout{from, HeadOf(start)})
}

func (r *Record) note(list ...Handout) error {
	err := r.Add(list...)
	if r.failed(err); err == nil {
		return nil
	}
	return r.backlog.enter(r)
}

// Records returns those of all a person's identities. It may be nil.
type Records func() []*Record

// Any reports whether anything has left.
func (all Records) Any() bool {
	return all != nil && slices.ContainsFunc(all(), func(r *Record) bool { return r.Len() > 0 })
}

// Find returns where the files with some start came from.
func (all Records) Find(start []byte) (from []Origin) {
	if !all.Any() {
		return nil
	}
	head := HeadOf(start)
	for _, r := range all() {
		from = append(from, r.Find(head)...)
	}
	return from
}
