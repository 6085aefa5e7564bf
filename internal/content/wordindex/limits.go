package wordindex

const (
	// usualWord is the bytes that most words fit in. A longer one is kept whole too.
	usualWord = 128
	// maxTerms bounds what is looked for at once, and maxPhrase the words of each.
	maxTerms  = 16
	maxPhrase = 64
	// leastInside is the length in bytes from which a term is found inside words too, and not only at their start.
	leastInside = 3
	// A segment is full with any of these: texts, their words, different words, bytes of those, and bytes of notes.
	// They bound the memory for building one, and what is written again to take a text out.
	fullTexts, fullPositions, fullWords, fullLetters, fullNotes = 1 << 14, 8 << 20, 500_000, 32 << 20, 16 << 20
	// blockWords is how many words are looked through at a time, and maxSlices how many ways there are to rule a block out.
	blockWords, maxSlices = 128, 4096
	// locatorStep is about the length of a short text, in words.
	locatorStep = 256
	// PageSize is what a segment is read in multiples of.
	PageSize = 4096
	// snippetBefore and snippetAfter are the bytes shown around a match.
	snippetBefore = 70
	snippetAfter  = 180
)
