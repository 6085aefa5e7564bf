package retention

import (
	"context"
	"math/rand/v2"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/schema"
)

// maxFollowed is how many words one note names. Any others are followed when the limit is set again.
const maxFollowed = 32

// word is what one device has said of a space's limit.
type word = catalog.Authored[note.Retention]

func (s *Service) words(space authority.SpaceID) ([]word, error) {
	return catalog.ReadNotesUnder[note.Retention](s.Vault, catalog.RootOf(space))
}

// limit fails if a note cannot be read for now, since that one may lift it.
func (s *Service) limit(space authority.SpaceID) (note.Retention, error) {
	words, err := s.words(space)
	if err != nil {
		return note.Retention{}, err
	}
	return catalog.InGraph(s.Node, space, func(g *authority.Graph) (note.Retention, error) { return inForce(g, words), nil })
}

// inForce returns the latest word of an owner. That of a device which has not been an owner's ever since can lift or lengthen
// a limit, but not set or shorten one: nothing shows that it was written in time, and what a limit erases is gone.
// Of words that were written apart, the one that keeps most counts.
func inForce(g *authority.Graph, words []word) (latest note.Retention) {
	var former, unnumbered []word
	for _, w := range words {
		switch {
		case w.Note.Days > maxKeepDays || !g.OwnerAt(w.Author, w.Heads):
			continue
		case !g.OwnerSince(w.Author, w.Heads):
			former = append(former, w)
			continue
		case w.Note.Revision > latest.Revision || w.Note.Revision == latest.Revision && w.Note.KeepsMore(latest):
			latest = w.Note
		}
		if w.Topic != w.Note.Topic() { // An earlier release wrote it, and counted its revision without the former owners' words.
			unnumbered = append(unnumbered, w)
		}
	}
	outlived := func(w word) bool {
		return slices.ContainsFunc(unnumbered, func(later word) bool { return !g.OwnerAt(w.Author, slices.Concat(w.Heads, later.Heads)) })
	}
	least := latest.Revision
	for _, w := range former {
		if !outlived(w) && w.Note.Revision >= least && w.Note.Revision < note.RevisionBound {
			if latest.Revision = max(latest.Revision, w.Note.Revision); w.Note.KeepsMore(latest) {
				latest.Days = w.Note.Days
			}
		}
	}
	for _, w := range unfollowed(g, words) {
		if !outlived(w) && w.Note.KeepsMore(latest) {
			latest.Days = w.Note.Days
		}
	}
	return latest
}

// unfollowed returns the owners' words that no other was written knowing of. Of an earlier release's, that cannot be told.
func unfollowed(g *authority.Graph, words []word) []word {
	words = slices.DeleteFunc(slices.Clone(words), func(w word) bool {
		return w.Note.ID == 0 || w.Note.Days > maxKeepDays || w.Note.Revision >= note.RevisionBound || !g.OwnerAt(w.Author, w.Heads)
	})
	seen := map[uint64]bool{}
	for _, w := range words {
		for _, id := range w.Note.Seen {
			seen[id] = true
		}
	}
	return slices.DeleteFunc(words, func(w word) bool { return seen[w.Note.ID] })
}

// Adopt repeats a limit that another of this owner's devices has set. That shows it to have been set in time, so it outlasts that device.
func (s *Service) Adopt(space authority.SpaceID) error {
	if !s.Catalog.Owns(space) {
		return nil
	}
	words, err := s.words(space)
	if err != nil {
		return err
	}
	var limit note.Retention
	own, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		limit = inForce(g, words)
		return limit.Days != 0 && slices.ContainsFunc(words, func(w word) bool {
			return w.Note.Topic() == limit.Topic() && g.OwnerSince(w.Author, w.Heads) && g.SamePerson(w.Author, s.Catalog.Device.ID())
		}), nil
	})
	if !own {
		return nil
	}
	return s.Catalog.WriteNote(catalog.RootOf(space), limit)
}

// Limit returns how long a space keeps superseded versions.
func (s *Service) Limit(text string) (schema.Retention, error) {
	space, err := s.Names.Space(text)
	if err == nil {
		_, err = s.Names.ReadableScope(text)
	}
	if err != nil {
		return schema.Retention{}, err
	}
	limit, err := s.limit(space)
	return schema.Retention{Space: space.String(), Days: int(limit.Days)}, err
}

// SetLimit changes that. It takes an owner.
func (s *Service) SetLimit(ctx context.Context, req schema.Retention) (schema.Retention, error) {
	if req.Days < 0 || req.Days > maxKeepDays {
		return req, schema.Errorf(schema.CodeInvalid, "versions cannot be kept for %d days", req.Days).WithHint("give 1 to %d days, or all", maxKeepDays)
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return req, err
	} else if !s.Catalog.Owns(space) {
		return req, schema.Errorf(schema.CodeForbidden, "only an owner can limit how long versions are kept").WithHint("`harborline who SPACE` lists the owners")
	}
	req.Space = space.String()
	s.setting.Lock()
	defer s.setting.Unlock()
	words, err := s.words(space)
	if err != nil {
		return req, err
	}
	next := note.Retention{Days: uint32(req.Days), ID: rand.Uint64() | 1}
	if err := s.Node.Graph(space, func(g *authority.Graph) {
		next.Revision = inForce(g, words).Revision + 1
		open := unfollowed(g, words)
		for _, w := range open[:min(len(open), maxFollowed)] {
			next.Seen, next.Revision = append(next.Seen, w.Note.ID), max(next.Revision, w.Note.Revision+1)
		}
	}); err != nil {
		return req, err
	}
	if err := s.Catalog.WriteNote(catalog.RootOf(space), next); err != nil {
		return req, err
	}
	return req, apitypes.DoneHere(s.Node.Sync(ctx))
}
