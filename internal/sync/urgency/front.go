package urgency

import (
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// Lane is one of a channel's queues. Each keeps its order, and an earlier one passes a later one. Records go before any.
type Lane uint8

// The lanes.
const (
	// Control has what the gate never makes wait: receipts and wants.
	Control Lane = iota
	// Live has new writes. The large ones move to Large, so that small ones can pass them.
	Live
	Large
	// Stored has comparisons, hints and items that were asked for.
	Stored
	// Bulk has catch-up and imports.
	Bulk
	Lanes
)

// Route is who sends to whom.
type Route struct {
	FromHost, ToHost, ToRelay bool
	// Upstream is set if the sender is a host, and the receiver has readers of its own.
	Upstream bool
}

// Front is the item that a channel would send next.
type Front struct {
	Lane  Lane
	Flags protocol.ItemFlags
	// Listing is set if it is no larger than an item without its blobs, and Blobs if the receiver has all but those.
	Listing, Blobs bool
	// History is set if a preview has gone ahead of it.
	History bool
	// FansOut is set for one of many envelopes that are being made at once.
	FansOut bool
	// HoldsUp is set if a comparison's findings wait for its lane.
	HoldsUp bool
}

// Records returns the class of a long run of records. A device that is not yet a witness holds nothing that a cut could bear on.
func (r Route) Records(witness bool) uplink.Class {
	if !r.ToHost && !r.ToRelay && !witness {
		return uplink.CatchUp
	}
	return r.Raise(uplink.Large)
}

// Item returns the class of a front that neither is nor holds up a small new write.
func (r Route) Item(f Front) uplink.Class {
	switch {
	case f.Lane == Bulk && r.ToRelay: // Many readers lack it, but none waits for it.
		return uplink.Stock
	case f.Lane == Bulk && !r.awaits(f):
		return uplink.CatchUp
	case f.Lane == Stored && f.Blobs: // A new write or a reader waits for them.
		return r.Raise(uplink.Late)
	case f.Lane == Stored && f.Listing && r.FromHost: // A new write that has arrived may be waiting for it.
		return uplink.Small
	case f.Lane == Live && f.FansOut: // First of all that is paced, so that they fill no queue on the way.
		return uplink.Fellow
	}
	return r.Raise(uplink.Large)
}

// awaits reports whether new writes may be waiting for some of a backlog. A device needs only to know
// of their parents. Another host needs those whole, and all its readers wait with it.
func (r Route) awaits(f Front) bool {
	switch {
	case f.Flags&protocol.Recent != 0 && !f.Blobs:
		return true
	case f.Blobs:
		return f.HoldsUp
	}
	return r.FromHost && !f.History && (f.Listing || r.Upstream && f.Flags&protocol.Repair != 0)
}

// Raise returns the class on this route of what would be in another for a reader.
func (r Route) Raise(class uplink.Class) uplink.Class {
	switch {
	case !r.Upstream || class != uplink.Late && class != uplink.Large:
		return class
	case r.ToHost:
		return uplink.Fellow
	}
	return uplink.Upstream
}
