// Package collect has the few operations on maps and slices that the standard library lacks.
package collect

import "slices"

// Put sets a key of a map that is made on first use, since most stay empty.
func Put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// Remove returns a list without a value. It reuses the list's memory.
func Remove[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
