//go:build unix

package cluster

import (
	"os"
	"syscall"
)

// processAttributes puts a peer in a session of its own, out of reach of the terminal's Ctrl-C.
func processAttributes(detach bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if !detach {
		dieWithParent(attributes)
	}
	return attributes
}

// resume wakes a process that was frozen, so that it can act on other signals.
func resume(process *os.Process) { _ = process.Signal(syscall.SIGCONT) }
