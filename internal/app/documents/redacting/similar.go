package redacting

import (
	"errors"
	"slices"

	"harborline/internal/content/vault"
	"harborline/schema"
)

// noteSimilar offers the words of some texts that stay which are like those named.
func (f *finding) noteSimilar(clean ...string) {
	for _, text := range clean {
		f.offer(f.words.similar(text))
	}
}

// offer lists words for the user to add. A part of a name, such as a surname alone, is also listed as a place that stays.
func (f *finding) offer(words []string) {
	for _, word := range words {
		if len(f.similar) < maxSimilar && !slices.Contains(f.similar, word) {
			f.similar = append(f.similar, word)
		}
		if part := (place{at: f.Document, part: schema.PartFragment, count: 1, fate: schema.FateStays, why: whyUnnamed}); f.words.cover(word) && !slices.ContainsFunc(f.places, part.isLike) {
			f.add(part)
		}
	}
}

func (s *survey) hasNewSimilar(text string) bool {
	return slices.ContainsFunc(s.words.similar(text), func(word string) bool { return !slices.Contains(s.similar, word) })
}

// noteSimilarInHistory offers what the versions that stay have of the words.
func (f *finding) noteSimilarInHistory() error {
	if f.relation == schema.RelationGuest { // It follows the story.
		return nil
	}
	for _, t := range f.history {
		if f.doomed[t.Version] || !f.isShown(t.Version) || !t.alike && !f.suspect[t.Version] {
			continue
		}
		c, err := f.survey.read(*f.member, t.Version)
		if err != nil && !errors.Is(err, vault.ErrNotFound) { // It may just have been thinned.
			return err
		}
		if f.noteSimilar(c.text, c.packed, c.Path); f.suspect[t.Version] {
			f.offer(piecesIn(c.text, f.pieces))
		}
	}
	return nil
}
