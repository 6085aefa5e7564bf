package plan

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"harborline/load/workload"
)

const (
	// A blob starts with a marker, then says which blob it is.
	markerSize = 8
	headerSize = markerSize + 8
	// One blob in repeatStep repeats another.
	repeatStep = 100
)

// blobID is a write's ID and the index of one of its blobs.
type blobID uint64

func blobOf(w WriteID, index int) blobID { return blobID(w)<<32 | blobID(index) }

func (b blobID) write() WriteID { return WriteID(b >> 32) }

// Content makes and recognises the bytes of a plan's documents. Any machine can
// compute any version, so a delivery is compared with what was written without
// asking its author.
type Content struct {
	plan   *Plan
	block  cipher.Block
	marker string
}

// NewContent returns the content of a plan. The marker, of 8 bytes, starts every
// private blob and path, so that plaintext is easy to find where it must not be.
func NewContent(p *Plan, marker string) *Content {
	key := derive(p.Workload.Seed, "content", 0)
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // the key size is valid
	}
	return &Content{p, block, marker[:markerSize]}
}

func (c *Content) public(w WriteID) bool { return c.plan.Scopes[c.plan.ScopeOf(w)].Public }

// draws returns the random source of a blob, with its first draw made: whether it is a repeat.
func (c *Content) draws(b blobID) (source rand.PCG, repeat bool) {
	source.Seed(uint64(c.plan.Workload.Seed), uint64(b)*0x9e3779b97f4a7c15)
	repeat = source.Uint64()%repeatStep == 0
	return source, repeat
}

// origin returns the blob whose bytes b has: itself, or one in another space.
func (c *Content) origin(b blobID) blobID {
	source, repeat := c.draws(b)
	if !repeat {
		return b
	}
	p := c.plan
	for range draws {
		w := WriteID(source.Uint64() % uint64(b.write()+1))
		other := blobOf(w, int(source.Uint64()%uint64(p.Writes[w].Blobs)))
		_, repeatToo := c.draws(other)
		if !repeatToo && c.public(w) == c.public(b.write()) && p.Scopes[p.ScopeOf(w)].Space != p.Scopes[p.ScopeOf(b.write())].Space {
			return other
		}
	}
	return b
}

func (c *Content) size(origin blobID) int {
	source, _ := c.draws(origin)
	uniform := (float64(source.Uint64()>>11) + 0.5) / (1 << 53)
	sizes := c.plan.Workload.BlobBytes
	size := sizes.Median * math.Exp(sizes.Sigma*math.Sqrt2*math.Erfinv(2*uniform-1))
	return int(min(max(size, workload.MinBlobBytes), float64(sizes.Max)))
}

// AppendBlob appends one of a write's blobs to dst.
func (c *Content) AppendBlob(dst []byte, w WriteID, index int) []byte {
	origin, start := c.origin(blobOf(w, index)), len(dst)
	dst = append(dst, make([]byte, c.size(origin))...)
	blob := dst[start:]
	var iv [aes.BlockSize]byte
	binary.BigEndian.PutUint64(iv[:], uint64(origin))
	cipher.NewCTR(c.block, iv[:]).XORKeyStream(blob, blob)
	if !c.public(w) {
		copy(blob, c.marker)
	}
	binary.BigEndian.PutUint64(blob[markerSize:], uint64(origin))
	return dst
}

// AppendAdded appends all the blobs that a write adds.
func (c *Content) AppendAdded(dst []byte, w WriteID) []byte {
	for i := range int(c.plan.Writes[w].Blobs) {
		dst = c.AppendBlob(dst, w, i)
	}
	return dst
}

// AddedSize is the length of what AppendAdded appends.
func (c *Content) AddedSize(w WriteID) (size int) {
	for i := range int(c.plan.Writes[w].Blobs) {
		size += c.size(c.origin(blobOf(w, i)))
	}
	return size
}

// Kept returns how many chunks of its base a write keeps before its own, and how many after them.
func (c *Content) Kept(w WriteID) (before, after int) {
	doc := c.plan.Docs[c.plan.Writes[w].Doc]
	switch {
	case doc.Writes[0] == w:
		return 0, 0
	case c.plan.Workload.Writes.BuildsOn != workload.Latest:
		return doc.Kept, 0
	}
	source, _ := c.draws(blobOf(w, math.MaxInt32))
	before = int(source.Uint64() % uint64(doc.Kept+1))
	return before, doc.Kept - before
}

// Prefix returns how many chunks a write keeps from the start of its document's first version, and how many that has. Both are 0 if writes build on the latest.
func (c *Content) Prefix(w WriteID) (kept, of int) {
	if c.plan.Workload.Writes.BuildsOn == workload.Latest {
		return 0, 0
	}
	doc := c.plan.Docs[c.plan.Writes[w].Doc]
	return doc.Kept, int(c.plan.Writes[doc.Writes[0]].Blobs)
}

