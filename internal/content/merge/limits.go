package merge

const (
	// MaxText is the largest text that is worth comparing. [IsText] is false for more.
	MaxText = 8 << 20
	// maxSettings is the largest YAML or TOML text that is checked, and so merged. Their parsers can take quadratic time.
	maxSettings = 256 << 10
	// minNumber is the length from which a number may tell who someone is. A year does not.
	minNumber = 5
	// maxSlight is how many small letters a slight word has at most. With a capital it has maxSlightOpening, as "It" has and "Kim" has not.
	maxSlight, maxSlightOpening = 4, 2
	// A name keeps minStem letters in all its forms, or minShortStem if it is short or Korean. Two that share maxStem always count as one.
	minShortStem, minStem, maxStem = 2, 3, 5
	// maxBeginning is how many letters of two names are compared.
	maxBeginning = 12
	// wordsPerGermanWord is how rare the germanWords are at most in a German text.
	wordsPerGermanWord = 25
	// minTelling is how many words of a redacted sentence, besides stock words, two stories are unlikely to share.
	minTelling = 3
	// maxHalfTyped is how many bytes a word that is being typed may have on either side of the caret.
	maxHalfTyped = 64
	// maxSlip is how many bytes a typist deletes at most to mend a slip.
	maxSlip = 8
	// maxIndent is how far into a line the start of a block is looked for.
	maxIndent = 64
	// maxLabel is how many characters a line may have that passes for a heading.
	maxLabel = 40
	// maxSharers is how many new paragraphs may have a word that is still to tell which of them rewords an old one.
	maxSharers = 64
	// minRewording is the share of their words that a rewording has in common with a paragraph or a sentence, and minMoved that which shows it to be one at another place.
	minRewording, minMoved = 0.5, 0.7
	// minClose is the share from which a likeness elsewhere counts as much as one in the same place.
	minClose = 0.85
	// minShared is from how many tokens a sentence is unlikely to have been typed by two people.
	minShared = 4
	// maxAnchorDepth bounds how often a gap between anchors is searched for more.
	maxAnchorDepth = 16
)
