package comments

const (
	// maxText bounds one comment, in bytes.
	maxText = 16 << 10
	// maxRemarks bounds the comments, replies and resolvings that a device adds to one document's.
	maxRemarks = 5000
	// sameStart is how many bytes of a long word stay if it is only spelt anew.
	sameStart = 4
	// maxTexts is how many versions one request keeps in memory.
	maxTexts = 8
	// maxBases is how many bytes of one document's texts a device keeps for its own threads. The last text may pass it.
	maxBases = 1 << 20
	// maxArrivals is how many passages' places are remembered between requests.
	maxArrivals = 4096
)
