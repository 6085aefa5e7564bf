package replicate

import "time"

// Catching up.
const (
	// smallCatchUp is the most bytes of blobs that go with their items. Past it the items go first.
	smallCatchUp = 512 << 10
	// maxSorted is the most items that a comparison names and puts in order of need. The rest are found by scanning.
	maxSorted = 16384
	// maxGaps bounds the runs of items that comparisons may leave to be scanned for. Past it the connection is closed.
	maxGaps = 65536
	// backlogPage is how many items are queued, or asked for, at a time. scanPage is how many are looked at under the lock.
	backlogPage = 4096
	scanPage    = 32768
	// trickleBytes is the most that comes over a link with nothing queued on it, between two looks.
	trickleBytes = 2 << 10
	// readAheadParts is how many parts a reader asks for at a time.
	readAheadParts = 16
	// A reader asks each peer in reach demandTries times, and waits demandPatience for one that sends nothing.
	demandTries    = 3
	demandPatience = 500 * time.Millisecond
)

// Keeping to a budget.
const (
	// One part in onDemandShare of the room is left for what is read on demand.
	onDemandShare = 4
	// One part in slackShare of the budget is freed beyond what must be.
	slackShare = 10
	// planGap is the least time between two choices of what to hold.
	planGap = 250 * time.Millisecond
)
