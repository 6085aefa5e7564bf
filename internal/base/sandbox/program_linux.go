//go:build amd64 || arm64

package sandbox

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// Program is one that is installed on the machine, and only ever run confined. Beside its two pipes it can read
// itself, its libraries and its data. It can write no file, open no socket and start no process.
type Program struct{ job Job }

// NewProgram is [NewJob] for such a program. data are the directories that it needs, relative to where it is installed, such as "share/name".
func NewProgram(name string, limits Limits, data ...string) Program {
	if len(os.Args) > 3 && os.Args[1] == marker && os.Args[2] == name {
		_ = become(os.Args[3:], limits, data) // It returns only if the kernel cannot confine it, or it does not start.
		syscall.Exit(exitFailed)
	}
	return Program{Job{name: name, limits: limits, running: make(chan struct{}, maxProcesses)}}
}

// Run is [Job.Run]. It fails if the program is not on the PATH, or the kernel lacks Landlock.
func (p Program) Run(ctx context.Context, input io.Reader, args ...string) ([]byte, error) {
	path, err := exec.LookPath(p.job.name)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, err
	}
	p.job.args = append([]string{path}, args...)
	return p.job.Run(ctx, input)
}

// loadingCalls is what a dynamic loader and the C library need beyond [runtimeCalls].
var loadingCalls = map[string][]string{
	"":      {"execve", "fstat", "newfstatat", "faccessat", "readlinkat", "getdents64", "lseek", "writev", "mremap", "set_tid_address", "sysinfo", "getpgid"},
	"amd64": {"arch_prctl", "access", "readlink", "stat", "lstat", "getpgrp"},
}

// become confines this thread, and replaces the process by a program that inherits all of that.
func become(command []string, limits Limits, data []string) error {
	runtime.LockOSThread()
	readable := []string{command[0], "/etc/ld.so.cache", "/lib", "/lib64", "/usr/lib", "/usr/lib64"}
	for _, dir := range append(data, "lib") {
		readable = append(readable, filepath.Join(filepath.Dir(filepath.Dir(command[0])), dir))
	}
	const lowestPriority, descriptors = 19, 32
	seconds := uint64(limits.Time.Seconds()) + 1 // The parent keeps the time too, but it may have been killed.
	calls := slices.Concat(runtimeCalls, loadingCalls[""], loadingCalls[runtime.GOARCH])
	onlyToRead := seccomp.NameWithConditions{
		Name:       "openat",
		Conditions: []seccomp.Condition{{Argument: 2, Operation: seccomp.BitsNotSet, Value: unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC}},
	}
	onlyFlags := seccomp.NameWithConditions{Name: "fcntl", Conditions: []seccomp.Condition{{Argument: 1, Operation: seccomp.LessOrEqual, Value: unix.F_GETFL}}}
	if err := errors.Join(
		closeInherited(),
		unix.Setpriority(unix.PRIO_PROCESS, 0, lowestPriority),
		unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptors, Max: descriptors}),
		unix.Setrlimit(unix.RLIMIT_CPU, &unix.Rlimit{Cur: seconds, Max: seconds}),
		unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}),
		capMemory(limits),
		readOnly(readable),
		seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Policy: allowing(slices.DeleteFunc(calls, func(call string) bool {
			return call == "clone" || call == "clone3"
		}), onlyToRead, onlyFlags)}),
	); err != nil {
		return err
	}
	return unix.Exec(command[0], command, []string{"OMP_THREAD_LIMIT=1"}) // It could start no thread.
}

// readOnly has Landlock refuse all use of files, but for reading and running those under some paths.
func readOnly(paths []string) error {
	const everyUse = unix.LANDLOCK_ACCESS_FS_MAKE_SYM<<1 - 1 // that Landlock's first version knows
	handled := unix.LandlockRulesetAttr{Handled_access_fs: everyUse}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled.Handled_access_fs), 0)
	for _, path := range paths {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil || errno != 0 {
			continue // Not every system has every one.
		}
		rule := unix.LandlockPathBeneathAttr{Allowed_access: unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE, Parent_fd: int32(fd)}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			rule.Allowed_access |= unix.LANDLOCK_ACCESS_FS_READ_DIR
		}
		_, _, errno = unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	}
	if errno != 0 {
		return errno
	} else if err := seccomp.SetNoNewPrivs(); err != nil {
		return err
	} else if _, _, errno = unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
