package cluster

import (
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// processAttributes keeps a peer out of reach of the console's Ctrl-C.
func processAttributes(detach bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP}
	if detach {
		attributes.CreationFlags |= windows.DETACHED_PROCESS
	}
	return attributes
}

// resume does nothing: Windows has no signal that freezes a process.
func resume(*os.Process) {}
