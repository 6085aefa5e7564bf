package document

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"
	"github.com/PlakarKorp/go-cdc-chunkers/chunkers/fastcdc"
)

// These sizes give chunks of about 11 KB. FastCDC's normalization is off: with
// it, cuts depend so much on the previous cut that one edit in a thousand moved
// them for more than 85 KB.
const (
	minCut    = 3 << 10
	normalCut = 8 << 10
	maxCut    = 32 << 10
)

// cutKey picks where a document is cut, so that a host cannot recognize a known
// file by the sizes of its blobs.
type cutKey [16]byte

// cutter finds content-defined chunk boundaries.
type cutter struct {
	options chunkers.ChunkerOpts
	cdc     fastcdc.FastCDC
}

// newCutter fills FastCDC's table from AES-CTR. Given a key, the library would
// make the table itself, but it then keeps every table for the life of the
// process, which is 2 KB for each document ever written.
func newCutter(key cutKey) (*cutter, error) {
	c := &cutter{options: chunkers.ChunkerOpts{MinSize: minCut, NormalSize: normalCut, MaxSize: maxCut}}
	if err := c.cdc.Setup(&c.options); err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	var stream [256 * 8]byte
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream[:], stream[:])
	c.cdc.G = new([256]uint64)
	for i := range c.cdc.G {
		c.cdc.G[i] = binary.LittleEndian.Uint64(stream[8*i:])
	}
	return c, nil
}

// next returns the length of the first chunk. Unless data ends the document,
// it must hold at least maxCut bytes.
func (c *cutter) next(data []byte) int { return c.cdc.Algorithm(&c.options, data, len(data)) }
