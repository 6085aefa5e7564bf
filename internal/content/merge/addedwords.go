package merge

import "slices"

// AddedWords returns the words that may tell something, and that an edit has more often than its base. Any of them may be a nickname.
func AddedWords(base, edit string) (added []string) {
	had, now := map[string]int{}, layOut(edit)
	for _, w := range layOut(base).words {
		had[w.text]++
	}
	has := map[string]int{}
	for _, w := range now.words {
		has[w.text]++
	}
	for _, w := range now.words {
		if has[w.text] > had[w.text] && (w.tells() || now.mayName(w)) {
			added = append(added, now.tokens[w.token])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(added)))
}
