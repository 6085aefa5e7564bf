package workload

// MinBlobBytes is the size of the smallest blob.
const MinBlobBytes = 32

// MaxPartitions is the most partitions that may be in force at once.
const MaxPartitions = 8

// Caps that keep a plan within memory, and a blob within what the product accepts.
const (
	maxBlobBytes  = 1 << 20
	maxBlobs      = 1 << 16 // in a write or a document
	maxPeers      = 1_000_000
	maxSpaces     = 1_000_000
	maxOperations = 20_000_000 // of each kind in one run
	maxGrants     = 1_000_000  // below one cascade's editor
	maxGroups     = 500
	maxDepth      = 64
	maxSeconds    = 7 * 24 * 3600
	maxZipf       = 10
	maxSigma      = 10
	maxFactor     = 1000
)

// The range of a link's rates, and the most loss under which TCP still works.
const (
	minMbit, maxMbit = 0.01, 100_000
	maxLossPercent   = 50
)

// Bounds on typing.
const (
	maxSavesPerSecond = 1000
	minStoryBytes     = 100
	maxStoryBytes     = 500_000
)
