package wordindex

import "iter"

// Passing is a [Word] whose folded form is valid only until the next.
type Passing struct {
	Folded     []byte
	Start, End int
}

// Scan is [Words] for one who reads much text, and keeps no word of it.
func Scan(text string) iter.Seq[Passing] {
	return func(yield func(Passing) bool) {
		for folded, at := range words(text) {
			if !yield(Passing{folded, at.start, at.end}) {
				return
			}
		}
	}
}
