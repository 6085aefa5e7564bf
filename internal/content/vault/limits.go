package vault

import "time"

// Caps on keys.
const (
	// maxPromptReaders is the largest scope in which every reader's envelope for a new epoch
	// goes ahead of the first write under it. In a larger one they follow.
	maxPromptReaders = 96
	// envelopeRun is how many envelopes one scope seals before others get a turn.
	envelopeRun = 256
	// maxWantedEpochs bounds the epochs asked for, or answered, at a time.
	maxWantedEpochs = 256
	// maxNewcomers is how many recently admitted devices a granter watches over,
	// in case an epoch was made without knowing of them.
	maxNewcomers = 64
	// maxWaiting bounds the items of one scope that are remembered as waiting for a key.
	maxWaiting = 1024
	// nextKeyPatience is how long after a revocation a writer waits for the next epoch, looking every nextKeyPoll.
	nextKeyPatience = 250 * time.Millisecond
	nextKeyPoll     = 5 * time.Millisecond
	// keyTurns is the time over which writers give up waiting.
	keyTurns = 500 * time.Millisecond
	// Once the epoch is here, one waits as long again, and envelopeTakes for each reader, which allows for an uplink of 3 Mbit/s.
	// Further epochs double that up to maxDoublings times, and to longestFanOut at most.
	// However late everything is, nobody waits beyond longestKeyWait after the revocation.
	envelopeTakes  = 500 * time.Microsecond
	maxDoublings   = 4
	longestFanOut  = 5 * time.Second
	longestKeyWait = 20 * time.Second
	// keyExpectedFor is how long a key that is missing is worth waiting for.
	keyExpectedFor = 3 * time.Second
)

// rereadEvery is how often a read that failed is tried again.
const rereadEvery = time.Second

// spellPause is the longest pause within one spell of work.
const spellPause = 5 * time.Minute

// Caps on memory, and on the work that another member can cause.
const (
	// The latest small versions stay in memory, with their blobs. A new one pushes out those older than recentFor, which have been read by then.
	maxRecentVersion = 160 << 10
	maxRecentBytes   = 1 << 20
	recentFor        = 3 * time.Second
	// maxOpenedBytes bounds the concurrent versions that stay open. It holds about 2,000 small ones.
	maxOpenedBytes = 16 << 20
	// Of a document with more than fewHeads, all of them plain, only the leadingHeads stay open, which a merge would look at. maxWeighed bounds such documents.
	fewHeads, leadingHeads = 4, 16
	maxWeighed             = 1024
	// maxProofs is how many public versions are remembered as checked, in about 2 MB.
	maxProofs = 50_000
	// maxIndexBytes bounds the path and note indexes of all scopes but the one in use and the largest. It holds about 350,000 documents.
	maxIndexBytes = 128 << 20
	// maxStale is how many changed documents a path index leaves for its next user.
	maxStale = 256
	// maxVersionsTried bounds the search for a readable version below a document's heads.
	maxVersionsTried = 64
	// maxListedSaves is how many of a document's latest typed versions an inventory lists. Of earlier ones it lists the last of each spell.
	maxListedSaves = 256
	// maxMovesFollowed bounds the search for where a document is now.
	maxMovesFollowed = 16
	// maxNoteBytes bounds the notes that count in one scope from a device that could never write there.
	maxNoteBytes = 64 << 10
	// maxReportedBlobs bounds Entry.Blobs.
	maxReportedBlobs = 16 << 10
	// maxWorkers bounds the goroutines of one import, listing or fan-out.
	maxWorkers = 8
)

// standingsPage is how many versions are read at first to tell the standing of one.
const standingsPage = 16
