package revival

import (
	"context"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/sync/item"
)

// Likeness returns a measure of how much a file has of a version, which is zero unless it has most. It reads that version once, when it is first needed.
func (s Scope) Likeness(ctx context.Context, resource item.ResourceID, version item.ID) func(*File) int {
	old := sync.OnceValue(func() text {
		read, _ := s.textOf(ctx, resource, version) // What cannot be read has no words.
		return read
	})
	return func(file *File) int {
		if len(old().words) == 0 || !file.text(ctx).hasMostOf(old()) {
			return 0
		}
		return len(file.text(ctx).pairs().Among(old().pairs()))
	}
}

// Pairs are the hashes of a text's words, each with the one before it, in ascending order.
type Pairs []uint64

// PairsOf returns those of a version.
func (s Scope) PairsOf(ctx context.Context, resource item.ResourceID, version item.ID) Pairs {
	read, _ := s.textOf(ctx, resource, version) // What cannot be read has no words.
	return read.pairs()
}

func (t text) pairs() (all Pairs) {
	last := ""
	for _, word := range t.words {
		all, last = append(all, xxhash.Sum64String(last+" "+word)), word
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Among returns those that another text has too.
func (p Pairs) Among(other Pairs) (shared Pairs) {
	for _, pair := range p {
		if _, has := slices.BinarySearch(other, pair); has {
			shared = append(shared, pair)
		}
	}
	return shared
}

// Relation is what the words of a file show of its tie to a version.
type Relation uint8

// The relations.
const (
	// NotShown is that of a file or a version whose words are not known, and of an empty file.
	NotShown Relation = iota
	// Continues is that of a file with half the version's pairs of words. Anything continues an empty version.
	Continues
	// Excerpt is that of a file with less of it, and little else. It may be a deep cut, or the heading of another text.
	Excerpt
	Unrelated
)

// RelationOf compares a file with a version.
func (s Scope) RelationOf(ctx context.Context, file *File, resource item.ResourceID, version item.ID) Relation {
	old, err := s.textOf(ctx, resource, version)
	mine := file.text(ctx)
	switch {
	case err != nil:
		return NotShown
	case old.blank || old.known && len(old.words) == 0:
		return Continues
	case len(old.words) == 0 || len(mine.words) == 0:
		return NotShown
	}
	a, b := mine.asRead().pairs(), old.asRead().pairs()
	if shared := len(a.Among(b)); 2*shared >= len(b) {
		return Continues
	} else if 4*shared >= 3*len(a) || len(mine.inserted(old)) == 0 {
		return Excerpt
	}
	return Unrelated
}

// asRead leaves out a text's markup, which unrelated files share.
func (t text) asRead() text {
	if len(t.shown) > 0 {
		return text{words: t.shown}
	}
	return t
}

// Lacks reports whether a version may have words that a file has not.
func (s Scope) Lacks(ctx context.Context, file *File, resource item.ResourceID, version item.ID) bool {
	_, drops := s.compare(ctx, file, resource, version)
	return drops
}
