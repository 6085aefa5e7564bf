//go:build linux || darwin

package osfile

import (
	"math"

	"golang.org/x/sys/unix"
)

// Free returns the room on a directory's drive. Some network drives claim to have no blocks at all.
func Free(dir string) (bytes int64, known bool) {
	var st unix.Statfs_t
	err := unix.Statfs(dir, &st)
	return int64(min(st.Bavail*uint64(st.Bsize), math.MaxInt64)), err == nil && st.Blocks > 0
}
