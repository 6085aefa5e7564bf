//go:build !linux

package archive

// Elsewhere, a file's mapped pages do not count as a process's own memory.

func unmap(transaction) {}

func mappedBytes() int64 { return 0 }
