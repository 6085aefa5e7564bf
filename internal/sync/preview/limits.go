package preview

// Caps on the memory of one scope's preview, in bytes.
const (
	// maxListBytes is for the documents and their heads. A longer list is given up, and the device waits for the history.
	maxListBytes = 256 << 20
	// maxFetchedBytes is for the items that readers have asked for. The oldest are dropped.
	maxFetchedBytes = 32 << 20
	// overhead estimates what a document or an item takes in the maps.
	overhead = 160
)
