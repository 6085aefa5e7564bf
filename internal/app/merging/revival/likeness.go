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
