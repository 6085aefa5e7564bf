//go:build !linux

package archive

import bolt "go.etcd.io/bbolt"

// release does nothing where a file's mapped pages do not count as a process's own memory.
func release(*bolt.Tx) {}
