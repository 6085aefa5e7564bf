package resolve

import "time"

const (
	// MaxHeads is how many concurrent versions are joined at a time.
	MaxHeads = 16
	// A common base is joined from any number of versions, whose own bases may have to be joined first. maxJoinedBases is how many different ones may be.
	maxJoinedBases = 64
	// maxJoinsCrossed is how far back the origin of a text is looked for.
	maxJoinsCrossed = 64
	// maxStepsKept is for how many edits it is remembered what they took out, and maxWordings how many versions' words one join keeps.
	maxStepsKept, maxWordings = 1 << 16, 8
	// maxGuardedKept is for how many versions of asked stories it is remembered what their questions guard.
	maxGuardedKept = 4096
	// maxOwnVersions is how many of a side's latest versions are searched for a word, and maxHoldRounds how often a merge is made again to hold words out.
	maxOwnVersions, maxHoldRounds = 256, 8
	// maxHeirs is through how many turns of replacing and moving a story is followed.
	maxHeirs = 4
	// maxWatched is how many changed documents are remembered one by one. Past it, their scopes are searched.
	maxWatched = 4096

	// turn is how long a device leaves a conflict to the one before it in line.
	turn = time.Second
	// typingPause is how long typed versions are left to the editors that are open, which join them exactly.
	typingPause = 5 * time.Second
	// holderPatience is how much longer heads are left to the device that still has their thinned base.
	holderPatience = 15 * time.Second
	// moversPatience is how long the copies of two rival moves are left to their movers.
	moversPatience = 8 * time.Second
	// lookEvery is how often waiting documents are looked at.
	lookEvery = 250 * time.Millisecond
	// compareAgain is how long an absence waits after a read has failed.
	compareAgain = 5 * time.Second
	// retryAfter is how long a document waits after a failure.
	retryAfter = 30 * time.Second
)

// cutsWait is how long the hosts are waited for, before another's edit is carried after a move.
const cutsWait = 3 * time.Second
