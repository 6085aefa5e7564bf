package main

import (
	"math/bits"
	"slices"
)

// people and records are sets, a bit for each member.
type (
	people  uint8
	records uint8
)

func (s records) has(i int) bool { return s&(1<<i) != 0 }

func (s people) count() int { return bits.OnesCount8(uint8(s)) }

// record is a term (the genesis or a succession), or an owner's grant if it has a signer.
type record struct {
	owners, trustee people
	// follows has the terms that it follows directly, and lineage all of them and itself.
	follows, lineage records
	past             records
	signer           people
	// rank stands for its hash, which its maker can choose.
	rank int
}

type history []record

func (h history) all() records { return 1<<len(h) - 1 }

func (h history) terms(in records) func(func(int, record) bool) {
	return func(yield func(int, record) bool) {
		for i, r := range h {
			if in.has(i) && r.signer == 0 && !yield(i, r) {
				return
			}
		}
	}
}

// rules is one way to settle who the owners are.
type rules struct {
	name string
	// approves reports whether some signers can make the succession that follows these terms.
	approves func(h history, follows records, signers people) bool
	// seats returns those of a term's owners who are owners by it, at a peer with some records.
	seats func(h history, term int, held records) people
	// spares reports whether a succession that does not list a grant's signer leaves the grant alone.
	spares func(h history, succession, grant int) bool
	ranked bool
}

var candidates = []rules{
	{name: "chosen: a quorum of each term followed, and rivals keep only whom both list", approves: quorumOfEach, seats: listedByAll, spares: ordered},
	{name: "any one owner decides", approves: anyOwner, seats: listedByAll, spares: ordered},
	{name: "of rivals, the longer line and then the lower hash wins", approves: quorumOfEach, seats: bestLine, spares: ordered, ranked: true},
	{name: "rivals both count", approves: quorumOfEach, seats: listedByHeirs, spares: ordered},
	{name: "those whom rivals leave decide", approves: survivors, seats: listedByAll, spares: ordered},
	{name: "a dropped owner's grants all stand", approves: quorumOfEach, seats: listedByAll, spares: func(history, int, int) bool { return true }},
}

func (r record) decidedBy(signers people) bool {
	if r.trustee != 0 {
		return signers&r.trustee != 0
	}
	return 2*(signers&r.owners).count() > r.owners.count()
}

func quorumOfEach(h history, follows records, signers people) bool {
	for _, t := range h.terms(follows) {
		if !t.decidedBy(signers) {
			return false
		}
	}
	return true
}

func anyOwner(h history, follows records, signers people) bool {
	for _, t := range h.terms(follows) {
		if signers&(t.owners|t.trustee) == 0 {
			return false
		}
	}
	return true
}

func survivors(h history, follows records, signers people) bool {
	if bits.OnesCount8(uint8(follows)) == 1 {
		return quorumOfEach(h, follows, signers)
	}
	var left record
	for i := range h.terms(follows) {
		left.owners |= listedByAll(h, i, h.lineageOf(follows))
	}
	return left.decidedBy(signers)
}

func (h history) lineageOf(terms records) (lineage records) {
	for _, t := range h.terms(terms) {
		lineage |= t.lineage
	}
	return lineage
}

func listedByAll(h history, term int, held records) people {
	left := h[term].owners
	for _, other := range h.terms(held &^ h[term].lineage) {
		left &= other.owners
	}
	return left
}

func listedByHeirs(h history, term int, held records) people {
	left := h[term].owners
	for _, other := range h.terms(held) {
		if other.lineage.has(term) {
			left &= other.owners
		}
	}
	return left
}

func bestLine(h history, term int, held records) people {
	score := func(r record) []int { return []int{bits.OnesCount8(uint8(r.lineage)), r.rank} }
	best := 0
	for i, t := range h.terms(held) {
		if slices.Compare(score(t), score(h[best])) > 0 {
			best = i
		}
	}
	if !h[best].lineage.has(term) {
		return 0
	}
	return listedByHeirs(h, term, h[best].lineage)
}

func ordered(h history, succession, grant int) bool {
	return h[succession].past.has(grant) || h[grant].past.has(succession)
}

func (r rules) owners(h history, held records) (owners people) {
	for i := range h.terms(held) {
		owners |= r.seats(h, i, held)
	}
	return owners
}

func (r rules) live(h history, grant int, held records) bool {
	for i, t := range h.terms(held) {
		if t.owners&h[grant].signer == 0 && !r.spares(h, i, grant) {
			return false
		}
	}
	return true
}
