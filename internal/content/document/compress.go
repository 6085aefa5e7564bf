package document

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"

	"harborline/internal/content/seal"
)

// Each chunk is compressed alone. With a dictionary or a difference from an earlier
// version, the key to today's text would also open words that were taken out of it.

const deflateLevel = 7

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

type deflater struct {
	*flate.Writer
	out bytes.Buffer
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, deflateLevel) // only a wrong level fails
	return &deflater{Writer: w}
}}

// deflate compresses data into room, or returns data itself if little would be saved.
// The small chunk around an edit is left as it is, so that the sizes of many saves say nothing of what was typed.
func deflate(room, data []byte) (packed []byte, deflated bool) {
	if len(data) <= smallChunk || !looksCompressible(data) {
		return data, false
	}
	d := deflaters.Get().(*deflater)
	defer deflaters.Put(d)
	d.out.Reset()
	d.Reset(&d.out)
	_, _ = d.Write(data) // a bytes.Buffer takes everything
	_ = d.Close()
	if d.out.Len()+padNoise > len(data) {
		return data, false
	}
	return append(room, d.out.Bytes()...), true
}

type inflater struct {
	io.Reader
	packed []byte
	in     bytes.Reader
}

var inflaters = sync.Pool{New: func() any { return &inflater{Reader: flate.NewReader(nil)} }}

// openDeflated appends the first n bytes that a compressed blob yields to dst, and inflates no more.
func openDeflated(dst []byte, key seal.Key, blob []byte, n int) (_ []byte, err error) {
	f := inflaters.Get().(*inflater)
	defer inflaters.Put(f)
	if f.packed, err = seal.OpenBlob(f.packed[:0], key, blob); err != nil {
		return nil, err
	}
	f.in.Reset(f.packed)
	if err := f.Reader.(flate.Resetter).Reset(&f.in, nil); err != nil {
		return nil, err
	}
	out := slices.Grow(dst, n)[:len(dst)+n]
	if _, err := io.ReadFull(f, out[len(dst):]); err != nil {
		return nil, errShortChunk // not the error itself, which may be io.EOF
	}
	return out, nil
}

var errShortChunk = errors.New("a compressed chunk is malformed or short")
