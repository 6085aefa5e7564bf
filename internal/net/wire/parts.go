package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Slots is how many frames can be under way in parts on one Sync connection.
const Slots = 4

// A part's header has partBit, its slot and its length. The first part of a
// frame has firstBit too, and the frame's size follows in 32 bits.
const (
	partBit   = 1 << 31
	firstBit  = 1 << 30
	slotShift = 28
)

var errPart = errors.New("a part does not fit the frame that it continues")

// Part is the bytes From to To of a frame, so that other frames can pass a large one. The
// receiver gets the frame once its last part has come. A frame that is begun in a slot
// replaces the unfinished one there. A part that is the whole of its frame uses no slot.
type Part struct {
	Frame    [][]byte
	Slot     int
	From, To int
}

// Whole returns the part that is all of a frame.
func Whole(frame [][]byte) Part { return Part{Frame: frame, To: frameSize(frame)} }

// Last reports whether the part ends its frame.
func (p Part) Last() bool { return p.To == frameSize(p.Frame) }

func (p Part) header(b []byte) []byte {
	word := partBit | uint32(p.Slot)<<slotShift | uint32(p.To-p.From)
	switch {
	case p.From > 0:
		return binary.BigEndian.AppendUint32(b, word)
	case p.Last():
		return binary.BigEndian.AppendUint32(b, uint32(p.To))
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, word|firstBit), uint32(frameSize(p.Frame)))
}

// unfinished is a frame whose first parts have come.
type unfinished struct {
	data []byte
	size int
}

// frameReader reads frames, and puts together those that come in parts.
type frameReader struct {
	// ahead has what followed the last frame in its TLS record, from next to end.
	ahead     [lookAhead]byte
	next, end uint8
	// slots is nil until a part has come.
	slots *[Slots]unfinished
}

func (fr *frameReader) word(r io.Reader) (uint32, error) {
	var header [headerSize]byte
	for i := range header {
		if err := fr.refill(r); err != nil && i > 0 {
			return 0, truncated(err)
		} else if err != nil {
			return 0, err
		}
		header[i] = fr.ahead[fr.next]
		fr.next++
	}
	return binary.BigEndian.Uint32(header[:]), nil
}

// refill waits for a byte unless it has one, and takes those that have come with it.
func (fr *frameReader) refill(r io.Reader) error {
	if fr.next < fr.end {
		return nil
	}
	n, err := io.ReadAtLeast(r, fr.ahead[:], 1)
	fr.next, fr.end = 0, uint8(n)
	return err
}

// fill reads all of p. The last byte always comes through ahead, and so brings what follows it.
func (fr *frameReader) fill(r io.Reader, p []byte) error {
	for len(p) > 0 {
		if fr.next == fr.end && len(p) > 1 {
			if _, err := io.ReadFull(r, p[:len(p)-1]); err != nil {
				return err
			}
			p = p[len(p)-1:]
		}
		if err := fr.refill(r); err != nil {
			return err
		}
		n := copy(p, fr.ahead[fr.next:fr.end])
		p, fr.next = p[n:], fr.next+uint8(n)
	}
	return nil
}

// atHand reports whether a whole frame is ahead.
func (fr *frameReader) atHand() bool {
	ahead := fr.ahead[fr.next:fr.end]
	return len(ahead) >= headerSize && binary.BigEndian.Uint32(ahead) <= uint32(len(ahead)-headerSize)
}

// read allocates no more than the peer has paid for in bytes: credit at first, then double
// what has arrived. A connection in steady use thus gets each frame in one exact allocation.
func (fr *frameReader) read(r io.Reader, credit uint64, parts bool) ([]byte, error) {
	for {
		word, err := fr.word(r)
		if err != nil {
			return nil, err
		}
		if word&partBit == 0 || !parts {
			f, err := begin(word, credit)
			if err == nil {
				err = fr.extend(&f, r, f.size)
			}
			if err != nil {
				return nil, err
			}
			return f.data, nil
		}
		if frame, err := fr.readPart(r, word, credit/Slots); frame != nil || err != nil {
			return frame, err
		}
	}
}

// readPart returns the frame that the part finishes, if it does.
func (fr *frameReader) readPart(r io.Reader, word uint32, credit uint64) ([]byte, error) {
	if fr.slots == nil {
		fr.slots = new([Slots]unfinished)
	}
	f, length := &fr.slots[word>>slotShift%Slots], int(word%(1<<slotShift))
	if word&firstBit != 0 {
		size, err := fr.word(r)
		if err != nil {
			return nil, truncated(err)
		}
		if *f, err = begin(size, credit); err != nil {
			return nil, err
		}
	}
	if length == 0 || length > f.size-len(f.data) {
		return nil, errPart
	}
	if err := fr.extend(f, r, length); err != nil || len(f.data) < f.size {
		return nil, err
	}
	frame := f.data
	*f = unfinished{}
	return frame, nil
}

func begin(size uint32, credit uint64) (unfinished, error) {
	if size > MaxFrame {
		return unfinished{}, fmt.Errorf("%w: the peer announced %d bytes", ErrFrameSize, size)
	}
	return unfinished{make([]byte, 0, min(uint64(size), max(credit, firstAllocation))), int(size)}, nil
}

func (fr *frameReader) extend(f *unfinished, r io.Reader, length int) error {
	for end := len(f.data) + length; len(f.data) < end; {
		filled := len(f.data)
		if filled == cap(f.data) {
			f.data = append(make([]byte, 0, min(f.size, 2*filled)), f.data...)
		}
		f.data = f.data[:min(end, cap(f.data))]
		if err := fr.fill(r, f.data[filled:]); err != nil {
			return truncated(err)
		}
	}
	return nil
}

func truncated(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
