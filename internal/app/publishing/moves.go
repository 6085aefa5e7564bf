package publishing

import (
	"context"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Moved passes a document's public copies to the document that a move has made of it. Only within their own space
// are their admins sure to see the original end. So a move to another withdraws them, and the result is not nil.
func (s *Service) Moved(ctx context.Context, from, to vault.Doc) (*schema.Takedown, error) {
	if from == to || from.Scope == publication.ScopeOf(from.Scope.Space) || to.Scope == publication.ScopeOf(to.Scope.Space) {
		return nil, nil
	}
	register := s.Publications()
	copies, err := register.AllCopies(from)
	if err != nil {
		return nil, err
	}
	var left []publication.Copy
	for _, c := range copies {
		if c.Space != to.Scope.Space {
			left = append(left, c)
		} else if err := register.Carry(c, to); err != nil {
			return nil, err
		}
	}
	if len(left) == 0 && from.Scope.Space == to.Scope.Space { // A publication that waits goes along.
		return nil, nil
	}
	return s.takeDownCopies(ctx, from, left)
}

// MovedForFolder is Moved for a synced folder, which waits for no confirmation. It reports whether a copy comes down.
func (s *Service) MovedForFolder(from, to vault.Doc) bool {
	holder := s.Holder(from.Scope.Space)
	takedown, err := holder.Moved(holder.Life.Ctx, from, to)
	s.Life.LogFailure("passing on a public copy", err)
	return takedown != nil
}

// places returns where a story is now. That is more than one place while a move of this device's is open, and the last is the one that stays.
func (s *Service) places(story vault.Doc) []vault.Doc {
	for {
		open := s.Moving.Onward(story) // It is asked first, so that the trail shows a move that ends meanwhile.
		last := s.Vault.Trail(story).Last()
		if last == story {
			return open
		}
		story = last
	}
}

// storyOf returns the document that a publication is of, as its user sees it.
func (s *Service) storyOf(u Unreleased) vault.Doc {
	places := s.places(u.Original)
	return places[len(places)-1]
}

func (s *Service) isOf(u Unreleased, story vault.Doc) bool {
	return slices.Contains(s.places(u.Original), story)
}
