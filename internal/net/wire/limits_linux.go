package wire

import "time"

// ackPatience is the least by which an acknowledgement must be late before a packet is sent again. Linux delays one for 40 ms.
const ackPatience = 50 * time.Millisecond

// Keeping BBR ready for bursts.
const (
	// It is restarted at most once in restartEvery, by a write that follows shortestPause or more.
	restartEvery  = 250 * time.Millisecond
	shortestPause = 20 * time.Millisecond
	// nearTrip is the round trip below which a window opens in no time that matters.
	nearTrip = 2 * time.Millisecond

	// openedWindow holds a small write, in segments of 1,448 bytes.
	openedWindow = 56
	// It is opened by messages of up to shortMessage bytes that follow restPause, which leave
	// spareSegments for whatever comes next. A connection spends no more than maxSlivers on it.
	shortMessage  = 512
	restPause     = 500 * time.Millisecond
	spareSegments = 3
	maxSlivers    = 128
)
