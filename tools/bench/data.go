package bench

import (
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
)

// Blob sizes are log-normal.
const (
	meanBlob, blobSigma = 11000, 1.0
	minBlob, maxBlob    = 32, 256 << 10
)

// source is a stream of random numbers and bytes, fixed by the seed, a purpose and an index.
type source struct {
	*rand.Rand
	stream *rand.ChaCha8
}

func newSource(seed uint64, purpose string, index int) source {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	binary.BigEndian.PutUint64(key[8:], uint64(index))
	copy(key[16:], purpose)
	stream := rand.NewChaCha8(key)
	return source{rand.New(stream), stream}
}

// bytes returns n incompressible bytes.
func (s source) bytes(n int) []byte {
	data := make([]byte, n)
	_, _ = s.stream.Read(data) // never fails
	return data
}

// reader streams n incompressible bytes.
func (s source) reader(n int64) io.Reader { return io.LimitReader(s.stream, n) }

func (s source) blob() []byte {
	size := meanBlob * math.Exp(blobSigma*s.NormFloat64()-blobSigma*blobSigma/2)
	return s.bytes(int(min(max(size, minBlob), maxBlob)))
}

// zipf draws from 0 to n-1, with weight 1/(rank+1).
func (s source) zipf(n int) int {
	var total float64
	for rank := range n {
		total += 1 / float64(rank+1)
	}
	x := s.Float64() * total
	for rank := range n {
		if x -= 1 / float64(rank+1); x < 0 {
			return rank
		}
	}
	return n - 1
}
