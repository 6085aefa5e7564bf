package digest

import (
	"errors"
	"math"
	"slices"
)

// ErrUnsettled reports an exchange that reached MaxRounds.
var ErrUnsettled = errors.New("digest exchange does not settle")

// Probe returns the message that opens an exchange, about 85 bytes. It carries
// the set's sum and its greatest member.
func (s *Set) Probe() []byte {
	w := newWriter(0)
	if n := s.Len(); n > 0 {
		last := s.root.at(n - 1)
		w.add(s.summarise(0, n, last))
		if last == greatest() {
			return w.msg
		}
	}
	w.add(span{claim: claimList, bound: greatest()})
	return w.msg
}

// IsProbe reports whether msg claims to open an exchange.
func IsProbe(msg []byte) bool { return len(msg) > 0 && msg[0] == 0 }

// Step answers a message from the other side's Probe or Step. It returns the
// message to send back, or nil if the exchange is over, and members that the
// other side lacks, in rank order. By the end each side has been told all that
// the other lacks. If the prober's set is a prefix of this one, the first Step
// ends the exchange.
//
// Step keeps no state, so either set may change in between. An ID is reported
// once, unless the differences overflow a message and a span is visited again.
// A hostile peer can keep asking, and is told only of members.
func (s *Set) Step(msg []byte) (reply []byte, send [][32]byte, err error) {
	reply, lacks, err := s.BoundedStep(msg, math.MaxInt)
	return reply, lacks.IDs, err
}

// BoundedStep is Step at a cost that does not grow with the difference. It names
// about so many members at most, and reports longer runs as gaps.
func (s *Set) BoundedStep(msg []byte, most int) (reply []byte, lacks Lacks, err error) {
	round, spans, err := parse(msg)
	if err != nil {
		return nil, Lacks{}, err
	}
	st := step{Set: s, out: newWriter(round + 1), opening: round == 0, most: most}
	from, reads := 0, s.pager.reads()
	for _, sp := range spans {
		if st.out.full() || s.pager.reads()-reads > maxBlockReads {
			// One sum stands for all the rest, which is split again later.
			sp = spans[len(spans)-1]
			to, _ := s.root.find(sp.bound)
			st.out.add(s.summarise(from, to, sp.bound))
			break
		}
		to, _ := s.root.find(sp.bound)
		st.answer(sp, from, to)
		from = to
	}
	switch {
	case st.out.spans == 0:
		return nil, Lacks{st.send, st.gaps}, nil
	case round+1 == MaxRounds:
		return nil, Lacks{}, ErrUnsettled
	}
	return st.out.msg, Lacks{st.send, st.gaps}, nil
}

func (s *Set) summarise(from, to int, bound key) span {
	if from == to {
		return span{claim: claimList, bound: bound}
	}
	return span{claim: claimSum, bound: bound, count: uint64(to - from), sum: s.root.hash(from, to)}
}

// step is one call of Step. Its methods take the positions, from and to, of
// this side's members within the span in hand.
type step struct {
	*Set
	out     *writer
	send    [][32]byte
	gaps    []Gap
	most    int
	opening bool
}

func (st *step) answer(sp span, from, to int) {
	switch sp.claim {
	case claimSettled:
	case claimSum:
		if sp.count != uint64(to-from) || sp.sum != st.root.hash(from, to) {
			st.narrow(sp, from, to)
			return
		}
	case claimList:
		st.sendUnlisted(sp.keys, from, to)
		if lacking := slices.DeleteFunc(sp.keys, st.has); len(lacking) > 0 {
			st.out.add(span{claim: claimWant, bound: sp.bound, keys: lacking})
			return
		}
	case claimWant:
		for _, k := range sp.keys {
			if st.has(k) {
				st.send = append(st.send, k.id)
			}
		}
	}
	st.out.settle(sp.bound)
}

func (st *step) sendUnlisted(listed []key, from, to int) {
	if to-from > max(st.most-len(st.send), 2*maxListed) {
		st.gaps = append(st.gaps, Gap{st.root.at(from), st.root.at(to - 1), slices.Clone(listed)})
		return
	}
	st.send = slices.Grow(st.send, max(to-from-len(listed), 0))
	st.root.leaves(from, to, func(run []key) {
		for _, k := range run {
			if _, found := slices.BinarySearchFunc(listed, k, key.compare); !found {
				st.send = append(st.send, k.id)
			}
		}
	})
}

// narrow answers a span whose sums differ, with a list if it is small and with
// smaller spans if not.
func (st *step) narrow(sp span, from, to int) {
	if to-from > maxListed {
		for _, cut := range st.cuts(from, to) {
			st.out.add(st.summarise(from, cut, between(st.root.at(cut-1), st.root.at(cut))))
			from = cut
		}
		if !st.opening {
			st.out.add(st.summarise(from, to, sp.bound))
			return
		}
	}
	st.out.add(span{claim: claimList, bound: sp.bound, keys: st.root.appendKeys(nil, from, to)})
}

// cuts returns the positions at which to split. Differences cluster among the
// newest members, so the answer to a probe ends in a part small enough to list,
// and each part before it is twice the size of the next. Later splits are even.
func (st *step) cuts(from, to int) []int {
	var cuts []int
	n := to - from
	if st.opening {
		for back := maxListed; back < n; back *= 2 {
			cuts = append(cuts, to-back)
		}
		slices.Reverse(cuts)
		return cuts
	}
	parts := min(fanOut, n/(maxListed/2))
	for i := 1; i < parts; i++ {
		cuts = append(cuts, from+n*i/parts)
	}
	return cuts
}
