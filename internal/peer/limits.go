package peer

import (
	"time"
)

const (
	// maxSeeds caps the remembered bootstrap peers.
	maxSeeds = 64
	// upkeepPause lets changes gather between rounds of upkeep.
	upkeepPause = 100 * time.Millisecond
	// saveSyncTimesEvery bounds what a crash makes a device forget of when it was in sync.
	saveSyncTimesEvery = 10 * time.Minute
	// blurEvery is how long a sealed home that is switched off without warning may show that its list or contacts had just changed.
	blurEvery = 5 * time.Minute
	// aliasListEvery is how often, on average, an alias sends its list, and with it what has been read in its inbox.
	aliasListEvery = 10 * time.Minute
	// aliasesAllowance is enough for a few aliases to start or stop.
	aliasesAllowance = 300 * time.Millisecond
	// defaultReviewEvery is how often a peer reviews its spaces' hosts.
	defaultReviewEvery = 30 * time.Second
)

// salvageWait is how long a retirement waits for the lost device's list. It goes on in the background.
const salvageWait = 10 * time.Second

// emptyWait is how long a device that has given up a space is waited for to delete its copy.
const emptyWait = 30 * time.Second

// partingWait is how long a host that stops waits for the one that it leaves its records with.
const partingWait = 5 * time.Second
