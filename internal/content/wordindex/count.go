package wordindex

// Counts has how often each word is in a text, whatever its case and accents.
type Counts map[string]int

// Count counts the words of a text.
func Count(text string) Counts {
	counts := Counts{}
	for word := range words(text) {
		counts[string(word)]++
	}
	return counts
}

// BringsBack returns how many words a text has of those that cutter took out of base.
func (text Counts) BringsBack(base, cutter Counts) (words int) {
	for word, n := range base {
		words += max(0, min(n, text[word])-cutter[word])
	}
	return words
}
