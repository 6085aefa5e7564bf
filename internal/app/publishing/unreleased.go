package publishing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Unreleased is a provisional copy or a deferred publication, which its author expects to go up. If it comes down instead, they must be told,
// and by then its versions may have been erased.
type Unreleased struct {
	Public   vault.Scope `json:"public"`
	Original vault.Doc   `json:"original"`
	// Question is the [schema.Published.Question] of its publication.
	Question string `json:"question,omitempty"`
	// Seen are the heads that the original had then.
	Seen     []item.ID `json:"seen,omitempty"`
	Deferred *Deferred `json:"deferred,omitempty"`
	// Down is when this device found it withdrawn.
	Down time.Time `json:"down,omitzero"`
}

// expectNoMore forgets a public document, or the copies of a private one.
func (s *Service) expectNoMore(doc vault.Doc) (failed error) {
	isMeant := func(resource item.ResourceID, u Unreleased) bool {
		return resource == doc.Resource || s.isOf(u, doc)
	}
	for resource, u := range s.open.Range {
		if isMeant(resource.(item.ResourceID), *u.(*Unreleased)) {
			s.open.CompareAndDelete(resource, u)
		}
	}
	for resource, u := range s.Unreleased.Get() {
		if isMeant(resource, u) {
			failed = errors.Join(failed, s.Unreleased.Delete(resource))
		}
	}
	return failed
}

// fateOf reports whether a copy has gone up, or come down.
func (s *Service) fateOf(resource item.ResourceID, u Unreleased) (up, down bool) {
	in := u.Public
	now, err := s.Vault.Stat(in, resource, item.ID{})
	if u.Deferred != nil { // A home that was put back may wait for a first copy that it has since made.
		return !u.isWaiting() && len(u.Deferred.Over) == 0 && err == nil && !now.Deleted, !u.isWaiting()
	}
	return err == nil && !now.Deleted && !s.Vault.IsProvisional(now), now.Deleted || s.Node.Eraser.WasErased(in.Space, in.ID, resource)
}

// reviewUnreleased forgets the copies that have gone up, and those that their author has had time to hear of.
func (s *Service) reviewUnreleased() (failed error) {
	for resource, u := range s.Unreleased.Get() {
		if up, down := s.fateOf(resource, u); up || u.isOld() {
			failed = errors.Join(failed, s.Unreleased.Delete(resource))
		} else if u.Down.IsZero() && (down || s.isOfErased(u)) {
			failed = errors.Join(failed, s.noteDown(resource, u))
		}
	}
	return failed
}

// isOfErased reports whether the text of a deferred publication has been erased.
func (s *Service) isOfErased(u Unreleased) bool {
	if u.Deferred == nil {
		return false
	}
	source, _ := item.ParseID(u.Deferred.Request.Version) // this package wrote it
	trail := s.Vault.Trail(u.Original)
	return trail.Fate == vault.FateErased || s.Vault.ErasedAlong(trail, source)
}

func (u Unreleased) isOld() bool { return !u.Down.IsZero() && time.Since(u.Down) > tellFor }

// NeverPublic has a line for each publication in a space that this device made while it was away, and that came down before it went up.
func (s *Service) NeverPublic(space authority.SpaceID) []string {
	lines := map[string]bool{}
	for resource, u := range s.Unreleased.Get() {
		if _, down := s.fateOf(resource, u); u.Public.Space != space || !down || u.isOld() {
			continue
		}
		story, trail := "a document", s.Vault.Trail(u.Original)
		if now, err := s.Vault.Stat(trail.Last().Scope, trail.Last().Resource, item.ID{}); err == nil {
			story = fmt.Sprintf("%q", input.Clip(now.Path))
		}
		if s.isFromBackup(u) {
			lines[story+", which you published while this device was away, no longer waits to go up: this home was restored or damaged, and may have forgotten a withdrawal; "+
				"publish it again if it should be public"] = true
		} else if u.Deferred != nil || !slices.ContainsFunc(s.Publications().Copies(trail.Last()), publication.Copy.Up) {
			lines[story+", which you published while this device was away, did not become public: meanwhile someone changed it, withdrew it or deleted it, or a key was replaced; "+
				"look at it, and publish it again if it should be public"] = true
		}
	}
	return slices.Sorted(maps.Keys(lines))
}
