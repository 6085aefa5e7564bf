package wire

import "time"

// ackPatience is the least by which an acknowledgement must be late before a packet is sent again. Linux delays one for 40 ms.
const ackPatience = 50 * time.Millisecond

// Keeping BBR ready for bursts.
const (
	// It is restarted at most once in restartEvery, by a write that follows shortestPause or more.
	restartEvery  = 250 * time.Millisecond
	shortestPause = 20 * time.Millisecond
	// After restartAnyway any write will do. At ten seconds BBR would hold back to see an empty queue, and the sender keeps that short anyway.
	restartAnyway = 8 * time.Second
	// nearTrip is the round trip below which a window opens in no time that matters.
	nearTrip = 2 * time.Millisecond
	// A path is lossy if it has lost more than strayLosses and one in lossyOneIn of its packets. BBR suspects a provider's limit at one in five.
	strayLosses = 2
	lossyOneIn  = 20
)

// Paths that drop large packets.
const (
	// smallSegment makes packets of 1,280 bytes at most, which every path that carries IPv6 must take.
	smallSegment = 1220
	// A connection is new until it has carried newConnection bytes one way.
	newConnection = 64 << 10
	// stuckFor is time for a lost packet to be sent again several times.
	stuckFor = 2 * time.Second
	// blackHoleLasts is how long to dial with those, before large ones are tried again.
	blackHoleLasts = time.Hour
)
