package history

import "time"

// Comparing, retrying and committing.
const (
	// verdictWithin is how long a peer that showed a version waits for the hosts to rule on it.
	verdictWithin = 20 * time.Second
	// RecountAfter lets the vouches that go with a revocation arrive before a device acts on it.
	RecountAfter = time.Second
)

// Catching up.
const (
	// ReadAheadParts is how many parts a reader asks for at a time.
	ReadAheadParts = 16
)

// Erasing.
const (
	// hostsDecideWithin is how long hosts that are in step may take over an erasure that they hold.
	hostsDecideWithin = 20 * time.Second
	// spentEnvelopesStay is how long after a revocation or a new epoch a peer drops the envelopes that are spent.
	spentEnvelopesStay = 30 * time.Second
	// MissingAfter is how long a current host must have lacked a bare item before a device forgets it.
	MissingAfter = 20 * time.Second
	// leaderWithin is how long one request may take to sign its erasures.
	leaderWithin = time.Minute
	// WritersSalvageWithin is how long a peer waits for a salvage of just what a version needs, before it copies all.
	WritersSalvageWithin = 5 * time.Second
	// mergeGrace is how long a device keeps thinned saves that it has built on unseen, to merge its work exactly.
	mergeGrace = 45 * time.Second
)

// pruneEvery paces the forgetting of archived entries that are no longer in use.
const pruneEvery = 500 * time.Millisecond

// For each item of a batch, a document stays in memory so long after a recall and after it is thinned: 40 s and 14 minutes
// in all. The first is for the order that is being made, and the second because typing that goes on is thinned again.
const (
	restAfterRecall   = 5 * time.Millisecond
	restAfterThinning = 100 * time.Millisecond
)

// MaxArrearsWait is the longest that a connection with history waits for one sweep.
const MaxArrearsWait = time.Second

// archiveRetry is the pause after old versions could not be archived.
const archiveRetry = 10 * time.Second
