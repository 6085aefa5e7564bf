package foldersync

import "time"

// Caps on size and work.
const (
	// maxFolders bounds the folders of one peer. Each has a watcher and a log.
	maxFolders = 100
	// A batch of files ends at maxBatch files or maxBatchBytes, so that a save
	// waits behind one batch of a large transfer and not behind all of it.
	maxBatch      = 2048
	maxBatchBytes = 32 << 20
	// batchesAhead is how many batches of changes are put in order at a time.
	batchesAhead = 8
	// A batch of bulkFrom files or more yields to live edits on the network.
	bulkFrom = 64
	// maxBuffered is the largest file that is read once, into memory.
	maxBuffered = 1 << 20
	// A file of largeFrom bytes or more is transferred in the background.
	largeFrom = 8 << 20
	// workers is how many files are read or written at once, and syncers how many are synced.
	workers, syncers = 8, 32
	// maxRun is how many files of one directory a worker takes at a time.
	maxRun = 32
	// maxHints is how many changed paths are remembered. More cause a full scan.
	maxHints = 1 << 16
	// maxCandidates is how many versions a changed file is compared with.
	maxCandidates = 64
	// maxBaseSearch is how many bytes of earlier versions a file that may come from a backup is compared with.
	maxBaseSearch = 32 << 20
	// maxOldVersions is how many versions such a file is compared with.
	maxOldVersions = 4096
	// maxFormerFiles is how many of the texts that an open editor may still have a save is compared with.
	maxFormerFiles = 8
	// maxComparisons bounds those of a batch's texts with the documents whose outlines they match. A text that needs more than its share is asked about.
	maxComparisons = 1 << 18
	// maxReplaced is how many of the documents that have lately changed under their files a new file is compared with, whatever its outline.
	maxReplaced = 8
	// A held text is known by sketchSize of its phrases, of phraseWords words each.
	sketchSize, phraseWords = 32, 3
	// headSize is how much of a file is hashed to know a copy of it that is still being made.
	headSize = 64 << 10
	// A file without words is compared by some probes of probeSize bytes, from the first maxProbed of a version. Each has minProbeVariety different ones.
	probes, probeSize, maxProbed, minProbeVariety = 16, 128, 32 << 20, 8
	// maxDrags is how many of the documents that a dragged file has been are kept.
	maxDrags = 8
	// maxLengths is how many of a file's earlier lengths are kept.
	maxLengths = 64
	// maxOutlines is how many are kept of one document. Each unlike text takes one to three.
	maxOutlines = 256
	// maxCuts is how many runs of sentences that lost words are kept for one document.
	maxCuts = 2048
	// spareRoom is what a large download leaves free on its drive, for the store and the user's saves.
	spareRoom = 64 << 20
	// diskBlock is the unit in which drives give out room, and maxTrailer how far from a file's end its format may close.
	diskBlock, maxTrailer = 4096, 66 << 10
	// freeAppends is how many times in quick succession a file may grow, and be sent each time.
	freeAppends = 6
	// At a start, the histories of maxInHand documents are read ahead, if they have longHistory versions.
	maxInHand, longHistory = 4, 100
	// maxProblems bounds the problems that are listed.
	maxProblems = 100
	// minGarbage is how many superseded entries the index's log may always hold.
	minGarbage = 4096
)

// Times.
const (
	// gather lets the events of one save arrive together.
	gather = 5 * time.Millisecond
	// A file is read once it has been still for a while. A new one may be an
	// editor's temporary file, and an empty or large one is often half written.
	settleEdit  = 25 * time.Millisecond
	settleNew   = 75 * time.Millisecond
	settleEmpty = time.Second
	settleLarge = 500 * time.Millisecond
	// grace is how long a file must be gone to count as deleted or renamed.
	grace = time.Second
	// maxWait ends the wait for a file, or for a run of deletions, to come to rest.
	maxWait = 30 * time.Second
	// A file that keeps being written is read once it has rested: for restOpen or more
	// while a program has it open, and otherwise for restAppended. If it never does,
	// it is read after pauses that double, up to maxPause.
	restOpen, restAppended, maxPause = 2 * time.Second, time.Second, 5 * time.Minute
	// closePoll is how often a changed file is checked for its closing, and inUsePoll one that is held up by a program.
	closePoll, inUsePoll = 100 * time.Millisecond, time.Second
	// lockGrace is how long a lock file still counts after it has gone.
	lockGrace = 2 * time.Second
	// maxListing bounds the wait for lsof.
	maxListing = 10 * time.Second
	// A restore is over once the folder has been still for restoreRest, or after maxRestore.
	restoreRest, maxRestore = 3 * time.Second, 10 * time.Minute
	// noticeFor is how long a folder lists a file that it has put right after a restore.
	noticeFor = 10 * time.Minute
	// After a held file has gone, a file like it is held for likeFor, and one with its name or its words for nameFor.
	likeFor, nameFor = time.Minute, 24 * time.Hour
	// maxHandover is the most by which a deletion and an addition in another folder are apart, if they are one move.
	maxHandover = 10 * time.Minute
	// successionFor is how long a colleague may be away, and still have a removal reach a file that was saved anew.
	successionFor = 90 * 24 * time.Hour
	// inHandFor is how long after its last save a user is taken to be still at work on a document.
	inHandFor = 4 * 24 * time.Hour
	// coarsestClock is the tick of FAT's timestamps. Within it, an equal stamp proves nothing.
	coarsestClock = 2 * time.Second
	// The whole folder is scanned this often, with and without events.
	rescanEvery, pollEvery = time.Minute, 3 * time.Second
	// What failed is tried again after a pause that doubles.
	minRetry, maxRetry = 250 * time.Millisecond, 15 * time.Second
	// pausedRetry is how often a paused folder is looked at.
	pausedRetry = time.Second
)
