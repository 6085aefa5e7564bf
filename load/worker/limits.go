package worker

import "time"

const (
	// maxInFlight bounds a worker's open requests, and so its descriptors, when
	// the product falls behind. Those that wait are still timed from their schedule.
	maxInFlight = 2000
	// maxKeptBuffer bounds the buffer that each device keeps for the chunks of events.
	maxKeptBuffer = 32 << 10
	// maxReads bounds the versions being read back whole.
	maxReads = 64
	// maxProblems bounds the distinct causes of failure that are kept.
	maxProblems = 16
	// timeout is how long after its scheduled start an operation is given up.
	timeout = 30 * time.Second
	// preparation is how long before its start an operation is made ready.
	preparation = 200 * time.Millisecond
	// A worker asks one of its devices a question every askDevicesEvery, or its community peer
	// every askHostEvery, with at most maxQuestions open.
	askDevicesEvery = 250 * time.Millisecond
	askHostEvery    = 2 * time.Second
	maxQuestions    = 16
	// StatusEvery is how often a worker reports.
	StatusEvery = 250 * time.Millisecond
	// seeds is how many community peers each peer is told of.
	seeds = 3
)
