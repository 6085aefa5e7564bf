package tree

import "time"

const (
	// quickEnough is a wait that is not worth another connection.
	quickEnough = 40 * time.Millisecond
	// standByAbove is the wait for one large edit from which a host keeps carriers at hand, whatever its traffic.
	standByAbove = 100 * time.Millisecond
	// clumpSpan is the time whose writes a copy is taken to share an uplink with.
	clumpSpan = 100 * time.Millisecond
	// hopCost is added to a hop, for checking the write.
	hopCost = 8 * time.Millisecond
	// feedShare is how much of the host's time over its carriers' copies counts. They pass on the first pieces while it sends the rest.
	feedShare = 0.75
	// HostWeight is how many of a carrier's copies one of a busy host's counts for. Receipts, keys and catch-up all need its uplink too.
	HostWeight = 1.5
	// readinessGain is how much quicker a carrier must be for each degree that it is less ready than another.
	readinessGain = 0.1
	// leastGain is the share of the wait that a larger or deeper shape must save.
	leastGain = 0.04
	// tolerance is the share of the wait that a new shape must save, if readers have to move for it.
	tolerance = 0.2
	// Patience is how long a shape that saves less than pressingGain must stay better. Chance alone moves the loads, and other hosts are moving too.
	Patience     = 2 * time.Second
	pressingGain = 0.45
	// After freeMoves moves a tree rests for Patience, and after mostMoves for longestRest.
	freeMoves   = 3
	mostMoves   = freeMoves + 5
	longestRest = 32 * time.Second
	// A host can serve fewReaders more for that long.
	fewReaders = 2
	// An uplink is full once live writes take this share of it. A change in that share is news from newsShare.
	full      = 0.6
	newsShare = 0.1
	// It is overfull, and cannot wait to be relieved, from this share, and flooded from flood.
	overfull = 0.8
	flood    = 1.5
	// reserve is the share of its uplink that the host of a crowd keeps from other spaces.
	reserve = 0.25
	// hopedUse is the most of its uplink that a relay is presumed to use, until it has answered.
	hopedUse = 0.15
	// otherSpacesWeight is how much more the bytes of other spaces count, whose writes' sizes are not known.
	otherSpacesWeight = 2
	// noticeable is the factor by which a measurement must change before anyone acts on it.
	noticeable = 1.25
	// narrowBelow and broadAbove are in bytes a second.
	narrowBelow = 30e6 / 8
	broadAbove  = 45e6 / 8
	// swift is about the most that a host can be seen to send while carriers have most of its readers.
	swift = 200e6 / 8
	// mostCredit is how many times faster than most a carrier is believed to be.
	mostCredit = 3
	// overrating is the factor by which the estimates of equal uplinks differ.
	overrating = 1.5

	// ShrinkAfter is how long a tree must have been unneeded before the host takes its readers back.
	ShrinkAfter = 30 * time.Second
	// NarrowAfter is how long an uplink that was fast must have been slow before its host is called narrow.
	NarrowAfter = 2 * time.Minute
	// QuietAfter is how long after its last write a space is no longer expected to have another.
	QuietAfter = 5 * time.Minute
	// meterSpan is the time, and sizeSpan the number of writes, over which traffic is averaged.
	meterSpan = 16 * time.Second
	sizeSpan  = 16
	// shortestSpan is the least time over which a space's first writes are averaged.
	shortestSpan = 2 * time.Second
	// A burst is measured over burstSpan. Chance alone can make that burstNoise times the true rate.
	burstSpan  = 400 * time.Millisecond
	burstNoise = 2
	// steadySpan is the time over which a rise in the capacity is believed.
	steadySpan = 4 * time.Second
	// fastest bounds a capacity, at 100 Gbit/s.
	fastest = 100e9 / 8
	// urgentWrite is the largest write that someone is taken to be waiting for. Larger ones are files.
	urgentWrite = 64 << 10
	// A lull is strange once it has lasted strangeGaps usual gaps between writes: shortestLull at least, and longestLull at most.
	// It says nothing unless there were fewestBeats writes in about the last pulseSpan.
	strangeGaps  = 5
	shortestLull = 300 * time.Millisecond
	longestLull  = 1200 * time.Millisecond
	fewestBeats  = 2
	pulseSpan    = 2 * time.Second
)
