//go:build unix

package worker

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
)

// Usage returns the CPU time that this process has used, and its resident memory in bytes.
func Usage() (cpu time.Duration, memory int64) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0, 0
	}
	cpu = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if runtime.GOOS != "linux" {
		return cpu, int64(usage.Maxrss) //nolint:unconvert // it has 32 bits on some systems
	}
	// Shared pages are left out: they are the program's text and the checker's mapped history.
	var size, resident, shared int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(text), &size, &resident, &shared) // what is not read stays zero
	}
	return cpu, (resident - shared) * int64(os.Getpagesize())
}
