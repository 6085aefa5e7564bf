package merge

const (
	// MaxText is the largest text that is worth comparing. [IsText] is false for more.
	MaxText = 8 << 20
	// maxSettings is the largest YAML or TOML text that is checked, and so merged. Their parsers can take quadratic time.
	maxSettings = 256 << 10
	// maxIndent is how far into a line the start of a block is looked for.
	maxIndent = 64
	// maxAbbreviationBytes is more than any word that could be an abbreviation.
	maxAbbreviationBytes = 32
	// Whole words are listed up to maxListed letters. One of under minWhole is too often short for another, as "man." is.
	maxListed, minWhole = 7, 4
	// maxSharers is how many new sentences may have a word that is still to tell which of them rewords an old one.
	maxSharers = 64
	// maxAnchorDepth bounds how often a gap between anchors is searched for more.
	maxAnchorDepth = 16
)
