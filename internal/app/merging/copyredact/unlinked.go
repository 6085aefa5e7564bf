package copyredact

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/vault"
)

// A text that has no link is searched for when it turns out to have missed something. This process runs all of a person's
// identities, so it can look into the others in memory, and stores nothing that ties two of them.

// found is a copy in some identity's space.
type found struct {
	in *Watcher
	vault.Doc
	// guessed is set if only its date speaks for it. It may then be held, and never rewritten.
	guessed bool
}

// search returns the copies of a row.
func (w *Watcher) search(ctx context.Context, row Sent) (copies []found) {
	if row.Copy != (vault.Doc{}) {
		return []found{{in: w, Doc: row.Copy}}
	}
	identities := []*Watcher{w}
	if row.To == (vault.Scope{}) {
		identities = w.Others()
	}
	until := row.Until
	if until.IsZero() && row.Dragged && row.To == (vault.Scope{}) { // The peer has stopped before it could note that.
		until = row.sentAt().Add(writtenWithin)
	}
	var guesses []found
	for _, other := range identities {
		begun := other.begunHere()()
		if row.Dragged { // A file can take another's place.
			begun = other.writtenSince(row.sentAt())
		}
		for _, doc := range w.withBytesOf(ctx, other, row, begun) {
			copies = append(copies, found{in: other, Doc: doc})
		}
		for _, first := range begun {
			if !first.Written.Before(row.sentAt()) && !first.Written.After(until) {
				guesses = append(guesses, found{other, vault.Doc{Scope: first.Scope, Resource: first.Resource}, true})
			}
		}
	}
	if len(copies) > 0 {
		return copies
	}
	return guesses
}

// begunHere returns a search, made at most once, for the earliest versions of the documents that this identity's device has begun.
func (w *Watcher) begunHere() func() []vault.Entry {
	return sync.OnceValue(func() (firsts []vault.Entry) {
		reader := &w.Catalog.Node.Reader
		for _, in := range w.scopes() {
			for _, doc := range reader.Documents(in.Space, in.ID) {
				first, err := w.Catalog.Vault.Stat(in, doc.Resource, ancestry.Of(reader, in.Space, doc.Resource).Oldest())
				if err == nil && first.Author == w.Settler.Device { // The caller's context shows a failed read.
					firsts = append(firsts, first)
				}
			}
		}
		return firsts
	})
}

// writtenSince returns the versions that this identity's device has written since some time.
func (w *Watcher) writtenSince(since time.Time) (written []vault.Entry) {
	reader := &w.Catalog.Node.Reader
	for _, in := range w.scopes() {
		for _, doc := range reader.Documents(in.Space, in.ID) {
			for r := range ancestry.Of(reader, in.Space, doc.Resource).NewestFirst() {
				if r.Author != w.Settler.Device {
					continue
				}
				version, err := w.Catalog.Vault.Stat(in, doc.Resource, r.ID) // The caller's context shows a failed read.
				if err != nil || version.Written.Before(since) {
					break
				} else if !version.Deleted {
					written = append(written, version)
				}
			}
		}
	}
	return written
}

// withBytesOf returns the documents of those of some identity's versions that were written after a text was sent, and have its very bytes.
// An erased text has none, an empty one tells nothing, and a move of the original is no copy.
func (w *Watcher) withBytesOf(ctx context.Context, in *Watcher, row Sent, versions []vault.Entry) (copies []vault.Doc) {
	sent, err := w.Catalog.Vault.Stat(row.Original.Scope, row.Original.Resource, row.Version)
	if err != nil || sent.Size == 0 {
		return nil
	}
	until := row.Until
	if until.IsZero() {
		until = time.Now()
	}
	for _, version := range versions {
		doc := vault.Doc{Scope: version.Scope, Resource: version.Resource}
		if version.Size == sent.Size && !version.Written.Before(row.sentAt()) && !version.Written.After(until) &&
			!slices.Contains(w.Catalog.Vault.Trail(row.Original).Docs, doc) && sameBytes(ctx, w.Catalog.Vault, sent, in.Catalog.Vault, version) {
			copies = append(copies, doc)
		}
	}
	return copies
}

func sameBytes(ctx context.Context, ours *vault.Vault, a vault.Entry, theirs *vault.Vault, b vault.Entry) bool {
	sum := func(v *vault.Vault, version vault.Entry) ([]byte, error) {
		hash := sha256.New()
		content, err := v.Open(version.Scope, version.Resource, version.Version)
		if err == nil {
			_, err = content.WriteTo(hash)
		}
		return hash.Sum(nil), cmp.Or(err, ctx.Err())
	}
	x, errA := sum(ours, a)
	y, errB := sum(theirs, b)
	return errA == nil && errB == nil && slices.Equal(x, y)
}
