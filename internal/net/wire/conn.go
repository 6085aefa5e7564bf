package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"harborline/internal/identity"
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
	tap      func(to identity.DeviceID, frame [][]byte)

	reader  frameReader
	writing sync.Mutex
}

// Peer returns the key that the other side proved in the handshake.
func (c *Conn) Peer() identity.DeviceID { return c.peer }

// Protocol returns what the two sides agreed to speak.
func (c *Conn) Protocol() Protocol { return c.protocol }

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
	var header [2 * headerSize]byte
	for _, p := range parts {
		if c.tap != nil && p.From == 0 {
			c.tap(c.peer, p.Frame)
		}
		if err := c.gather(b, p.header(header[:0])); err != nil {
			return err
		}
		from, to := p.From, p.To
		for _, piece := range p.Frame {
			if err := c.gather(b, piece[min(max(from, 0), len(piece)):min(max(to, 0), len(piece))]); err != nil {
				return err
			}
			from, to = from-len(piece), to-len(piece)
		}
	}
	return c.flush(b)
}

func frameSize(frame [][]byte) (size int) {
	for _, piece := range frame {
		size += len(piece)
	}
	return size
}

// gather copies p into the batch, which it sends whenever it is full.
func (c *Conn) gather(b *batch, p []byte) error {
	for len(p) > 0 {
		if b.used == len(b.plain) {
			if err := c.flush(b); err != nil {
				return err
			}
		}
		n := copy(b.plain[b.used:], p)
		b.used += n
		p = p[n:]
	}
	return nil
}

// flush encrypts and sends the batch. Package tls writes each record by itself, so when there are
// several the socket is corked and they leave together.
func (c *Conn) flush(b *batch) error {
	plain := b.plain[:b.used]
	b.used = 0
	if len(plain) <= recordSize {
		_, err := c.tls.Write(plain)
		return err
	}
	c.socket.cork(b.sealed[:0])
	_, err := c.tls.Write(plain)
	return errors.Join(err, c.socket.uncork())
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
