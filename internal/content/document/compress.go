package document

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"

	"harborline/internal/content/seal"
)

// Each chunk is compressed alone. With a shared dictionary or a difference from an earlier
// version, the key to today's text would also open words that were taken out of it.

// Packing is how a chunk was compressed before it was encrypted.
type Packing uint8

// The packings.
const (
	Plain Packing = iota
	Deflate
	// Brotli knows the common words of several languages, which matters to a small chunk. It is forty times as slow to write.
	Brotli
)

const (
	deflateLevel = 7
	// brotliLevel is the lowest that makes full use of those words.
	brotliLevel = 10
	// brotliWindow is the only one that a stream states with a first bit of zero.
	brotliWindow = 16
)

// In sampled bytes of noise there are 162 distinct values, give or take 5. Text has far fewer.
const (
	sampled       = 256
	noiseDistinct = 140
)

// looksCompressible spares photos, archives and ciphertext the time of a trial.
func looksCompressible(data []byte) bool {
	var seen [4]uint64
	for i, step := 0, max(1, len(data)/sampled); i < len(data); i += step {
		seen[data[i]>>6] |= 1 << (data[i] & 63)
	}
	distinct := 0
	for _, word := range seen {
		distinct += bits.OnesCount64(word)
	}
	return distinct < noiseDistinct
}

// compressor is a stream's writer that can be used again.
type compressor struct {
	stream interface {
		io.WriteCloser
		Reset(io.Writer)
	}
	out bytes.Buffer
}

var compressors = [...]sync.Pool{
	Deflate: {New: func() any {
		w, _ := flate.NewWriter(nil, deflateLevel) // only a wrong level fails
		return &compressor{stream: w}
	}},
	Brotli: {New: func() any {
		return &compressor{stream: brotli.NewWriterOptions(nil, brotli.WriterOptions{Quality: brotliLevel, LGWin: brotliWindow})}
	}},
}

// compress appends compressed data to room, or returns data itself and [Plain] if little would be saved.
// The small chunk around an edit is left as it is, so that the sizes of many saves say nothing of what was typed.
func (how Packing) compress(room, data []byte) (packed []byte, _ Packing) {
	if len(data) <= smallChunk || !looksCompressible(data) {
		return data, Plain
	}
	c := compressors[how].Get().(*compressor)
	defer compressors[how].Put(c)
	c.out.Reset()
	c.stream.Reset(&c.out)
	_, _ = c.stream.Write(data) // a bytes.Buffer takes everything
	_ = c.stream.Close()
	if c.out.Len()+padNoise > len(data) {
		return data, Plain
	}
	return append(room, c.out.Bytes()...), how
}

// expander is the memory for reading one compressed blob, which the next reuses.
type expander struct {
	packed  []byte
	in      bytes.Reader
	deflate io.Reader
	brotli  *brotli.Reader
}

var expanders = sync.Pool{New: func() any { return new(expander) }}

func (x *expander) stream(how Packing) (io.Reader, error) {
	if x.in.Reset(x.packed); how == Deflate {
		if x.deflate == nil {
			x.deflate = flate.NewReader(nil)
		}
		return x.deflate, x.deflate.(flate.Resetter).Reset(&x.in, nil)
	}
	if len(x.packed) == 0 || x.packed[0]&1 != 0 { // The reader may fill a whole window before it yields a byte.
		return nil, errShortChunk
	}
	if x.brotli == nil {
		x.brotli = brotli.NewReader(nil)
	}
	return x.brotli, x.brotli.Reset(&x.in)
}

// open appends the first n bytes that a compressed blob yields to dst, and expands little more.
func (how Packing) open(dst []byte, key seal.Key, blob []byte, n int) (_ []byte, err error) {
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	if x.packed, err = seal.OpenBlob(x.packed[:0], key, blob); err != nil {
		return nil, err
	}
	stream, err := x.stream(how)
	if err != nil {
		return nil, err
	}
	out := slices.Grow(dst, n)[:len(dst)+n]
	if _, err := io.ReadFull(stream, out[len(dst):]); err != nil {
		return nil, errShortChunk // not the error itself, which may be io.EOF
	}
	return out, nil
}

var errShortChunk = errors.New("a compressed chunk is malformed or short")