// Sources returns the earlier writes whose chunks a write's version keeps. base
// gives the write that one was built on, or None if that is not known.
func (c *Content) Sources(w WriteID, base func(WriteID) WriteID) (sources []WriteID) {
	doc := c.plan.Docs[c.plan.Writes[w].Doc]
	if doc.Writes[0] == w || doc.Kept == 0 {
		return nil
	}
	covered := make([]bool, doc.Kept+int(c.plan.Writes[w].Blobs))
	for at := w; at != None && at != doc.Writes[0] && slices.Contains(covered, false); at = base(at) {
		before, _ := c.Kept(at)
		own := covered[before:min(before+int(c.plan.Writes[at].Blobs), len(covered))]
		if at != w && slices.Contains(own, false) {
			sources = append(sources, at)
		}
		for i := range own {
			own[i] = true
		}
		if c.plan.Workload.Writes.BuildsOn != workload.Latest {
			break
		}
	}
	if slices.Contains(covered, false) {
		sources = append(sources, doc.Writes[0])
	}
	return sources
}

// AppendKept appends the blobs that every version of a document starts with, unless writes build on the latest.
func (c *Content) AppendKept(dst []byte, id DocID) []byte {
	doc := c.plan.Docs[id]
	for i := range doc.Kept {
		dst = c.AppendBlob(dst, doc.Writes[0], i)
	}
	return dst
}

// Identify returns the write to a document that added exactly these bytes. It
// overwrites scratch, and returns it for the next call.
func (c *Content) Identify(doc DocID, added, scratch []byte) (WriteID, []byte) {
	if len(added) < headerSize {
		return None, scratch
	}
	first := blobID(binary.BigEndian.Uint64(added[markerSize:]))
	for _, w := range c.candidates(doc, first) {
		if c.origin(blobOf(w, 0)) != first {
			continue
		}
		if scratch = c.AppendAdded(scratch[:0], w); bytes.Equal(scratch, added) {
			return w, scratch
		}
	}
	return None, scratch
}

// IdentifyWhole is Identify for the whole content of a version. Each chunk must be one that
// a write put in that very place, and the newest of those writes must be there in full.
func (c *Content) IdentifyWhole(doc DocID, whole []byte) WriteID {
	var writers []WriteID
	for blob := []byte(nil); len(whole) > 0; whole = whole[len(blob):] {
		w, index := c.writerOf(doc, len(writers), whole)
		if w == None {
			return None
		}
		if blob = c.AppendBlob(blob[:0], w, index); !bytes.HasPrefix(whole, blob) {
			return None
		}
		writers = append(writers, w)
	}
	if len(writers) == 0 {
		return None
	}
	newest := slices.Max(writers)
	before, after := c.Kept(newest)
	if len(writers) != before+int(c.plan.Writes[newest].Blobs)+after ||
		slices.ContainsFunc(writers[before:len(writers)-after], func(w WriteID) bool { return w < newest && c.plan.Workload.Writes.BuildsOn != workload.Latest }) {
		return None
	}
	return newest
}

// writerOf returns the write to a document that put, at a place, the blob whose header starts some bytes.
func (c *Content) writerOf(doc DocID, place int, data []byte) (_ WriteID, index int) {
	if len(data) >= headerSize {
		origin := blobID(binary.BigEndian.Uint64(data[markerSize:]))
		for _, w := range c.candidates(doc, origin) {
			if before, _ := c.Kept(w); before <= place && place-before < int(c.plan.Writes[w].Blobs) && c.origin(blobOf(w, place-before)) == origin {
				return w, place - before
			}
		}
	}
	return None, 0
}

// candidates returns the writes to a document that a blob may belong to. A repeat names another space's.
func (c *Content) candidates(doc DocID, origin blobID) []WriteID {
	if w := origin.write(); w >= 0 && int(w) < len(c.plan.Writes) && c.plan.Writes[w].Doc == doc {
		return []WriteID{w}
	}
	return c.plan.Docs[doc].Writes
}

// Path returns the path of a document.
func (c *Content) Path(doc DocID) string {
	prefix := c.marker
	if c.plan.Scopes[c.plan.Docs[doc].Scope].Public {
		prefix = "public"
	}
	return prefix + pathStem + strconv.Itoa(int(doc))
}

const pathStem = "-doc-"

// DocAt is the inverse of Path. It ignores the suffix that a path gets when two
// devices, unaware of each other, both create it.
func (c *Content) DocAt(path string) (DocID, bool) {
	_, number, _ := strings.Cut(path, pathStem)
	doc, err := strconv.Atoi(strings.TrimSuffix(number, strings.TrimLeft(number, "0123456789")))
	return DocID(doc), err == nil && doc < len(c.plan.Docs)
}
