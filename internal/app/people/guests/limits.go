package guests

import "time"

const (
	// lookEvery is how often the shares that are due are tended.
	lookEvery = 100 * time.Millisecond
	// giveWay is the least that a share must have been quiet before a device other than its maker tends it.
	giveWay = 2 * time.Second
	// typingPause is how long after a typed version has come its author counts as still typing.
	typingPause = 3 * time.Second
	// retryAfter is the wait after a failure, or while the device is not up to date.
	retryAfter = time.Second
	// historyWait bounds the wait for a document's history.
	historyWait = 5 * time.Second
	// cutsWait bounds the wait for word from most hosts. It is longer than they take to renew their leases.
	cutsWait = 15 * time.Second
	// maxAttempts is how often a round begins, if other devices keep overtaking it.
	maxAttempts = 3
	// maxReadyEnds is how many revocations fit a note. A share has one grant, unless an admin has added others by hand.
	maxReadyEnds = 4
	// maxAnswered is how many requests, and how many heads, an answer has room for.
	maxAnswered = 32
	// maxCompared is the longest held version in which the copy's text is looked for.
	maxCompared = 8 << 20
	// maxSums caps the versions whose sums are kept in memory.
	maxSums = 1 << 16
)
