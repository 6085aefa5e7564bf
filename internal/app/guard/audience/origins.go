package audience

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"sync"

	"harborline/internal/app/guard/handouts"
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
func (g Guard) mayRecognise() bool { return g.synced != nil || g.Handed.Any() || g.hasLoss() }

func (g Guard) hasLoss() bool { return g.HasLoss != nil && g.HasLoss() }

// GainOver is Gain for a write over a document, which its guests read too.
func (g Guard) GainOver(from vault.Doc, to vault.Scope, over Target) Gain {
	return g.gainOfFile(handouts.Origin{Doc: from}, to, over)
}

// gainOfFile is GainOver for any version.
func (g Guard) gainOfFile(from handouts.Origin, to vault.Scope, over Target) Gain {
	gain := g.Gain(from.Scope, to)
	if g.Guests == nil || isPublic(from.Scope) || isPublic(to) {
		return gain
	}
	if guests := g.Guests(to, over); len(guests) > 0 && !g.IsTarget(from.Doc, to, over) { // A share itself holds back its document's earlier drafts.
		before := slices.Concat(g.Readers(from.Scope), g.Given(from))
		gain.People = append(gain.People, slices.DeleteFunc(guests, func(guest identity.PersonID) bool { return slices.Contains(before, guest) })...)
	}
	return gain
}

// Origins returns the scopes that a file with this start was read from, or is synced with, and that lack some of the target's readers.
// It leaves one out if those readers have the very same file in another such place.
func (g Guard) Origins(start []byte, to vault.Scope, over Target) (scopes []vault.Scope) {
	if len(start) < handouts.MinSize {
		return nil
	}
	found := g.Handed.Find(start)
	if g.synced != nil {
		for _, doc := range g.synced(start[:min(len(start), StartSize)]) {
			found = append(found, handouts.Origin{Doc: doc})
		}
	}
	if g.hasLoss() {
		found = append(found, handouts.Origin{Inexact: true})
	}
	var narrow, wide []handouts.Origin
	for _, from := range found {
		if g.gainOfFile(from, to, over).Any() {
			narrow = append(narrow, from)
		} else if !g.GainOver(from.Doc, to, over).Any() {
			wide = append(wide, from)
		}
	}
	for _, from := range narrow {
		if !slices.Contains(scopes, from.Scope) && !slices.ContainsFunc(wide, func(other handouts.Origin) bool { return g.shows(other.Doc, from, start) }) {
			scopes = append(scopes, from.Scope)
		}
	}
	return scopes
}

// shows reports whether a document is now known to have the same bytes as a file.
func (g Guard) shows(doc vault.Doc, file handouts.Origin, start []byte) bool {
	shown := g.sumOf(handouts.Origin{Doc: doc})
	if len(start) < handouts.HeadSize { // which is then all of it
		whole := handouts.HeadOf(start)
		return bytes.Equal(shown, whole[:])
	}
	return shown != nil && !file.Inexact && bytes.Equal(shown, g.sumOf(file))
}

// sumOf returns nil for what cannot be read. No version stands for the current one.
func (g Guard) sumOf(file handouts.Origin) []byte {
	content, err := g.Open(file.Doc, file.Version)
	if err != nil {
		return nil
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, content); err != nil {
		return nil
	}
	return sum.Sum(nil)
}
