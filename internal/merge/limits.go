package merge

const (
	// MaxText is the largest text that is worth comparing. [IsText] is false for more.
	MaxText = 8 << 20
	// maxWork bounds the bytes that one merge of a history reads. A version counts as at least leastWork.
	maxWork   = 256 << 20
	leastWork = 32 << 10
	// maxCells bounds the tokens that a replay holds.
	maxCells = 2 << 20
	// maxHeads is how many versions a replay can join at once: the bits of a [headSet].
	maxHeads = 64
	// maxStretch is how many saves in a row, with no fork or merge, are replayed one by one.
	maxStretch = 32
	// maxSettings is the largest YAML or TOML text that is checked, and so merged. Their parsers can take quadratic time.
	maxSettings = 256 << 10
	// maxIndent is how far into a line the start of a block is looked for.
	maxIndent = 64
	// maxAbbreviationBytes is more than any word that could be an abbreviation.
	maxAbbreviationBytes = 32
	// maxAnchorDepth bounds how often a gap between anchors is searched for more.
	maxAnchorDepth = 16
)
