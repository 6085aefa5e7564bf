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

// burstyConn keeps BBR ready for a connection that is mostly idle, and then carries one write that someone waits for.
//
// BBR expects a steady stream. It takes the tail of each burst for all that the path can carry, so its pace only
// ever falls, and every ten seconds it may hold a burst back for 200 ms. So it is started afresh after a pause,
// with the window that it had.
type burstyConn struct {
	*net.TCPConn

	mu                   sync.Mutex
	wroteAt, restartedAt time.Time
	path                 pathKind
	// slivers counts the segments that have been spent on opening the window.
	slivers int
}

// pathKind says whether a connection needs any care.
type pathKind uint8

const (
	unexamined pathKind = iota
	// plain is a path that is short, or has no BBR.
	plain
	farWithBBR
)

func forBursts(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		return &burstyConn{TCPConn: tcp, restartedAt: time.Now()}
	}
	return c
}

func (c *burstyConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent := 0
	if c.path != plain {
		sent = c.prepare(time.Now(), p)
	}
	if sent == len(p) {
		return sent, nil
	}
	n, err := c.TCPConn.Write(p[sent:])
	return sent + n, err
}

// prepare goes before a write, and returns how much of it it has sent itself. It never blocks.
// A failure here is met again by the write.
func (c *burstyConn) prepare(now time.Time, p []byte) (sent int) {
	pause := now.Sub(c.wroteAt)
	if c.wroteAt = now; pause < shortestPause || now.Sub(c.restartedAt) < restartEvery {
		return 0
	}
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if window := c.restart(int(fd), now); pause >= restPause {
				sent = c.openWindow(int(fd), window, p)
			}
		})
	}
	return sent
}

// restart starts BBR afresh if nothing is on its way, and then returns its window in segments.
func (c *burstyConn) restart(socket int, now time.Time) (window int) {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Unacked > 0 || info.Notsent_bytes > 0 {
		return 0
	}
	if c.path == unexamined {
		if congestion(socket) != "bbr" || time.Duration(info.Min_rtt)*time.Microsecond < nearTrip {
			c.path = plain
			return 0
		}
		c.path = farWithBBR
	}
	setCongestion(socket, "reno") // Only a change resets it, and every kernel allows this one.
	setCongestion(socket, "bbr")
	c.restartedAt = now
	return int(info.Snd_cwnd)
}

// openWindow sends a short message, such as a ping, a byte to a segment. The window grows by the segments
// that are acknowledged, so a few pings open it to one small write, which would otherwise take two round trips.
func (c *burstyConn) openWindow(socket, window int, p []byte) (sent int) {
	if window >= openedWindow || len(p) > shortMessage {
		return 0
	}
	for ; sent < min(len(p), window-spareSegments) && c.slivers < maxSlivers; sent++ {
		if unix.Send(socket, p[sent:sent+1], unix.MSG_EOR|unix.MSG_NOSIGNAL) != nil {
			break
		}
		c.slivers++
	}
	return sent
}
