package vault

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// A device that deletes a document and puts another at its path has, to its user, edited it. The replacement shares no
// history, guests or comments with it, but its nonce names it. Unlike a manifest, that outlasts any rename or erasure.

// sparedTopic, with the ID of an erased document and of its replacement, says that the eraser knew of that.
const sparedTopic = "erased-before/"

// replacing returns the nonce for a document at the path of a deleted one, or zero if it does not count as a replacement.
func (s *scope) replacing(old view) (nonce [32]byte) {
	if old.version != nil && !s.public && old.rank() == final && old.item.Author == s.v.me {
		return item.ReplacementNonce(old.doc.Resource)
	}
	return nonce
}

func (x *pathIndex) noteReplacement(sl *slot) {
	if sl.replaces == nil {
		return
	} else if x.replacements[*sl.replaces] == nil {
		x.replacements[*sl.replaces] = map[item.ResourceID]bool{}
	}
	x.replacements[*sl.replaces][sl.resource] = true
}

// takeStaleReplacements is takeStale for the documents that may be replacements. One that is listed as none never becomes one.
func (x *pathIndex) takeStaleReplacements() (stale map[item.ResourceID]change) {
	if x.slots == nil {
		return x.takeStale()
	}
	x.staleMu.Lock()
	defer x.staleMu.Unlock()
	stale = map[item.ResourceID]change{}
	for resource, c := range x.stale {
		if sl := x.slots[resource]; sl == nil || sl.replaces != nil {
			stale[resource] = c
			delete(x.stale, resource)
		}
	}
	return stale
}

// Replacements returns the documents that have replaced one, directly or in turn, even those that have ended since.
func (v *Vault) Replacements(of Doc) (all []item.ResourceID) {
	s, err := v.scope(of.Scope)
	if err != nil || s.public {
		return nil
	}
	s.withSomePaths((*pathIndex).takeStaleReplacements, func(x *pathIndex) {
		for todo := []item.ResourceID{of.Resource}; len(todo) > 0; todo = todo[1:] {
			if sl := x.slots[todo[0]]; sl != nil && sl.resource != of.Resource {
				all = append(all, sl.resource)
			}
			todo = slices.AppendSeq(todo, maps.Keys(x.replacements[todo[0].Reference()]))
		}
	})
	return all
}

// Forerunners returns the documents that one has replaced, directly or in turn, the latest first. It ends before one that has been erased.
func (v *Vault) Forerunners(of Doc) (earlier []item.ResourceID) {
	s, err := v.scope(of.Scope)
	if err != nil || s.public {
		return nil
	} else if doc, _ := v.node.Latest.Document(s.Space, of.Resource); len(doc.Heads) > 0 {
		if it, err := s.anyItem(doc.Heads[0]); err == nil && item.Replaced(it.Nonce) == nil { // This spares building the index.
			return nil
		}
	}
	s.withPaths(func(x *pathIndex) {
		for sl := x.forerunnerOf(x.slots[of.Resource]); sl != nil && !slices.Contains(earlier, sl.resource); sl = x.forerunnerOf(sl) {
			earlier = append(earlier, sl.resource)
		}
	})
	return earlier
}

func (x *pathIndex) forerunnerOf(sl *slot) *slot {
	if sl != nil && sl.replaces != nil {
		for resource, old := range x.slots {
			if resource.Reference() == *sl.replaces {
				return old
			}
		}
	}
	return nil
}

// spareReplacements comes before the erasure of a whole document, whose order does not say what its signer had seen.
func (v *Vault) spareReplacements(of Doc) {
	for _, resource := range v.Replacements(of) {
		_, _ = v.SetNote(of.Scope, sparedTopic+sparedPair(of.Resource, resource), []byte{1}) // The erasure goes on, and the replacement is then reviewed.
	}
}

func sparedPair(erased, replacement item.ResourceID) string {
	return erased.String()[:16] + replacement.String()[:16]
}

// IsSpared reports whether whoever erased a document knew of a replacement.
func (v *Vault) IsSpared(erased Doc, replacement item.ResourceID) (bool, error) {
	notes, err := v.Notes(erased.Scope, sparedTopic+sparedPair(erased.Resource, replacement))
	return len(notes) > 0, err
}

// HoldForReview gives a document a deletion that follows none of its versions, and so leaves them all behind.
func (v *Vault) HoldForReview(ctx context.Context, current Entry) error {
	it, err := v.node.Latest.Item(current.Scope.Space, current.Version)
	if err != nil {
		return err
	}
	_, err = v.write(ctx, current.Scope, Write{New: true, Seed: it.Nonce, Path: current.Path}, func(e *edit) (document.Written, error) {
		e.meta.Deleted = true
		return e.draft().Write(bytes.NewReader(nil))
	})
	return err
}
