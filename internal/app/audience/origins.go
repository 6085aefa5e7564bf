package audience

import (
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

// Origins returns the scopes that a file with this start was read from, or is synced with.
// It leaves out either kind if the target's readers have the file in one of them.
func (g Guard) Origins(start []byte, to vault.Scope, over Target) (scopes []vault.Scope) {
	if len(start) < minRecognised {
		return nil
	}
	kinds := [][]vault.Doc{g.Handed.find(start)}
	if g.synced != nil {
		kinds = append(kinds, g.synced(start[:min(len(start), StartSize)]))
	}
	for _, docs := range kinds {
		if slices.ContainsFunc(docs, func(from vault.Doc) bool { return !g.GainOver(from, to, over).Any() }) {
			continue
		}
		for _, doc := range docs {
			if !slices.Contains(scopes, doc.Scope) {
				scopes = append(scopes, doc.Scope)
			}
		}
	}
	return scopes
}
