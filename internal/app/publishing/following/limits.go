package following

import (
	"time"
)

const (
	maxFollowed = 1000
	// maxListedBytes is their share of the person's list, which is half.
	maxListedBytes = 512 << 10
	// maxFollowTries bounds the fresh starts when a document changes during its download.
	maxFollowTries = 3
	// A follower asks for news after minFollowPause, and then ever less often.
	minFollowPause = 2 * time.Second
	maxFollowPause = time.Minute
	// maxSearchPause is the most time between two searches for the hosts of a document that none serves.
	maxSearchPause = 24 * time.Hour
	// spreadWait is how long a version that few hosts have gets to reach the others, before they are asked again.
	spreadWait = 250 * time.Millisecond
	// slowHostGrace is how long the other hosts get once two have answered, or one has no news.
	slowHostGrace = 500 * time.Millisecond
	// The cooperative's gateway remembers the hosts of maxSightings documents. It begins visitSearches searches a second, or
	// visitSearchBurst at once, and none for a document that it knows within visitSearchPause.
	maxSightings, visitSearches, visitSearchBurst = 1 << 16, 1, 20
	visitSearchPause                              = 5 * time.Second

	publicProofWait = 10 * time.Second
	publicPieceWait = 30 * time.Second
)
