//go:build darwin || (linux && race)

package wire

import "syscall"

// macOS has no raw calls, and the race detector learns from these ones that a read follows its write.
var readSocket, writeSocket = syscall.Read, syscall.Write
