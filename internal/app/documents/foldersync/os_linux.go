package foldersync

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

func changeTime(st *syscall.Stat_t) int64 { return st.Ctim.Nano() }

func rename(from int, oldBase string, to int, newBase string, mode renameMode) error {
	flags := [...]uint{renameToFree: unix.RENAME_NOREPLACE, renameSwapping: unix.RENAME_EXCHANGE}
	return unix.Renameat2(from, oldBase, to, newBase, flags[mode])
}

// lsof leaves out threads, each of which would repeat all the files of its process.
func lsof(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "lsof", append([]string{"-K", "i"}, args...)...)
}

func identify(file *os.File) fileID {
	var x unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &x) != nil || x.Mask&unix.STATX_BTIME == 0 {
		return fileID{}
	}
	return fileID{Inode: x.Ino, Born: x.Btime.Sec*1e9 + int64(x.Btime.Nsec)}
}

// isMountRoot also finds a bind mount, which has the device of the directory around it.
func isMountRoot(root *os.Root) bool {
	var x unix.Statx_t
	err := withDescriptor(root, func(fd int) error { return unix.Statx(fd, "", unix.AT_EMPTY_PATH, 0, &x) })
	return err == nil && x.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// isOpenForWriting takes a read lease for an instant. The kernel refuses one
// while any process has the file open, or mapped, for writing.
func isOpenForWriting(file *os.File) (open, known bool) { return refusesLease(file, unix.F_RDLCK) }

// isOpen takes a write lease, which is refused while the file is open in any other way too.
func isOpen(file *os.File) (open, known bool) { return refusesLease(file, unix.F_WRLCK) }

func refusesLease(file *os.File, kind int) (refused, known bool) {
	fd := file.Fd()
	_, err := unix.FcntlInt(fd, unix.F_SETLEASE, kind)
	if err == nil {
		_, _ = unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_UNLCK) // closing ends it too
		return false, true
	}
	var st unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(fd), &st) != nil {
		return false, false
	}
	switch uint32(st.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false, false // these also refuse whenever their server has not lent them the file
	}
	return true, true
}

func syncFile(file *os.File) error { return file.Sync() }

func flushDrive(*os.Root) error { return nil }
