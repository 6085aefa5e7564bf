//go:build !linux

package archive

import bolt "go.etcd.io/bbolt"

// Elsewhere, a file's mapped pages do not count as a process's own memory.

func unmap(*bolt.Tx) {}

func mappedBytes() int64 { return 0 }
