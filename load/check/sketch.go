package check

import "math/bits"

// sketch describes a set of random keys in under a byte each, to someone who has a list of the keys that it may have.
// Each key belongs to one word, which is the XOR of its keys.
type sketch []uint64

// newSketch describes some keys, out of about so many candidates.
func newSketch(keys map[key]bool, candidates int) sketch {
	s := make(sketch, 1+candidates/keysPerWord)
	for k := range keys {
		s[k%uint64(len(s))] ^= k
	}
	return s
}

// members finds which of some different candidates are in the set. It is unsure of all those
// of a word that has a key which is no candidate, or that has too many candidates to tell apart.
func (s sketch) members(candidates []key) (in, unsure []key) {
	if len(s) == 0 {
		return nil, candidates
	}
	byWord := make([][]key, len(s))
	for _, k := range candidates {
		i := k % uint64(len(s))
		byWord[i] = append(byWord[i], k)
	}
	for i, keys := range byWord {
		chosen, ok := solveXOR(keys, s[i])
		for j, k := range keys {
			if !ok {
				unsure = append(unsure, k)
			} else if chosen>>j&1 != 0 {
				in = append(in, k)
			}
		}
	}
	return in, unsure
}

// solveXOR finds by Gaussian elimination the only choice of keys whose XOR is word. Bit i stands for keys[i].
func solveXOR(keys []key, word uint64) (chosen uint64, ok bool) {
	type row struct{ value, chosen uint64 }
	var basis [65]row // by the length of the value
	reduce := func(r row) row {
		for b := basis[bits.Len64(r.value)]; b.value != 0; b = basis[bits.Len64(r.value)] {
			r = row{r.value ^ b.value, r.chosen ^ b.chosen}
		}
		return r
	}
	for i, k := range keys {
		r := reduce(row{k, 1 << i})
		if r.value == 0 || i == maxCandidates {
			return 0, false
		}
		basis[bits.Len64(r.value)] = r
	}
	rest := reduce(row{value: word})
	return rest.chosen, rest.value == 0
}
