package wire

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// preferBBR is best effort: the system may lack BBR, or keep it from ordinary users. Cubic starts slowly again
// after every pause, which costs an occasional write two more round trips.
func preferBBR(socket uintptr) { setCongestion(int(socket), "bbr") }

// LacksBBR reports whether the system could offer this process the congestion control BBR, and does not.
func LacksBBR() bool {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(socket) }() // It has carried nothing.
	preferBBR(uintptr(socket))
	return congestion(socket) != "bbr"
}

// retransmitSooner is best effort too, since it needs Linux 6.15. No later packet shows that the last one
// of a write, or a receipt's only one, was lost. It waits for a timer, which otherwise takes 200 ms more than the round trip.
func retransmitSooner(socket uintptr) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(ackPatience.Microseconds()))
}

func setCongestion(socket int, name string) {
	_ = unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func congestion(socket int) string {
	name, _ := unix.GetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

// burstyConn keeps BBR ready for a write that someone waits for, on a connection that its sender paces.
//
// BBR expects a steady stream. It takes the tail of each burst for all that the path can carry, so its pace only
// ever falls, and every ten seconds it may hold everything back for 200 ms. So it is started afresh, with the window
// that it had. That is not done on a path that loses many packets, where BBR may have found a provider's limit.
type burstyConn struct {
	eagerConn

	mu      sync.Mutex
	wroteAt time.Time
	// checkedAt is when a restart was last weighed. By then so many segments had been sent, and sent again.
	checkedAt    time.Time
	sent, resent uint32
	path         pathKind
}

// pathKind says whether a connection needs any care.
type pathKind uint8

const (
	unexamined pathKind = iota
	// plain is a path that is short, or has no BBR.
	plain
	farWithBBR
	// lossy is one of those that lost many packets before the last check.
	lossy
)

func forBursts(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		return &burstyConn{eagerConn: newEagerConn(tcp), checkedAt: time.Now()}
	}
	return c
}

func (c *burstyConn) Write(p []byte) (int, error) {
	c.beforeWrite()
	return c.eagerConn.Write(p)
}

func (c *burstyConn) TryWrite(p []byte) int {
	c.beforeWrite()
	return c.eagerConn.TryWrite(p)
}

func (c *burstyConn) beforeWrite() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.path != plain {
		c.prepare(time.Now())
	}
}

// prepare goes before a write. A failure here is met again by the write.
func (c *burstyConn) prepare(now time.Time) {
	paused, age := now.Sub(c.wroteAt) >= shortestPause, now.Sub(c.checkedAt)
	if c.wroteAt = now; age < restartEvery || age < restartAnyway && (!paused || c.path == lossy) {
		return
	}
	inspect(c.TCPConn, func(socket int, info *unix.TCPInfo) {
		if age < restartAnyway && (info.Unacked > 0 || info.Notsent_bytes > 0) {
			return
		}
		if c.checkedAt = now; c.classify(socket, info) == farWithBBR {
			setCongestion(socket, "reno") // Only a change resets it, and every kernel allows this one.
			setCongestion(socket, "bbr")
		}
	})
}

func (c *burstyConn) classify(socket int, info *unix.TCPInfo) pathKind {
	sent, resent := info.Data_segs_out-c.sent, info.Total_retrans-c.resent
	c.sent, c.resent = info.Data_segs_out, info.Total_retrans
	switch {
	case c.path == unexamined && (congestion(socket) != "bbr" || time.Duration(info.Min_rtt)*time.Microsecond < nearTrip):
		c.path = plain
	case resent > strayLosses+sent/lossyOneIn:
		c.path = lossy
	default:
		c.path = farWithBBR
	}
	return c.path
}

// inspect shows a socket and its counters to a function, unless it is closed.
func inspect(c *net.TCPConn, f func(socket int, info *unix.TCPInfo)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(socket uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				f(int(socket), info)
			}
		})
	}
}
