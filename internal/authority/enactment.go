package authority

import (
	"bytes"
	"slices"
)

// Enactment is a signature that a succession carries: its signer's, or an approval. Nobody
// can work it out before its maker lets it go, and whoever holds the succession has it.
type Enactment [signatureSize]byte

// Enactment returns the signature of a succession's signer.
func (r *Record) Enactment() Enactment { return Enactment(r.raw[len(r.raw)-signatureSize:]) }

// Enactments returns those of every succession that is held, sorted.
func (g *Graph) Enactments() (all []Enactment) {
	for _, t := range g.termByID {
		for _, at := range t.records {
			r := g.node(at).record
			all = append(all, r.Enactment())
			for _, approval := range r.charter().approvals {
				all = append(all, approval.Signature)
			}
		}
	}
	slices.SortFunc(all, func(a, b Enactment) int { return bytes.Compare(a[:], b[:]) })
	return all
}
