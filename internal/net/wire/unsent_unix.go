//go:build linux || darwin

package wire

import "golang.org/x/sys/unix"

// limitUnsent is best effort: without it, urgent frames only wait longer behind bulk ones.
func limitUnsent(socket uintptr) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
}
