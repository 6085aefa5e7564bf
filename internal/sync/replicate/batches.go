package replicate

import (
	"slices"

	"harborline/internal/sync/protocol"
)

// batches groups values by key, and keeps the keys in the order that they first came.
type batches[K comparable, V any] struct {
	keys   []K
	values map[K][]V
}

func (b *batches[K, V]) add(key K, value V) {
	list, seen := b.values[key]
	if !seen {
		b.keys = append(b.keys, key)
	}
	put(&b.values, key, append(list, value))
}

// each calls f with each key's values, as many at a time as fit in a message.
func (b *batches[K, V]) each(f func(K, []V)) {
	for _, key := range b.keys {
		for chunk := range slices.Chunk(b.values[key], protocol.MaxIDs) {
			f(key, chunk)
		}
	}
}
