package merge

const (
	// MaxText is the largest text that is worth comparing. [IsText] is false for more.
	MaxText = 8 << 20
	// maxBaseMerges bounds the work of rebuilding a base from a long criss-cross
	// history. Past it one common ancestor stands in for all, which can turn a
	// clean merge into a conflict.
	maxBaseMerges = 256
	// maxAnchorDepth bounds how often a gap between anchors is searched for more.
	maxAnchorDepth = 16
)
