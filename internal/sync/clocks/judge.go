package clocks

import (
	"slices"
	"time"
)

// Held is the evidence that a peer had an item at some moment.
type Held struct {
	// Date is by a peer that is trusted.
	Date Date
	// Claimed, unless it is zero, is that moment by the judge's clock, on the word of whoever brought the date.
	// That may be the author, so it proves nothing alone. It is a second clock, for a date that has no other.
	Claimed time.Time
}

// Vote says when a host first had a cut, by that host's clock.
type Vote struct {
	Host Host
	At   time.Time
}

// Verdict is the order of an item and a cut.
type Verdict uint8

// The verdicts, from the worst for the item to the best.
const (
	// NotBefore means that a host had the cut first, or too near to tell.
	NotBefore Verdict = iota
	// Open means that another vote, comparison or claim may yet decide.
	Open
	// Before means that the item was held before the cut was confirmed.
	Before
)

// Judge orders an item and a cut. The item is first if no vote is earlier, and so many hosts voted later
// that the rest are no majority. Offsets has the judge's own clock, and those that it has compared since
// it got the evidence and the votes.
//
// Where the two ways of ordering one vote differ, a clock has been reset. Unless the claim settles it, that vote shows nothing.
func Judge(held Held, votes []Vote, hosts []Host, offsets map[Host]Offset) Verdict {
	if len(held.Date) == 0 {
		return NotBefore
	}
	voters, later, disputed := len(hosts), 0, false
	for _, v := range votes {
		if !slices.Contains(hosts, v.Host) { // It has been dismissed since.
			voters++
		}
		switch ways := held.precedes(v, offsets); {
		case len(ways) == 0:
		case !slices.Contains(ways, false):
			later++
		case slices.Contains(ways, true):
		case len(ways) > 1:
			return NotBefore
		default:
			disputed = true
		}
	}
	if disputed || later == 0 || 2*later < voters {
		return Open
	}
	return Before
}

// precedes reports whether the item was held before a vote, in each way that there is to tell.
func (h Held) precedes(v Vote, offsets map[Host]Offset) (ways []bool) {
	voter, voterCompared := offsets[v.Host]
	signer, signerCompared := offsets[h.Date[0].Host]
	signed, voted := time.Unix(0, h.Date[0].At), v.At.Add(-voter.Most)
	reading, read := h.Date.by(v.Host)
	switch {
	case read: // By the comparison from before the moment.
		ways = append(ways, reading.Before(v.At))
	case voterCompared && !h.Claimed.IsZero():
		ways = append(ways, h.Claimed.Before(voted))
	default:
		return nil
	}
	switch {
	case h.Date[0].Host == v.Host: // Both are by one clock, which may have been set back in between.
		if !ways[0] && voterCompared && !h.Claimed.IsZero() {
			ways = append(ways, h.Claimed.Before(voted))
		}
	case voterCompared && signerCompared: // By the comparisons from after it.
		after := signed.Add(-signer.Least).Before(voted)
		if read && after != ways[0] && !h.Claimed.IsZero() && h.Claimed.Before(voted) {
			return []bool{true, true} // Two of three.
		}
		ways = append(ways, after)
	case !read: // The two clocks were never compared, so they must agree by themselves.
		ways = append(ways, signed.Before(v.At))
	}
	return ways
}
