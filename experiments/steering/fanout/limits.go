package fanout

import "time"

const (
	// MaxCarriers bounds the peers to which one host hands readers of one space.
	MaxCarriers = 16
	// quickEnough is a wait that is not worth another connection.
	quickEnough = 40 * time.Millisecond
	// standByAbove is the wait for which a quiet space keeps carriers ready. It would make a delivery late by itself.
	standByAbove = 100 * time.Millisecond
	// readinessGain is how much quicker a carrier must be for each degree that it is less ready than another.
	readinessGain = 0.1
	// hopCost is added to a hop, for checking the write and for the chance of a queue.
	hopCost = 8 * time.Millisecond
	// leastGain is the share of the wait that one more carrier must save.
	leastGain = 0.04
	// A reader is moved if another carrier would be quicker by tolerance.
	// One step moves up to one part in stepParts of the readers, starts on up to newPerStep carriers, and gives none more than gainPerStep.
	tolerance   = 0.3
	stepParts   = 8
	newPerStep  = 2
	gainPerStep = 2
	// HostWeight is how many of a carrier's copies one of a busy host's counts for.
	HostWeight = 1.5
	// tight is the spare share of an uplink below which it counts as filling up.
	tight = 0.25
	// narrowBelow and broadAbove are in bytes a second.
	narrowBelow = 30e6 / 8
	broadAbove  = 45e6 / 8
	// mostCredit is how many times faster than the host a carrier is believed to be at most.
	mostCredit = 3
	// overrating is the factor by which the estimates of equal uplinks differ.
	overrating = 1.5
	// forever bounds a wait, so that sums of them cannot overflow.
	forever = time.Hour

	// ShrinkAfter is how long a carrier must have been unneeded before its readers are taken back.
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
	// steadySpan is the time over which a rise in the capacity is believed.
	steadySpan = 4 * time.Second
	// fastest bounds a capacity, at 100 Gbit/s.
	fastest = 100e9 / 8
	// urgentWrite is the largest write that someone is taken to be waiting for. Larger ones are files.
	urgentWrite = 64 << 10
)
