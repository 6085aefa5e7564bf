//go:build linux || darwin

package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
)

// longStreak is more than a live write.
const longStreak = 64 << 10

// eagerConn is a TCP connection that is a [TryWriter]. It makes its own system calls: see readSocket.
type eagerConn struct {
	*net.TCPConn
	socket syscall.RawConn
	// streak counts the bytes that were read since a read last had to wait.
	streak *atomic.Int64
}

func newEagerConn(c *net.TCPConn) eagerConn {
	socket, _ := c.SyscallConn() // It fails only for a nil connection.
	return eagerConn{c, socket, new(atomic.Int64)}
}

func (c eagerConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var got struct {
		n   int
		err error
	}
	if err := c.socket.Read(func(socket uintptr) bool {
		got.n, got.err = c.readNow(int(socket), p)
		return !errors.Is(got.err, syscall.EAGAIN)
	}); err != nil {
		return 0, err
	}
	switch {
	case got.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", got.err)}
	case got.n == 0:
		return 0, io.EOF
	}
	return got.n, nil
}

// readNow tells the scheduler of a stream that never pauses, whose reader might otherwise keep the only core.
func (c eagerConn) readNow(socket int, p []byte) (int, error) {
	read := readSocket
	if c.streak.Load() > longStreak {
		read = syscall.Read
	}
	n, err := read(socket, p)
	for errors.Is(err, syscall.EINTR) {
		n, err = read(socket, p)
	}
	if err != nil {
		c.streak.Store(0)
		return 0, err
	}
	c.streak.Add(int64(n))
	return n, nil
}

func (c eagerConn) TryWrite(p []byte) (n int) {
	_ = c.socket.Write(func(socket uintptr) bool { // A closed socket takes nothing.
		n, _ = writeSocket(int(socket), p)
		return true
	})
	return max(n, 0)
}

func (c eagerConn) Write(p []byte) (int, error) {
	n := c.TryWrite(p)
	if n == len(p) {
		return n, nil
	}
	rest, err := c.TCPConn.Write(p[n:])
	return n + rest, err
}
