package cli

import "time"

const (
	// firstLogPage is how many versions log asks for before it prints.
	firstLogPage = 200
	// maxPastedBytes caps a card or link that is read from a file or from stdin.
	maxPastedBytes = 1 << 20
	// maxListedPeople caps the names that a preview prints. --json has them all.
	maxListedPeople = 20
	// completionTimeout keeps a frozen peer from freezing the shell.
	completionTimeout = time.Second
	// minGrantPrefix is the shortest start of a grant's ID that stands for it.
	minGrantPrefix = 8
	// restartTimeout bounds the wait for a peer to come back with a new key.
	restartTimeout = 2 * time.Minute
	// sourceJoinRound is how long a source waits before it is told why, and asks again.
	sourceJoinRound = 15 * time.Second
	// browserPatience is how long a command that has nothing else to do waits to hear that no browser started.
	browserPatience = 3 * time.Second
	// progressDelay is how long a command runs before it shows progress.
	progressDelay = 400 * time.Millisecond
)

// followWatchPause is how often follow --watch asks the hosts for news.
const followWatchPause = 5 * time.Second

// A peer that allocates at most idleAllocation in idleAfter is idle. It then
// returns its free memory, if it has allocated minRelease since it last did.
const (
	idleAfter      = 2 * time.Second
	idleAllocation = 512 << 10
	minRelease     = 2 << 20
	// smallBurstStays is how long an idle peer goes without looking, unless there is a collection.
	smallBurstStays = 30 * time.Second
)

// A busy peer allows as much garbage as its live heap, but busyGarbage at least, and past ampleGarbage only half as much.
// A device allows only what it allocates in collectEvery, down to half its live heap and leastGarbage.
const (
	leastGarbage = 6 << 20
	busyGarbage  = 24 << 20
	collectEvery = 80 * time.Millisecond
	ampleGarbage = 64 << 20
)
