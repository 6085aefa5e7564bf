package carry

import "time"

const (
	// CachedFor is how long a cache holds an item.
	CachedFor = 10 * time.Minute
	// maxCachedBytes is an eighth of the memory that a community peer needs.
	maxCachedBytes = 256 << 20
	// itemOverhead is about what an item takes in memory beyond its bytes.
	itemOverhead = 512

	// leastPiece is the fewest bytes that are worth a message of their own: four packets.
	leastPiece = 6 << 10
	// A connection may have maxAssemblies versions unfinished, of maxAssembledBytes in all. Past that, the oldest is lost.
	maxAssemblies     = 64
	maxAssembledBytes = 8 << 20
)

// A relay's orders.
const (
	// maxOrders bounds those of one space, and one is dropped once no host has named it for forgetAfter. Its readers repeat it every second.
	maxOrders   = 65536
	forgetAfter = 30 * time.Second
	// A host may owe firstWindow items, and more while each comes within promptWithin and a round trip. That is half of what a reader allows.
	firstWindow  = 2
	promptWithin = 200 * time.Millisecond
	// A request is overdue after overdueAfter and two round trips. It is moved once it has taken farLonger times what another host last did.
	overdueAfter = time.Second
	farLonger    = 3
	lookEvery    = overdueAfter / 4
	// The slow host is then left alone for farLonger times as long. One that sends under trickleBytes in such a wait is silent.
	trickleBytes = 2 << 10
	// repeatAfter is when a request that could not be moved is made again.
	repeatAfter = 10 * time.Second
	// linger is how long a relay stays in touch with hosts that it no longer needs.
	linger = 10 * time.Second
)
