package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipe is one direction of a connection. Unlike net.Pipe it takes any number of bytes at once. TLS holds
// a mutex while it writes, and virtual time stands still while a goroutine waits for a mutex.
type pipe struct {
	mu      sync.Mutex
	changed *sync.Cond
	unread  bytes.Buffer
	// writerClosed and readerClosed say which ends have been closed.
	writerClosed, readerClosed bool
	// deadline is the reader's, and alarm wakes it then.
	deadline time.Time
	alarm    *time.Timer
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed = sync.NewCond(&p.mu)
	return p
}

// change runs f under the lock, and wakes the reader.
func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case !p.deadline.IsZero() && !time.Now().Before(p.deadline):
			return 0, os.ErrDeadlineExceeded
		case p.unread.Len() > 0:
			return p.unread.Read(b)
		case p.writerClosed:
			return 0, io.EOF
		}
		p.changed.Wait()
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	p := c.out
	p.change(func() {
		switch {
		case p.writerClosed:
			err = net.ErrClosed
		case p.readerClosed:
			err = &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		default:
			n, err = p.unread.Write(b)
		}
	})
	return n, err
}

// TryWrite is Write, which never waits.
func (c *conn) TryWrite(b []byte) int {
	n, _ := c.Write(b) // The next Write fails likewise.
	return n
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerClosed = true })
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	p := c.in
	p.change(func() {
		if p.deadline = deadline; p.alarm != nil {
			p.alarm.Stop()
		}
		if wait := time.Until(deadline); wait > 0 {
			p.alarm = time.AfterFunc(wait, func() { p.change(func() {}) })
		}
	})
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has nothing to do, since no write waits.
func (*conn) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }
