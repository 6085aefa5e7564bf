package pace

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/protocol"
)

// Batches groups values by key, and keeps the keys in the order that they first came.
type Batches[K comparable, V any] struct {
	keys   []K
	values map[K][]V
}

// Add appends a value to those of a key.
func (b *Batches[K, V]) Add(key K, value V) {
	list, seen := b.values[key]
	if !seen {
		b.keys = append(b.keys, key)
	}
	collect.Put(&b.values, key, append(list, value))
}

// Each calls f with each key's values, as many at a time as fit in a message.
func (b *Batches[K, V]) Each(f func(K, []V)) {
	for _, key := range b.keys {
		for chunk := range slices.Chunk(b.values[key], protocol.MaxIDs) {
			f(key, chunk)
		}
	}
}
