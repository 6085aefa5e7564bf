package colleagues

import "time"

// Asking.
const (
	// maxNamed bounds the items that one peer has named, from the first that is still missing.
	maxNamed = 8192
	// A peer owes firstWindow items at most. That grows, up to maxWindow, while it is all in use and answers take under a round trip and queueTime.
	firstWindow = 8
	maxWindow   = 256
	queueTime   = 100 * time.Millisecond
	// slowAfter is how long the first item that a peer owes may take before its link is tested, and lateAfter before another peer is asked.
	slowAfter = 300 * time.Millisecond
	lateAfter = 2 * time.Second
	// lostAfter is how much longer an item is awaited once there is nobody left to ask.
	lostAfter = 8 * time.Second
)

// Offering.
const (
	// An item is offered to as many peers as the uplink could send it to in roundTime. The others hear of it once that is over.
	roundTime = 80 * time.Millisecond
	// longestWait is how long the uplink is taken to be full before its queues are looked at again. A full one puts a round off for lateAfter at most.
	longestWait = 500 * time.Millisecond
	// busiest is the share of the uplink that offers count on. The rest keeps its queue short, and is for large writes and other spaces.
	busiest = 0.75
	// usualUplink, in bytes a second, stands in for one that has not been measured.
	usualUplink = 10e6 / 8
	// newFor is how long after its last offer an item counts as a new write.
	newFor = 2 * time.Second
)
