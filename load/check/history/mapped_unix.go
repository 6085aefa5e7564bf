//go:build unix

package history

import (
	"os"

	"golang.org/x/sys/unix"
)

// mapFile shares the first size bytes of a file with the kernel and with other
// processes. What is stored there outlives this process, however it ends.
func mapFile(f *os.File, size int) ([]byte, error) {
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func unmap(b []byte) error { return unix.Munmap(b) }
