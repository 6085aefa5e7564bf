package folder

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func changeTime(st *syscall.Stat_t) int64 { return st.Ctimespec.Nano() }

func rename(from int, oldBase string, to int, newBase string, mode renameMode) error {
	flags := [...]uint32{renameToFree: unix.RENAME_EXCL, renameSwapping: unix.RENAME_SWAP}
	return unix.RenameatxNp(from, oldBase, to, newBase, flags[mode])
}

func syncFilesystem(*os.Root) error { return errors.ErrUnsupported }
