//go:build !linux

package bootmem

// Open returns [None], since this system has no place that is known to be memory.
func Open(string) Note { return None{} }
