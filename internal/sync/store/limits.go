package store

const (
	// MaxMeta is the size of the largest meta of an entry.
	MaxMeta = 4 << 20

	// MaxBody is the size of the largest body of an entry.
	MaxBody = 64 << 20

	// DiskSector is how much of a file a disk loses at once.
	DiskSector = 4096
	// maxBadSectors is the most that [Mend] gives up. More are a disk that is failing, or out of reach.
	maxBadSectors = 64

	// segmentSize is where a segment is sealed. It bounds what Open scans and
	// what one compaction copies.
	segmentSize = 32 << 20

	// pageSize is where a page of an index ends, and maxPages more than an index can have.
	pageSize = 32 << 10
	maxPages = maxFileSize / pageSize
	// keptPages is how many pages' slots stay in memory after they were read.
	keptPages = 32

	// maxFileSize is more than any file of a store can hold.
	maxFileSize = 256 << 20

	// writeBackSize is how much is written before the disk is asked to start
	// on it, so that a bulk transfer's last Sync has little left to wait for.
	writeBackSize = 1 << 20

	// A segment's room is reserved ahead: the first one's from minReserve up by reserveFactor.
	// A file in many pieces has a block that lists them, which every sync would have to write too.
	minReserve    = 2 << 20
	reserveFactor = 8
	// reserveShare keeps a reservation to a fraction of the free space, since room matters more than speed.
	reserveShare = 256
	// compactShare is the least waste for which a segment is rewritten, as a
	// fraction of segmentSize: 256 KiB.
	compactShare = 128

	// punchSize is the least extent that is erased by freeing its blocks.
	// Smaller ones are overwritten, which is quicker.
	punchSize = 128 << 10

	// smallChunk and largeChunk are the sizes of the write buffers.
	smallChunk = 32 << 10
	largeChunk = 256 << 10
)
