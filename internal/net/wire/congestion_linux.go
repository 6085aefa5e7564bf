package wire

import "golang.org/x/sys/unix"

// preferBBR is best effort: the system may lack BBR, or keep it from ordinary users. Cubic starts slowly again
// after every pause, which costs an occasional write two more round trips.
func preferBBR(socket uintptr) {
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
