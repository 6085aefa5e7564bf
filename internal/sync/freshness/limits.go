package freshness

import "time"

const (
	// leaseMargin is the share of a lease, one part in so many, that is given up at its end.
	// It covers a clock that runs slow.
	leaseMargin = 30
	// usualVoters is room for the hosts of most spaces. A list that begins with so much stays on the stack.
	usualVoters = 8
	// shortLease is the longest lease that ends with a restart or a sleep. Storing it would cost a write every few seconds.
	shortLease = time.Minute
	// A longer one is stored each time that its margin has passed, and every maxKeepEvery at least.
	maxKeepEvery = 10 * time.Minute
	// maxLentAge bounds the age of an ended lease that is passed on, so that a message can hold it.
	maxLentAge = 40 * 24 * time.Hour
	// StartWait is how long a peer that has started waits for others that may only be redialling.
	StartWait = 3 * time.Second
	// NoteEvery is how often a host notes in the machine's memory that it still runs.
	NoteEvery = time.Second
	// briefStop is how long a lone host may be stopped and count again on nobody's word. It is the shortest lease.
	briefStop = 15 * time.Second
	// Patience is how long a catch-up may bring nothing before its peers count as out of reach.
	Patience = 10 * time.Second
	// LagAfter is how long an item may wait for its turn to be sent before the receiver is told
	// that it trails. A host also stays current for so long while it compares with the others.
	LagAfter = 3 * time.Second
	// newFor is how long a scope that was made here is current without anyone's word.
	newFor = 5 * time.Second
	// noticeWithin bounds how long a peer takes to notice that it has been cut off.
	noticeWithin = 10 * time.Second
	// Devices that announce records and do not deliver them may pause a space
	// for pauseBudget in every pauseWindow.
	pauseBudget = 2 * time.Second
	pauseWindow = 30 * time.Second
)
