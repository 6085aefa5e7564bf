package document

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"slices"

	"harborline/internal/content/seal"
)

const (
	// padStep divides the padded length of every blob.
	padStep = 64
	// padNoise bounds the random padding of a compressed chunk.
	padNoise = 128
	// maxNoted bounds the sizes from which fillers take theirs.
	maxNoted = 1 << 16
	// minCoarse is the least sum that gets a coarse class. Smaller files are too many to be told apart.
	minCoarse = 256 << 10
)

// mostPadded is the longest that n bytes are ever padded to. Readers refuse more.
func mostPadded(n int) int { return 2 * wholeSteps(n+padStep) }

func wholeSteps(n int) int { return (n + padStep - 1) / padStep * padStep }

// draw returns a number below n that nobody can predict.
func draw(n int) int {
	var b [8]byte
	rand.Read(b[:])
	return int(binary.LittleEndian.Uint64(b[:]) % uint64(n))
}

// coarseClass rounds up to one of four sizes in each doubling. Each lies a 64th
// above a round number, so that a round file fits with its pages.
func coarseClass(n int) int {
	step := 1 << (bits.Len(uint(n)) - 3)
	step += step / 64
	return wholeSteps((n + step - 1) / step * step)
}

// padder hides the size of one write. Secret cuts make each blob's size meaningless, but
// a host can add them up. So it is their sum that is padded, by the Padmé rule.
type padder struct {
	// sum adds up the padded lengths of the new chunks.
	sum int
	// noted are padded lengths of the write's latest blobs, pages included.
	noted []int32
	// coarse pads a large write by [coarseClass], so that a host cannot recognise a known file by its size.
	// It then counts pages too, whose size would tell how much is filler.
	coarse bool
	pages  int
}

func (p *padder) note(padded int) {
	if len(p.noted) == maxNoted {
		p.noted = slices.Delete(p.noted, 0, maxNoted/2)
	}
	p.noted = append(p.noted, int32(padded))
}

// spread pads a whole write of freshly cut pieces. Where the cuts fell already blurs each one's size, so they share the padding of their sum.
func spread(pieces []piece, noise int) {
	packed := sum(pieces, func(p *piece) int { return len(p.packed) })
	short := seal.Padded(packed+noise) - packed
	for i := range pieces {
		share := short / (len(pieces) - i)
		pieces[i].padded, short = len(pieces[i].packed)+share, short-share
	}
}

// pad chooses the padded length of each new piece. If they end the write, it also
// returns the lengths of the fillers that complete the sum, which only a long write needs.
// unpaged is about what the pages that are still to be written will take.
func (p *padder) pad(pieces []piece, last bool, unpaged int) (fillers []int) {
	for i := range pieces {
		if c := &pieces[i]; !c.kept {
			n := len(c.packed)
			if c.ref.Packing != Plain { // Without this, planted text could hold a chunk at the edge of a step, where one byte shows.
				n += draw(padNoise)
			}
			c.padded = wholeSteps(n)
			p.sum += c.padded
		}
	}
	if !last || p.sum == 0 {
		return nil
	}
	short := seal.Padded(p.sum) - p.sum
	if all := wholeSteps(p.sum + p.pages + unpaged); p.coarse && all >= minCoarse {
		short = coarseClass(all) - all
		for i := range pieces { // A write of one window has noted none yet.
			if !pieces[i].kept {
				p.note(pieces[i].padded)
			}
		}
	}
	for short > maxCut && len(p.noted) > 0 {
		n := int(p.noted[draw(len(p.noted))])
		fillers, short = append(fillers, n), short-n
	}
	// The rest goes to as few chunks as can take it and still look like any other.
	for i := range slices.Backward(pieces) {
		if c := &pieces[i]; !c.kept {
			more := max(0, min(short, min(mostPadded(len(c.data)), maxCut)-c.padded))
			c.padded, short = c.padded+more, short-more
		}
	}
	if short > 0 {
		fillers = append(fillers, short)
	}
	return fillers
}
