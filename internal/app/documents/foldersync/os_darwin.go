package foldersync

import (
	"context"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

func changeTime(st *syscall.Stat_t) int64 { return st.Ctimespec.Nano() }

func rename(from int, oldBase string, to int, newBase string, mode renameMode) error {
	flags := [...]uint32{renameToFree: unix.RENAME_EXCL, renameSwapping: unix.RENAME_SWAP}
	return unix.RenameatxNp(from, oldBase, to, newBase, flags[mode])
}

// isMountRoot is false, since a mount here is always another drive.
func isMountRoot(*os.Root) bool { return false }

func lsof(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "/usr/sbin/lsof", args...)
}

func identify(file *os.File) fileID {
	var st unix.Stat_t
	if unix.Fstat(int(file.Fd()), &st) != nil {
		return fileID{}
	}
	return fileID{Inode: st.Ino, Born: max(0, st.Btim.Nano())}
}

func isOpenForWriting(*os.File) (open, known bool) { return false, false }

func isOpen(*os.File) (open, known bool) { return false, false }

// syncFile only hands a file to the drive. [os.File.Sync] would flush the drive's whole cache for each.
func syncFile(file *os.File) error { return unix.Fsync(int(file.Fd())) }

// flushDrive makes durable all that syncFile has handed over.
func flushDrive(root *os.Root) error {
	file, err := root.Open(top)
	if err != nil {
		return err
	}
	defer file.Close()
	return unlessUnsupported(file.Sync())
}
