package inbox

import "time"

const (
	// window is for how long after they came changes and resolved threads are shown.
	window = 30 * 24 * time.Hour
	// An import is at least leastImported documents that one device wrote outside the editor, with no pause over importPause.
	leastImported = 10
	importPause   = time.Minute
	// maxMarks is how many marks a device keeps for changes, and as many for threads, before it folds them. Each takes 28 bytes of its person's list.
	maxMarks = 750
	// keptMarks is how many of the latest stay as they are when there are more.
	keptMarks = 250
	// maxRuns is how many it keeps after that. With more, the oldest things that were read are unread again.
	maxRuns = 4000
	// maxHoles is how many things it can keep unread below an earlier release's floor. With more, what it has no mark for is unread again.
	maxHoles = 250
)
