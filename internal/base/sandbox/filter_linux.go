//go:build amd64 || arm64

package sandbox

import (
	"os"
	"runtime"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// runtimeCalls is what the Go runtime, and the C library under the race detector,
// need for memory, threads, timers, and the descriptors that are open already.
var runtimeCalls = []string{
	"read", "pread64", "write", "close", "epoll_pwait", "exit", "exit_group",
	"mmap", "munmap", "mprotect", "madvise", "brk",
	"clone", "clone3", "futex", "gettid", "getpid", "sched_yield", "sched_getaffinity", "set_robust_list", "rseq",
	"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack", "restart_syscall",
	"nanosleep", "clock_nanosleep", "clock_gettime", "getrandom",
}

// filterSystemCalls has the kernel cap memory and refuse all else: touching files, signalling or tracing others, raising a limit.
func filterSystemCalls(limits Limits) error {
	if err := capMemory(limits); err != nil || !seccomp.Supported() {
		return err
	}
	runtime.LockOSThread() // the filter must be loaded by the thread that gave up new privileges
	defer runtime.UnlockOSThread()
	signalItself := seccomp.NameWithConditions{
		Name:       "tgkill",
		Conditions: []seccomp.Condition{{Argument: 0, Operation: seccomp.Equal, Value: uint64(os.Getpid())}},
	}
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: allowing(runtimeCalls, signalItself)})
}

func allowing(always []string, sometimes ...seccomp.NameWithConditions) seccomp.Policy {
	return seccomp.Policy{
		DefaultAction: seccomp.ActionErrno,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionAllow, Names: always, NamesWithCondtions: sometimes}},
	}
}

func capMemory(limits Limits) error {
	var data unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &data); err != nil {
		return err
	}
	most := min(data.Cur, limits.systemMemory())
	return unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: most, Max: most})
}
