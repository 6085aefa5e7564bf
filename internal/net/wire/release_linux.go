package wire

import "golang.org/x/sys/unix"

// stopListening frees a port at once. Closing alone does not while another process has a copy of the
// socket, as each child does between its fork and its exec.
func stopListening(socket uintptr) { _ = unix.Shutdown(int(socket), unix.SHUT_RDWR) }
