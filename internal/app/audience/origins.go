package audience

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"sync"

	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Target is the document that a write is a version of, if there is one already. Resource goes before Path.
type Target struct {
	Resource item.ResourceID
	Path     string
}

// Finder returns the documents whose synced files begin with some bytes. A file that is no document yet has only a scope.
type Finder func(start []byte) []vault.Doc

// Towards returns the guard for several files that go into one scope at a time. It looks through the synced folders only once.
func (g Guard) Towards(to vault.Scope) Guard {
	if g.Synced != nil && !isPublic(to) {
		shared := sync.OnceValue(func() bool { return g.HasShared(to) })
		g.synced = g.Synced(func(from vault.Scope) bool { return from != to && (g.Gain(from, to).Any() || shared()) })
	}
	return g
}

// mayRecognise reports whether anything has been read out of the peer.
func (g Guard) mayRecognise() bool { return g.synced != nil || g.Handed.any() }

// GainOver is Gain for a write over a document, which its guests read too.
func (g Guard) GainOver(from vault.Doc, to vault.Scope, over Target) Gain {
	gain := g.Gain(from.Scope, to)
	if g.Guests == nil || isPublic(from.Scope) || isPublic(to) {
		return gain
	}
	if guests := g.Guests(to, over); len(guests) > 0 {
		before := slices.Concat(g.Readers(from.Scope), g.Guests(from.Scope, Target{Resource: from.Resource}))
		gain.People = append(gain.People, slices.DeleteFunc(guests, func(guest identity.PersonID) bool { return slices.Contains(before, guest) })...)
	}
	return gain
}

// origin is a version that begins as some file does. No version stands for the current one.
type origin struct {
	vault.Doc
	version item.ID
	// several is set if the file may as well be another version.
	several bool
}

// Origins returns the scopes that a file with this start was read from, or is synced with, and that lack some of the target's readers.
// It leaves one out if those readers have the very same file in another such place.
func (g Guard) Origins(start []byte, to vault.Scope, over Target) (scopes []vault.Scope) {
	if len(start) < minRecognised {
		return nil
	}
	found := g.Handed.find(start)
	if g.synced != nil {
		for _, doc := range g.synced(start[:min(len(start), StartSize)]) {
			found = append(found, origin{Doc: doc})
		}
	}
	var narrow, wide []origin
	for _, from := range found {
		if g.GainOver(from.Doc, to, over).Any() {
			narrow = append(narrow, from)
		} else {
			wide = append(wide, from)
		}
	}
	for _, from := range narrow {
		if !slices.Contains(scopes, from.Scope) && !slices.ContainsFunc(wide, func(other origin) bool { return g.shows(other.Doc, from, start) }) {
			scopes = append(scopes, from.Scope)
		}
	}
	return scopes
}

// shows reports whether a document is now known to have the same bytes as a file.
func (g Guard) shows(doc vault.Doc, file origin, start []byte) bool {
	shown := g.sumOf(origin{Doc: doc})
	if len(start) < headSize { // which is then all of it
		return bytes.Equal(shown, sumOfHead(start))
	}
	return shown != nil && !file.several && bytes.Equal(shown, g.sumOf(file))
}

// sumOf returns nil for what cannot be read.
func (g Guard) sumOf(file origin) []byte {
	content, err := g.Open(file.Doc, file.version)
	if err != nil {
		return nil
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, content); err != nil {
		return nil
	}
	return sum.Sum(nil)
}
