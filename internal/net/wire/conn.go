package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/release"
)

// ErrFrameSize reports a frame larger than MaxFrame.
var ErrFrameSize = errors.New("frame is too large")

const headerSize = 4

// Conn carries frames to and from a peer that has proved its key. On the wire a frame is a 32-bit
// big-endian length and that many bytes, or else goes as several of a [Part]. One goroutine may read while any number write.
//
// A Conn owns no goroutine and no timer, and borrows write buffers only for the length of a write.
type Conn struct {
	socket   socket
	tls      *tls.Conn
	peer     identity.DeviceID
	protocol Protocol
	release  release.Info
	tap      func(to identity.DeviceID, frame [][]byte)

	reader  frameReader
	writing sync.Mutex
	// failed is the first error of a write. TLS believes that those records left, so the stream cannot go on.
	failed error
}

// Peer returns the key that the other side proved in the handshake.
func (c *Conn) Peer() identity.DeviceID { return c.peer }

// Protocol returns what the two sides agreed to speak.
func (c *Conn) Protocol() Protocol { return c.protocol }

// Release returns what the other side said about its program.
func (c *Conn) Release() release.Info { return c.release }

// RemoteAddr returns the address of the other side, or of the relay if the connection is spliced.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Received returns how many raw bytes have arrived. It moves during a long frame, which tells a
// slow link from a dead one.
func (c *Conn) Received() uint64 { return c.socket.received.Load() }

// SetDeadline makes reads and writes fail from t on. A connection that timed out must be closed.
func (c *Conn) SetDeadline(t time.Time) error { return c.socket.SetDeadline(t) }

// Close ends the connection without waiting for the peer, and unblocks reads and writes. It sends
// no TLS closing alert, which could block; the framing already reveals a truncated frame.
func (c *Conn) Close() error { return c.socket.Close() }

// ReadFrame returns the next frame in a slice that the caller owns, or io.EOF if the peer closed
// the connection between frames.
func (c *Conn) ReadFrame() ([]byte, error) {
	return c.reader.read(c.tls, c.Received(), c.protocol == Sync)
}

// AtHand reports whether the next frame is small and has come already, so that ReadFrame will not wait. Only the reader may ask.
func (c *Conn) AtHand() bool { return c.reader.atHand() }

// WriteFrame sends one frame made of the given pieces.
func (c *Conn) WriteFrame(pieces ...[]byte) error {
	return c.WriteFrames([][][]byte{pieces})
}

// WriteFrames sends frames in order, each the concatenation of its pieces.
func (c *Conn) WriteFrames(frames [][][]byte) error {
	parts := make([]Part, len(frames))
	for i, frame := range frames {
		parts[i] = Whole(frame)
	}
	return c.WriteParts(parts)
}

// WriteParts sends parts in order, with one system call for every 128 KiB.
// It keeps no reference to them. If a frame is too large, nothing is sent.
func (c *Conn) WriteParts(parts []Part) error {
	for _, p := range parts {
		if size := frameSize(p.Frame); size > MaxFrame {
			return fmt.Errorf("%w: %d bytes", ErrFrameSize, size)
		}
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	b := borrowBatch()
	defer b.release()
	return c.send(c.sealParts(b, parts))
}

// BeginParts is WriteParts as far as it can go without waiting. It returns nil if it has finished, and otherwise a function
// that does the rest and may wait. That must be called, and until it has returned the parts are in use and no other write begins.
func (c *Conn) BeginParts(parts []Part) (rest func() error) {
	if !fitOneBatch(parts) || !c.writing.TryLock() {
		return func() error { return c.WriteParts(parts) }
	}
	b := borrowBatch()
	records := c.sealParts(b, parts)
	if c.failed == nil {
		if records = c.socket.trySend(records); len(records) == 0 {
			b.release()
			c.writing.Unlock()
			return nil
		}
	}
	return func() error {
		defer c.writing.Unlock()
		defer b.release()
		return c.send(records)
	}
}

func fitOneBatch(parts []Part) bool {
	size := 0
	for _, p := range parts {
		if size += 2*headerSize + p.To - p.From; size > batchSize || frameSize(p.Frame) > MaxFrame {
			return false
		}
	}
	return true
}

// sealParts returns the records of the parts' last batch. It sends those of any before it.
func (c *Conn) sealParts(b *batch, parts []Part) (records []byte) {
	var header [2 * headerSize]byte
	for _, p := range parts {
		if c.failed != nil {
			return nil
		}
		if c.tap != nil && p.From == 0 {
			c.tap(c.peer, p.Frame)
		}
		c.gather(b, p.header(header[:0]))
		from, to := p.From, p.To
		for _, piece := range p.Frame {
			c.gather(b, piece[min(max(from, 0), len(piece)):min(max(to, 0), len(piece))])
			from, to = from-len(piece), to-len(piece)
		}
	}
	return c.seal(b)
}

func frameSize(frame [][]byte) (size int) {
	for _, piece := range frame {
		size += len(piece)
	}
	return size
}

// gather copies p into the batch, which it sends whenever it is full.
func (c *Conn) gather(b *batch, p []byte) {
	for len(p) > 0 {
		if b.used == len(b.plain) && c.send(c.seal(b)) != nil {
			return
		}
		n := copy(b.plain[b.used:], p)
		b.used += n
		p = p[n:]
	}
}

// seal empties the batch, and returns it as TLS records.
func (c *Conn) seal(b *batch) (records []byte) {
	c.socket.cork(b.sealed[:0])
	if c.failed == nil {
		_, c.failed = c.tls.Write(b.plain[:b.used])
	}
	b.used = 0
	return c.socket.uncork()
}

// send writes records, unless a write has failed before.
func (c *Conn) send(records []byte) error {
	if c.failed == nil && len(records) > 0 {
		_, c.failed = c.socket.send(records)
	}
	return c.failed
}

// batch is the scratch space of one WriteParts call.
type batch struct {
	used   int
	plain  [batchSize]byte
	sealed [batchSize + 512]byte // a record adds 22 bytes
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func borrowBatch() *batch { return batches.Get().(*batch) }

func (b *batch) release() {
	b.used = 0
	batches.Put(b)
}
