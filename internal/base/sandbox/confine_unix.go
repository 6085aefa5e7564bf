//go:build unix

package sandbox

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// confine leaves the process its standard streams and no way to get another
// descriptor, so it can open no file and no socket. A crash writes no core.
func confine(limits Limits) error {
	return errors.Join(
		closeInherited(),
		unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{}),
		unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}),
		filterSystemCalls(limits),
	)
}

// closeInherited closes what the parent had itself inherited. All that Go opens is marked close-on-exec.
func closeInherited() error {
	dir, err := os.Open("/dev/fd")
	if err != nil {
		return err
	}
	defer dir.Close()
	open, err := dir.Readdirnames(0)
	for _, name := range open {
		fd, _ := strconv.Atoi(name)
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); fd > 2 && err == nil && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(fd)
		}
	}
	return err
}
