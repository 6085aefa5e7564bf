package link

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"harborline/internal/net/wire"
)

// segment is one write in flight.
type segment struct {
	due  time.Time
	data []byte // nil is the end of the stream
}

// conn delays writes, and falls silent across a partition. While nothing is in
// flight it has no goroutine, no running timer and no buffer.
type conn struct {
	net.Conn
	port   *Port
	remote int // -1 unless this end dialled a known peer
	// stamped is set, before anything is sent, if the other end adds the delay.
	stamped bool

	// heldData and heldErr arrived during a partition. Only Read touches them.
	heldData []byte
	heldErr  error

	mu                          sync.Mutex
	queue                       []segment
	inFlight                    int
	pumping, closed             bool
	failed                      error
	timer                       *time.Timer
	readDeadline, writeDeadline time.Time
	// changed is made by a waiter, and closed when it should look again.
	changed chan struct{}
	// drained, if set, is called under the lock after each segment is delivered.
	drained func()
}

func newConn(raw net.Conn, port *Port, remote int) *conn {
	return &conn{Conn: raw, port: port, remote: remote}
}

func (c *conn) blocked() <-chan struct{} { return c.port.fabric.blocked(c.port.peer, c.remote) }

// instant reports whether only a partition ever holds a write back.
func (c *conn) instant() bool { return c.port.fabric.delay == 0 && !c.port.line.shaped }

// direct reports whether a write may go straight to the socket.
func (c *conn) direct() bool { return c.instant() && !c.pumping && c.blocked() == nil }

func (c *conn) notify() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// wait releases the lock until the connection changes, also closes or the deadline passes.
func (c *conn) wait(also <-chan struct{}, deadline time.Time) error {
	if c.closed {
		return net.ErrClosed
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-changed:
	case <-also:
	case <-expired:
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.heldData) == 0 && c.heldErr == nil {
		n, err := c.Conn.Read(p)
		c.port.count(n)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return n, c.closedOr(err)
		}
		if c.blocked() == nil {
			return n, err
		}
		c.heldData, c.heldErr = bytes.Clone(p[:n]), err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for over := c.blocked(); over != nil; over = c.blocked() {
		if err := c.wait(over, c.readDeadline); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.heldData)
	if c.heldData = c.heldData[n:]; n > 0 {
		return n, nil
	}
	return 0, c.heldErr
}

// closedOr tells a read that Close interrupted from one that timed out.
func (c *conn) closedOr(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	return err
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.direct() {
		c.mu.Unlock()
		return c.transmit(p)
	}
	defer c.mu.Unlock()
	for c.inFlight >= window && c.failed == nil {
		if err := c.wait(nil, c.writeDeadline); err != nil {
			return 0, err
		}
	}
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.failed != nil:
		return 0, c.failed
	case len(p) > 0:
		c.send(bytes.Clone(p), time.Now().Add(c.port.fabric.delay))
	}
	return len(p), nil
}

// TryWrite takes what Write would take without waiting.
func (c *conn) TryWrite(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed || c.failed != nil || c.inFlight >= window || len(p) == 0:
		return 0
	case c.direct():
		n := wire.TryWrite(c.Conn, p)
		c.port.line.sent.Add(int64(n))
		return n
	}
	c.send(bytes.Clone(p), time.Now().Add(c.port.fabric.delay))
	return len(p)
}

func (c *conn) transmit(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if !c.stamped { // Those are counted without their stamps.
		c.port.line.sent.Add(int64(n))
	}
	return n, err
}

// send has data written to the socket when it is due.
func (c *conn) send(data []byte, due time.Time) {
	c.queue = append(c.queue, segment{due, data})
	c.inFlight += len(data)
	if c.pumping {
		return
	}
	c.pumping = true
	if c.instant() && !c.closed {
		_ = c.Conn.SetWriteDeadline(time.Time{}) // the caller's deadline now applies to the queue
	}
	if c.timer == nil {
		c.timer = time.AfterFunc(time.Until(due), c.pump)
	} else {
		c.timer.Reset(time.Until(due))
	}
}

// pump writes the segments that are due, and sets the timer for the next.
func (c *conn) pump() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for first := true; len(c.queue) > 0; first = false {
		next := c.queue[0]
		late := time.Since(next.due)
		if late < 0 {
			c.timer.Reset(-late)
			return
		}
		if first && !c.stamped {
			c.port.fabric.noteHeld(late)
		}
		c.mu.Unlock()
		err := c.deliver(next.data)
		c.mu.Lock()
		if c.failed == nil {
			c.failed = err
		}
		c.queue[0] = segment{}
		c.queue = c.queue[1:]
		c.inFlight -= len(next.data)
		c.notify()
		if c.drained != nil {
			c.drained()
		}
	}
	c.queue, c.pumping = nil, false
	if c.instant() {
		_ = c.Conn.SetWriteDeadline(c.writeDeadline) // fails only once closed
	}
}

func (c *conn) deliver(data []byte) error {
	for over := c.blocked(); over != nil; over = c.blocked() {
		<-over
	}
	if data == nil {
		return c.Conn.Close()
	}
	_, err := c.transmit(data)
	return err
}

// Close returns at once. The other end learns of it after what is in flight.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.notify()
	if c.direct() {
		return c.Conn.Close()
	}
	err := c.linger()
	c.send(nil, time.Now().Add(c.port.fabric.delay))
	return err
}

// linger ends the socket's reads, and bounds the time left for its writes.
func (c *conn) linger() error {
	now := time.Now()
	return errors.Join(c.Conn.SetReadDeadline(now), c.Conn.SetWriteDeadline(now.Add(closeTimeout)))
}

// setDeadline changes one of the deadlines under the lock, and wakes whoever waits for it.
func (c *conn) setDeadline(deadline *time.Time, t time.Time) error {
	if c.closed {
		return net.ErrClosed
	}
	*deadline = t
	c.notify()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.setDeadline(&c.readDeadline, t); err != nil {
		return err
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.setDeadline(&c.writeDeadline, t); err != nil || !c.instant() || c.pumping {
		return err
	}
	return c.Conn.SetWriteDeadline(t)
}
