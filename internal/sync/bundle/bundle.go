// Package bundle is the format of a file that stands in for a connection. It has one section for each device that it is for.
//
// A section is a run of chunks, each preceded by its length, and ends with an empty one. The first chunk is sealed to the device. It has
// a random key, the sender, and the sender's signature of that key and the device. The rest are frames, sealed with the key
// and numbered by their nonces. The last frame is empty, so a file that is cut short is noticed.
package bundle

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline/internal/identity"
)

const (
	// Magic begins the file.
	Magic  = "harborline bundle 1\n"
	domain = "bundle 1"
	// maxChunk is more than any frame.
	maxChunk = 5 << 20
)

// Why a file cannot be read.
var (
	ErrNotABundle = errors.New("that file is not a bundle")
	ErrNotForYou  = errors.New("the bundle was not made for this device, or its start is damaged")
	ErrDamaged    = errors.New("the bundle is damaged or cut short")
)

// frames seals or opens one section's frames, in order.
type frames struct {
	aead  cipher.AEAD
	count uint64
}

func newFrames(key [chacha20poly1305.KeySize]byte) frames {
	aead, _ := chacha20poly1305.New(key[:]) // it fails only for another size
	return frames{aead: aead}
}

func (f *frames) nonce() []byte {
	f.count++
	return binary.BigEndian.AppendUint64(make([]byte, chacha20poly1305.NonceSize-8), f.count)
}

// Writer is a section that is being made. It is a transport that only writes, and only to memory, so it never blocks.
type Writer struct {
	frames
	to   identity.DeviceID
	made bytes.Buffer
}

// NewWriter begins a section for a device.
func NewWriter(from *identity.Device, to identity.Chain) (*Writer, error) {
	var key [chacha20poly1305.KeySize]byte
	rand.Read(key[:])
	sender, w := from.ID(), &Writer{frames: newFrames(key), to: to.Device()}
	signature := from.Sign(domain, slices.Concat(key[:], w.to[:]))
	head, err := identity.Seal(to.EncryptionKey(), []byte(domain), slices.Concat(key[:], sender[:], signature[:]))
	w.add(head)
	return w, err
}

func (w *Writer) add(chunk []byte) {
	w.made.Write(binary.BigEndian.AppendUint32(nil, uint32(len(chunk))))
	w.made.Write(chunk)
}

// WriteFrames adds frames, each given in pieces.
func (w *Writer) WriteFrames(list [][][]byte) error {
	for _, frame := range list {
		w.add(w.aead.Seal(nil, w.nonce(), slices.Concat(frame...), nil))
	}
	return nil
}

// End completes the section.
func (w *Writer) End() {
	w.add(w.aead.Seal(nil, w.nonce(), nil, nil))
	w.add(nil)
}

// WriteTo hands over what has been made since the last call.
func (w *Writer) WriteTo(file io.Writer) (int64, error) { return w.made.WriteTo(file) }

// Peer returns the device that the section is for.
func (w *Writer) Peer() identity.DeviceID { return w.to }

// ReadFrame finds nothing.
func (*Writer) ReadFrame() ([]byte, error) { return nil, io.EOF }

// Received is zero.
func (*Writer) Received() uint64 { return 0 }

// Close does nothing.
func (*Writer) Close() error { return nil }

// Reader is one device's section of a file. It is a transport that discards what is written to it.
type Reader struct {
	frames
	from     identity.DeviceID
	file     io.Reader
	received atomic.Uint64
}

// NewReader finds a device's section.
func NewReader(device *identity.Device, file io.Reader) (*Reader, error) {
	start := make([]byte, len(Magic))
	if _, err := io.ReadFull(file, start); err != nil || string(start) != Magic {
		return nil, ErrNotABundle
	}
	for first := true; ; {
		chunk, err := readChunk(file)
		if errors.Is(err, io.EOF) && first {
			return nil, ErrNotForYou
		} else if err != nil {
			return nil, ErrDamaged
		}
		if first {
			if head, err := device.Open([]byte(domain), chunk); err == nil {
				return begin(device.ID(), head, file)
			}
		}
		first = len(chunk) == 0
	}
}

func begin(self identity.DeviceID, head []byte, file io.Reader) (*Reader, error) {
	var h struct {
		Key       [chacha20poly1305.KeySize]byte
		Sender    identity.DeviceID
		Signature [64]byte
	}
	if _, err := binary.Decode(head, binary.BigEndian, &h); err != nil || !identity.Verify(h.Sender, domain, slices.Concat(h.Key[:], self[:]), h.Signature) {
		return nil, ErrDamaged
	}
	return &Reader{frames: newFrames(h.Key), from: h.Sender, file: file}, nil
}

// readChunk returns io.EOF only between chunks.
func readChunk(file io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(file, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxChunk {
		return nil, ErrDamaged
	}
	chunk := make([]byte, size)
	if _, err := io.ReadFull(file, chunk); err != nil {
		return nil, ErrDamaged
	}
	return chunk, nil
}

// ReadFrame returns the next frame, or io.EOF after the last.
func (r *Reader) ReadFrame() ([]byte, error) {
	chunk, err := readChunk(r.file)
	if err == nil {
		r.received.Add(uint64(len(chunk)))
		chunk, err = r.aead.Open(chunk[:0], r.nonce(), chunk, nil)
	}
	switch {
	case err != nil:
		return nil, ErrDamaged
	case len(chunk) == 0:
		return nil, io.EOF
	}
	return chunk, nil
}

// Peer returns the device that made the section.
func (r *Reader) Peer() identity.DeviceID { return r.from }

// Received counts the bytes that have been read.
func (r *Reader) Received() uint64 { return r.received.Load() }

// WriteFrames discards them.
func (*Reader) WriteFrames([][][]byte) error { return nil }

// Close does nothing.
func (*Reader) Close() error { return nil }
