package carry

import "time"

const (
	// A cache holds an item for CachedFor, and maxCachedBytes of them, an eighth of the memory that a community peer needs.
	CachedFor      = 10 * time.Minute
	maxCachedBytes = 256 << 20
	// itemOverhead is about what an item takes in memory beyond its bytes.
	itemOverhead = 512
)
