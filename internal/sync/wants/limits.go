package wants

import (
	"time"

	"harborline/internal/sync/freshness"
)

// MaxItems bounds the missing items that hints may add, and maxAsked the items whose blobs are asked for at a time.
const (
	MaxItems = 8192
	maxAsked = 4096
)

const (
	// LookEvery is how often rows that wait are looked over.
	LookEvery = 150 * time.Millisecond
	// askAgainAfter paces a request that has had no answer, or a refusal.
	askAgainAfter = time.Second
	// relayFirstFor is how long only a source that has a relay is asked for an item, though it may not have it yet.
	relayFirstFor = 4 * time.Second
	// OverdueAfter is how long a node may lack an item that a host has hinted at, and still be in step with it.
	// The hint may have waited for almost [freshness.LagAfter], and the item may then wait as long for a device.
	OverdueAfter = 1500 * time.Millisecond
	// hintLasts is how long a hint counts once it has been followed up. By then a peer that has the item queued has said that it lags.
	hintLasts = freshness.LagAfter + 2*time.Second
)

// Giving up on a source of blobs.
const (
	// It may send nothing for silentFor, or with a reader waiting for silentForReader, and send only other things for busyFor.
	silentFor       = 2 * time.Second
	silentForReader = 500 * time.Millisecond
	busyFor         = 10 * time.Second
	// trickleBytes is the most that comes in such a wait over a link with nothing queued on it.
	trickleBytes = 2 << 10
	// readRounds is how many times every source is tried for a reader.
	readRounds = 3
)

// A source's window is the bytes that it sends in windowTime and two round trips.
const (
	windowTime  = 400 * time.Millisecond
	firstWindow = 256 << 10
	minWindow   = 32 << 10
	maxWindow   = 64 << 20
	// These are for a source that sends no live writes.
	asideWindowTime  = 100 * time.Millisecond
	asideFirstWindow = 96 << 10
)

// A neighbour is asked for blobs among the first borrowAhead of the backlog, until it has made refusalsInARow.
const (
	borrowAhead    = 256
	refusalsInARow = 8
)
