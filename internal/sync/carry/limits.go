package carry

import "time"

const (
	// CachedFor is how long a cache holds an item.
	CachedFor = 10 * time.Minute
	// maxCachedBytes is an eighth of the memory that a community peer needs.
	maxCachedBytes = 256 << 20
	// itemOverhead is about what an item takes in memory beyond its bytes.
	itemOverhead = 512

	// leastPiece is the fewest bytes that are worth a message of their own: four packets.
	leastPiece = 6 << 10
	// A connection may have maxAssemblies versions unfinished, of maxAssembledBytes in all. Past that, the oldest is lost.
	maxAssemblies     = 64
	maxAssembledBytes = 8 << 20
)
