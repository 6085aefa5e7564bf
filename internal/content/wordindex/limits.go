package wordindex

const (
	// maxWord is the length in bytes after which a run of letters counts as a new word.
	maxWord = 64
	// maxDistinct bounds the different words that are taken from one text.
	maxDistinct = 300_000
	// maxTerms bounds what is looked for at once, and maxPhrase the words of each.
	maxTerms  = 16
	maxPhrase = 64
	// leastInside is the length in bytes from which a term is found inside words too, and not only at their start.
	leastInside = 3
	// wordCost is about what the index spends on a word, beside its letters and its list.
	wordCost = 120
	// snippetBefore and snippetAfter are the bytes shown around a match.
	snippetBefore = 70
	snippetAfter  = 180
)
