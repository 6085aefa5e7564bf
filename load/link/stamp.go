package link

import (
	"encoding/binary"
	"math"
	"time"
)

// Between two peers that both have a link, a piece goes to the socket as soon as it enters the uplink's queue.
// A stamp ahead of it says how long it is, and in how many microseconds it is to arrive. So a write of many
// pieces costs one system call and no timer, and the two ends need no common clock.
const stampSize = 8

func appendStamped(b, piece []byte, arrivesIn time.Duration) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(piece)))
	b = binary.BigEndian.AppendUint32(b, uint32(min((arrivesIn+time.Microsecond-1)/time.Microsecond, math.MaxUint32)))
	return append(b, piece...)
}

// framing follows a stream of bodies, each after a header that gives its length, however the stream is cut up.
type framing struct {
	header []byte
	// left is what is missing of the body.
	left int
}

// next splits off the next bytes of a body, if data reaches that far.
func (f *framing) next(data []byte, headerSize int, bodySize func(header []byte) int) (body, rest []byte) {
	if f.left == 0 {
		if len(f.header) == headerSize {
			f.header = f.header[:0]
		}
		n := min(headerSize-len(f.header), len(data))
		if f.header, data = append(f.header, data[:n]...), data[n:]; len(f.header) == headerSize {
			f.left = bodySize(f.header)
		}
	}
	n := min(f.left, len(data))
	f.left -= n
	return data[:n], data[n:]
}

// stamps reads a stream of stamped pieces.
type stamps struct{ framing }

func (s *stamps) next(data []byte) (piece []byte, arrivesIn time.Duration, rest []byte) {
	piece, rest = s.framing.next(data, stampSize, func(stamp []byte) int { return int(binary.BigEndian.Uint32(stamp)) })
	if len(piece) > 0 {
		arrivesIn = time.Duration(binary.BigEndian.Uint32(s.header[4:])) * time.Microsecond
	}
	return piece, arrivesIn, rest
}

// records follows a stream of TLS records.
type records struct{ framing }

// endIn reports whether a record ends in the stream's next bytes.
func (r *records) endIn(data []byte) (ends bool) {
	const headerSize, lengthAt = 5, 3
	for len(data) > 0 {
		var body []byte
		body, data = r.next(data, headerSize, func(header []byte) int { return int(binary.BigEndian.Uint16(header[lengthAt:])) })
		ends = ends || len(body) > 0 && r.left == 0
	}
	return ends
}
