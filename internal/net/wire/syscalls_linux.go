//go:build !race

package wire

import (
	"syscall"
	"unsafe"
)

// readSocket and writeSocket do not tell Go's scheduler of their calls, which never wait. In a process that was idle,
// telling it wakes its monitor thread, which then sleeps 20 µs at a time until the process is idle again. See journal/wake-ups.md.
func readSocket(socket int, p []byte) (int, error) { return unannounced(syscall.SYS_READ, socket, p) }

func writeSocket(socket int, p []byte) (int, error) { return unannounced(syscall.SYS_WRITE, socket, p) }

func unannounced(call uintptr, socket int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
