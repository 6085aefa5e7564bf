package metadata

import (
	"encoding/binary"
	"iter"
)

// box is the unit of HEIF, AVIF and JPEG 2000 files.
type box struct {
	kind        string
	whole, body span
}

// boxes walks those that fill a span of a file.
func boxes(file []byte, in span) iter.Seq[box] {
	return func(yield func(box) bool) {
		for at := in.start; at < in.end; {
			size, header := int(binary.BigEndian.Uint32(file[at:])), 8
			switch size {
			case 0:
				size = in.end - at
			case 1:
				size, header = int(binary.BigEndian.Uint64(file[at+8:])), 16
			}
			if size < header || size > in.end-at {
				panic(errDamaged)
			}
			if !yield(box{string(file[at+4 : at+8]), span{at, at + size}, span{at + header, at + size}}) {
				return
			}
			at += size
		}
	}
}

// after returns the rest of the box's body.
func (b box) after(n int) span { return span{b.body.start + n, b.body.end} }

// free turns the box into padding, in a file whose offsets must not move.
func (b box) free(out []byte) {
	copy(out[b.whole.start+4:], "free")
	clear(b.body.of(out))
}

// fields reads the numbers at the start of a box's body, one after another.
type fields []byte

func (f *fields) next(size int) (n int) {
	for _, b := range (*f)[:size] {
		n = n<<8 | int(b)
	}
	*f = (*f)[size:]
	return n
}
