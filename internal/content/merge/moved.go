package merge

// Moves reports whether an edit of some prose has put a paragraph or a sentence elsewhere, as [Prose] sees it.
func Moves(name string, base, text []byte) bool {
	if !IsProse(name) || !Mergeable(base) || !Mergeable(text) {
		return false
	}
	bare, _ := undress(base, text, text)
	return len(revisionOf(tokenize(bare[0]), tokenize(bare[1]), 0, true).moves) > 0
}
