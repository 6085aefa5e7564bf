package document

import (
	"slices"

	"harborline/internal/content/seal"
)

// An edit sends its whole chunk again, and small chunks compress badly. So a short text is
// compressed hard, and cut as finely as it can be while it still travels at under half its size.
const (
	// A chunk starts at fineWeight, and an edit splits it at heavyWeight, past which sending it takes over 2 KB.
	fineWeight  = 850
	heavyWeight = 1200
	// mostFiner bounds a new text's chunks, as a multiple of those that it needs.
	mostFiner = 1.3
	// weighed is about how many bytes are compressed together to find their weight.
	weighed = 1024
	// wander is how far a cut may lie from its place, as a share of a chunk.
	wander = 0.06
	// newTextShare is half, less what an item and a manifest add to a story of usual length.
	newTextShare = 0.476
	// chunkOverhead is a blob's tag, its account in the item, and its length in the manifest.
	chunkOverhead = seal.BlobOverhead + 36 + 3
)

// isShortText reports whether a write's whole content is to be cut finely. That takes one to three milliseconds for each kilobyte of a new text.
func (d Draft) isShortText(content []byte) bool {
	return !d.Public && !d.Bulk && len(content) > minCut && len(content) <= maxShortText && looksCompressible(content)
}

// weights says how a text's information is spread over it. The weight of a stretch is its size after a quick compression.
type weights struct {
	text []byte
	// before has the weight of all that precedes each of some evenly spaced places, the end included.
	before []int
}

func weigh(text []byte) weights {
	n := max(1, len(text)/weighed)
	w := weights{text, make([]int, n+1)}
	for i := range n {
		w.before[i+1] = w.before[i] + quickSize(text[i*len(text)/n:(i+1)*len(text)/n])
	}
	return w
}

func quickSize(data []byte) int {
	packed, _ := Deflate.compress(nil, data)
	return len(packed)
}

func (w weights) total() int { return w.before[len(w.before)-1] }

// offset returns the place that has so much weight before it.
func (w weights) offset(weight float64) int {
	i, _ := slices.BinarySearch(w.before, int(weight)+1)
	within := (weight - float64(w.before[i-1])) / float64(w.before[i]-w.before[i-1])
	return int((float64(i-1) + within) * float64(len(w.text)) / float64(len(w.before)-1))
}

// cut makes n pieces of about one weight, so that a host can tell nothing from how they differ. Any that is too long becomes two.
func (w weights) cut(n int) (pieces []piece) {
	for i, from := 1, 0; i <= n; i++ {
		to := len(w.text)
		if i < n {
			to = w.offset((float64(i) + between(-wander, wander)) * float64(w.total()) / float64(n))
		}
		if half := (from + to) / 2; to-from > maxCut {
			pieces, from = append(pieces, piece{data: w.text[from:half]}), half
		}
		pieces, from = append(pieces, piece{data: w.text[from:to]}), to
	}
	return pieces
}

// writeShort adds a short text, whole, to the tree.
func (s *stream) writeShort(text []byte) error {
	var fillers []int
	if s.pieces, s.short = s.pieces[:0], true; !s.recut(text) {
		s.cutNew(text)
	} else if s.unchanged {
		return nil
	} else {
		s.each(piecesPerWorker, packQuickly)
		fillers = s.padder.pad(s.pieces, true, 0)
	}
	s.runs = append(keyInRuns(s.pieces), s.Base.runs...)
	if len(s.pieces) <= maxRoot { // Their runs are less to send than a path through pages.
		s.paging = widePages
	}
	return s.store(fillers, true)
}

// keyInRuns gives each stretch of new pieces its keys from one fresh seed.
func keyInRuns(pieces []piece) (runs []run) {
	for len(pieces) > 0 {
		n := slices.IndexFunc(pieces, func(p piece) bool { return p.kept })
		if n == 0 {
			pieces = pieces[1:]
			continue
		} else if n < 0 {
			n = len(pieces)
		}
		fresh := run{seal.NewKey(), n}
		for i, key := range fresh.appendKeys(nil) {
			pieces[i].ref.Key = key
		}
		runs, pieces = append(runs, fresh), pieces[n:]
	}
	return runs
}

// cutNew cuts and compresses a short text that shares nothing with the base.
func (s *stream) cutNew(text []byte) {
	w, noise := weigh(text), draw(padNoise)
	fits := func(packed, chunks int) bool {
		return float64(seal.Padded(packed+noise)+chunks*chunkOverhead) <= newTextShare*float64(len(text))
	}
	quickSizes := func(pieces []piece) int { return sum(pieces, func(p *piece) int { return quickSize(p.data) }) }
	// The number of chunks and their sum both vary, or together they would pick out a known text.
	n := max(1, int(min(float64(w.total())/fineWeight, maxNewChunks/mostFiner)*between(1, mostFiner)))
	var packed int
	for next := w.cut(n); n > 0; {
		s.pieces = next
		s.each(1, packHard)
		packed = sum(s.pieces, func(p *piece) int { return len(p.packed) })
		if fits(packed, len(s.pieces)) {
			break
		}
		// The quick compressor foretells how many would fit. If none would, they stay as they are.
		quick := quickSizes(s.pieces)
		for n = fewer(n); n > 0; n = fewer(n) {
			if next = w.cut(n); fits(quickSizes(next)*packed/quick, len(next)) {
				break
			}
		}
	}
	extra := draw(1 + packed/8)
	for n > 0 && !fits(packed+extra, len(s.pieces)) {
		extra /= 2
	}
	spread(s.pieces, noise+extra)
}

func between(least, most float64) float64 { return least + (most-least)*float64(draw(1<<20))/(1<<20) }

func fewer(chunks int) int { return chunks * 15 / 16 }

func sum(pieces []piece, size func(*piece) int) (total int) {
	for i := range pieces {
		total += size(&pieces[i])
	}
	return total
}

func packHard(p *piece) { p.packBy(Brotli) }

// packQuickly is for the chunks of an edit. Brotli would spare each 130 bytes, and hold up its delivery by some milliseconds.
func packQuickly(p *piece) { p.packBy(Deflate) }

func (p *piece) packBy(how Packing) {
	p.ref = chunkRef(p.data)
	p.packed, p.ref.Packing = how.compress(nil, p.data)
}
