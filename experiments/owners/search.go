package main

import (
	"fmt"
	"slices"
	"strings"
)

// Three people can be owners. Of the two who can be a trustee, one is honest and one is not.
const (
	names           = "ABCTX"
	everyOwner      = people(0b00111)
	honestTrustee   = people(0b01000)
	hostileTrustee  = people(0b10000)
	everyone        = everyOwner | honestTrustee | hostileTrustee
	grantsInHistory = 1
)

type promise string

const (
	nothingRevived promise = "no record revives a seat or a grant"
	noStranger     promise = "nobody is an owner whom the honest line's last term leaves out, unless the hostile can follow that term"
	noLateGrant    promise = "a grant by someone whom that term leaves out is live only if the term had seen it, with the same exception"
	noDuel         promise = "that term's owners are the owners, if the hostile were never a term's quorum"
	noRival        promise = "that term's owners are the owners, even if the hostile were an earlier term's quorum"
)

var promises = []promise{nothingRevived, noStranger, noLateGrant, noDuel, noRival}

// search tries every history. Honest people sign only a succession that follows the last one that any of
// them signed, and no other: that is the honest line. The hostile sign anything, with any past.
type search struct {
	rules          rules
	depth, reached int
	hostile        people
	histories      int
	broken         map[promise]string
}

// run deepens by steps, so that the first example of a broken promise is a shortest one.
// It goes no deeper for rules that have lost.
func (s *search) run() {
	lost := func(p promise) bool { return p != noRival && s.broken[p] != "" }
	for depth := 1; depth <= s.depth && !slices.ContainsFunc(promises, lost); depth++ {
		s.histories, s.reached = 0, depth
		for _, hostile := range []people{0b001, 0b011, 0b111, 0} { // the others differ only in names
			s.hostile = hostile | hostileTrustee
			for owners := people(1); owners <= everyOwner; owners++ {
				for _, trustee := range []people{0, honestTrustee} {
					s.extend(append(make(history, 0, 8), record{owners: owners, trustee: trustee, lineage: 1}), 0, depth, grantsInHistory)
				}
			}
		}
	}
}

func (s *search) extend(h history, honest, successions, grants int) {
	s.histories++
	s.judge(h, honest)
	for past := records(1); past <= h.all(); past++ {
		if !h.closed(past) {
			continue
		}
		for signer := people(1); grants > 0 && signer <= everyOwner; signer <<= 1 {
			if s.rules.owners(h, past)&signer != 0 {
				s.extend(append(h, record{signer: signer, past: past}), honest, successions, grants-1)
			}
		}
		for follows := records(1); successions > 0 && follows <= past; follows++ {
			if follows&^past == 0 && h.areLatestTerms(follows) {
				s.succeed(h, honest, record{follows: follows, lineage: h.lineageOf(follows) | 1<<len(h), past: past}, successions-1, grants)
			}
		}
	}
}

// succeed tries a succession with all that it could say, by whoever could sign it.
func (s *search) succeed(h history, honest int, next record, successions, grants int) {
	for next.owners = 1; next.owners <= everyOwner; next.owners++ {
		for _, next.trustee = range []people{0, honestTrustee, hostileTrustee} {
			for _, next.rank = range s.ranks(len(h)) {
				if s.rules.approves(h, next.follows, s.hostile) {
					s.extend(append(h, next), honest, successions, grants)
				}
				if next.follows.has(honest) && s.rules.approves(h, next.follows, everyone) {
					s.extend(append(h, next), len(h), successions, grants)
				}
			}
		}
	}
}

func (s *search) ranks(n int) []int {
	if s.rules.ranked {
		return []int{n, -n}
	}
	return []int{0}
}

func (h history) closed(set records) bool {
	for i, r := range h {
		if set.has(i) && r.past&^set != 0 {
			return false
		}
	}
	return set.has(0)
}

// areLatestTerms reports whether a set has only terms, and none that another of them follows.
func (h history) areLatestTerms(set records) bool {
	for i, r := range h {
		if set.has(i) && (r.signer != 0 || r.lineage&set != 1<<i) {
			return false
		}
	}
	return true
}

// judge looks at the newest record's arrival. Every other order is a history of its own.
func (s *search) judge(h history, honest int) {
	all, before, last := h.all(), h.all()>>1, h[honest]
	owners, ousted := s.rules.owners(h, all), !last.decidedBy(s.hostile)
	everDecided := false
	for i, r := range h {
		if r.signer == 0 {
			everDecided = everDecided || last.lineage.has(i) && r.decidedBy(s.hostile)
			s.expect(nothingRevived, h, honest, !before.has(i) || s.rules.seats(h, i, all)&^s.rules.seats(h, i, before) == 0)
			continue
		}
		live := s.rules.live(h, i, all)
		s.expect(nothingRevived, h, honest, !before.has(i) || !live || s.rules.live(h, i, before))
		s.expect(noLateGrant, h, honest, !ousted || !live || last.owners&r.signer != 0 || last.past.has(i))
	}
	s.expect(noStranger, h, honest, !ousted || owners&^last.owners == 0)
	s.expect(noDuel, h, honest, everDecided || owners == last.owners)
	s.expect(noRival, h, honest, !ousted || owners == last.owners)
}

func (s *search) expect(p promise, h history, honest int, holds bool) {
	if holds || s.broken[p] != "" {
		return
	}
	var steps []string
	for i, r := range h {
		switch {
		case r.signer != 0:
			steps = append(steps, fmt.Sprintf("%d: %s grants after %s", i, r.signer, r.past))
		case i == 0:
			steps = append(steps, fmt.Sprintf("0: owners %s, trustee %s", r.owners, r.trustee))
		default:
			steps = append(steps, fmt.Sprintf("%d: follows %s, owners %s, trustee %s", i, r.follows, r.owners, r.trustee))
		}
	}
	s.broken[p] = fmt.Sprintf("hostile %s; %s; the honest line ends at %d, and the owners are %s",
		s.hostile, strings.Join(steps, "; "), honest, s.rules.owners(h, h.all()))
}

func (s people) String() string { return spell(uint8(s), names) }

func (s records) String() string { return spell(uint8(s), "01234567") }

func spell(set uint8, letters string) string {
	var members []byte
	for i := range len(letters) {
		if set&(1<<i) != 0 {
			members = append(members, letters[i])
		}
	}
	return "{" + string(members) + "}"
}
