package folder

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func changeTime(st *syscall.Stat_t) int64 { return st.Ctim.Nano() }

func rename(from int, oldBase string, to int, newBase string, mode renameMode) error {
	flags := [...]uint{renameToFree: unix.RENAME_NOREPLACE, renameSwapping: unix.RENAME_EXCHANGE}
	return unix.Renameat2(from, oldBase, to, newBase, flags[mode])
}

// syncFilesystem syncs a local filesystem as a whole. On others, such as FUSE,
// syncfs can succeed without reaching the disk.
func syncFilesystem(root *os.Root) error {
	return withDescriptor(root, func(fd int) error {
		var st unix.Statfs_t
		if err := unix.Fstatfs(fd, &st); err != nil {
			return err
		}
		switch uint32(st.Type) {
		case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC:
			return unix.Syncfs(fd)
		}
		return errors.ErrUnsupported
	})
}
