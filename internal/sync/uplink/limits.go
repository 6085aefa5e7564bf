package uplink

import "time"

// SmallWrite is the largest item that goes first: 64 KiB of content with its padding and manifest.
const SmallWrite = 80 << 10

// The order of sending.
const (
	// lateAfter is how long a small write keeps its right to go first. One that has waited
	// longer is part of more than the uplink can carry, and must not hold up other spaces.
	lateAfter = 300 * time.Millisecond
	// What does not go first shares the rest of the uplink by these weights.
	// One connection to a host carries many spaces, and competes with the readers of them all.
	upstreamWeight = 64
	lateWeight     = 16
	largeWeight    = 8
	catchUpWeight  = 1
)

// One path.
const (
	// firstWindow takes half a second at 1 Mbit/s.
	firstWindow = 64 << 10
	// A longer path starts at that rate, in bytes a second, up to maxFirstWindow: to grow to it would take several round trips.
	firstRate      = 125e3
	maxFirstWindow = 512 << 10
	minWindow      = 8 << 10
	maxWindow      = 32 << 20
	// smallAllowance is how far small writes may go past the window.
	smallAllowance = 2 * SmallWrite
	// A window aims at a queue of pathQueue and a quarter of the round trip.
	pathQueue = 25 * time.Millisecond
	// For class Upstream that is upstreamQueue. Its echoes cross the queues of two full uplinks, and its
	// window must not give way to the readers' windows, or its share of the turns would go unused.
	upstreamQueue = 3 * pathQueue
	// yieldFor is how long a path stays at minWindow before it takes the delay for normal.
	yieldFor = 3 * time.Second
	// A window is written in partsPerWindow parts or more, of at most partTime and maxPart bytes.
	partTime       = 50 * time.Millisecond
	partsPerWindow = 4
	maxPart        = 512 << 10
	// nearby is the round trip below which a peer is taken to be on this side of the router.
	nearby = time.Millisecond
)

// The shared uplink.
const (
	// unlimited is the pace, in bytes a second, of an uplink that has never been found full.
	unlimited = 5e9
	// minCapacity is 64 kbit/s.
	minCapacity = 8e3
	// swiftRate is 40 Mbit/s, and fastRate 500.
	swiftRate = 5e6
	fastRate  = 62.5e6
	// usualRate is 100 Mbit/s, which operators are told that a host needs.
	usualRate = 12.5e6
	// routerQueue is how much may wait in the router. It covers a timer that fires late.
	routerQueue = 8 * time.Millisecond
	// minTurn is the least that is worth a turn, in bytes.
	minTurn = 4 << 10

	// A burst ends at a pause of burstGap, or after burstLength.
	burstGap    = 5 * time.Millisecond
	burstLength = 100 * time.Millisecond
	// It is measured by minMarks to maxMarks marks, at least markEvery bytes apart, on minPaths paths or more.
	minMarks  = 5
	maxMarks  = 48
	markEvery = 4 << 10
	minPaths  = 4
	// Every burst is measured for watchFor after a sign that the uplink is full, and otherwise one in each glanceEvery.
	watchFor    = 10 * time.Second
	glanceEvery = time.Second
	// A queue has grown if it is longer by minGrowth at the end of a burst.
	minGrowth = 6 * time.Millisecond
	// It is an overrun if that is overrunGrowth, and a quarter of the time.
	overrunGrowth = 20 * time.Millisecond
	// A reading of less than shortestReading says more about its receivers than about the uplink.
	shortestReading = 30 * time.Millisecond
	// sustainedFor is how long a rate must be kept up to prove a capacity.
	sustainedFor = 70 * time.Millisecond
	// floodQueue is a queue that the paths' own windows would have shortened, if it were theirs.
	floodQueue = 100 * time.Millisecond
	// firstEvidence is the size of a burst whose queue is enough to start pacing.
	firstEvidence = 256 << 10
	// The capacity is the second highest of so many readings.
	readings = 5
	// The pace is the capacity times one of these.
	settledGain   = 1.08
	searchingGain = 1.6
	drainingGain  = 0.9
	// One reading lowers the capacity to one part in steepestFall at most.
	steepestFall = 6
	// A reading confirms a capacity if they differ by no more than this factor.
	agreement = 1.25
	// Until it has been confirmed wellConfirmed times, a search starts at usualRate.
	wellConfirmed = 3
	// It is doubted after leastPatience, and as long again for each confirmation, up to mostPatience.
	leastPatience = 2 * time.Second
	mostPatience  = 16 * time.Second
	// refutedAt times a capacity shows that it was wrong, or that the uplink has changed.
	refutedAt = 1.4
	// loadMemory is the time over which the load is averaged.
	loadMemory = 2 * time.Second
)
