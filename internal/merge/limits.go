package merge

const (
	// MaxText is the largest text that is worth comparing. [IsText] is false for more.
	MaxText = 8 << 20
	// maxWork bounds the bytes that one merge of a history reads. A version counts as at least leastWork.
	maxWork   = 256 << 20
	leastWork = 32 << 10
	// maxAnchorDepth bounds how often a gap between anchors is searched for more.
	maxAnchorDepth = 16
)
