package merge

import "bytes"

// Moves reports whether an edit of some prose has put a paragraph or a sentence elsewhere, as [Prose] sees it.
// One that has deleted no more than a slip has not, though it may have typed a sentence again.
func Moves(name string, base, text []byte) bool {
	if !IsProse(name) || !Mergeable(base) || !Mergeable(text) || onlyAdds(base, text) {
		return false
	}
	bare, _ := undress(base, text, text)
	return len(revisionOf(tokenize(bare[0]), tokenize(bare[1]), 0, true).moves) > 0
}

// onlyAdds reports whether a text has all the bytes of its base in order, but for maxSlip of them.
func onlyAdds(base, text []byte) bool {
	var used [maxSlip + 1]int // for each number of bytes left out, the least of the text that has the rest so far
	for _, b := range base {
		for out := maxSlip; out >= 0; out-- {
			limit := len(text) + 1
			if out > 0 {
				limit = used[out-1]
			}
			from := used[out]
			if used[out] = limit; from < min(limit, len(text)) {
				if at := bytes.IndexByte(text[from:min(limit, len(text))], b); at >= 0 {
					used[out] = from + at + 1
				}
			}
		}
		if used[maxSlip] > len(text) {
			return false
		}
	}
	return true
}
