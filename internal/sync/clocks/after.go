package clocks

import (
	"slices"
	"time"
)

// After reports whether an item was surely not held until some host had a cut. An item that is neither that nor [Before] is disputed.
func (p Present) After(held Held, b Ballot) bool {
	return !held.Date.IsZero() && slices.ContainsFunc(b.Votes, func(v Vote) bool { return p.follows(held, v) })
}

// Split reports whether some hosts had a cut before an item was held, and too few to confirm it. The others may be witnesses that the item came first.
func (p Present) Split(held Held, b Ballot) bool {
	if held.Date.IsZero() {
		return false
	}
	rest := slices.DeleteFunc(slices.Clone(b.Hosts), func(host Host) bool {
		return slices.ContainsFunc(b.Votes, func(v Vote) bool { return v.Host == host && (p.follows(held, v) || p.order(held, v) == voteFirst) })
	})
	return len(rest) < len(b.Hosts) && b.blockedBy(rest)
}

// AfterForGood is After by the date and the votes alone, so that no later restart or comparison can change it.
func AfterForGood(date Date, b Ballot) bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool { return beyondAllDrift(date, v) })
}

// beyondAllDrift reports whether a date is later than a vote by a clock that was not reset in between, and by more than any drift or delay explains.
func beyondAllDrift(date Date, v Vote) bool {
	reading, read := date.by(v.Host)
	return read && reading.Run == v.Run && min(date.Doubt, date.Slack) > 0 && time.Unix(0, reading.At).Sub(v.At) > 2*(date.Doubt+date.Slack)
}

// follows takes two measures of how long after a vote the item was held, and both must put it later. The first is by a comparison of
// clocks from before that moment, or by their faces. The second is by the comparisons of now, so no single reset misleads both.
//
// One of them must also go by the run that voted, and be beyond any drift. No drift matters if both set the signer's clock against the voter's:
// a voter's that runs slower misleads only the first, and one that runs faster only the second.
func (p Present) follows(held Held, v Vote) bool {
	first := held.Date.Readings[0]
	reading, read := held.Date.by(v.Host)
	if !read {
		reading = first
	}
	if beyondAllDrift(held.Date, v) {
		return true
	}
	voter, voterCompared := p.Offsets[v.Host]
	heldAt, sameClocks := held.Claimed, false
	if signer, compared := p.Offsets[first.Host]; compared && first.Host != v.Host && (held.Date.Witness && signer.Run == first.Run || !heldAt.IsZero()) {
		if signed := time.Unix(0, first.At).Add(-signer.Most); heldAt.IsZero() || signed.Before(heldAt) {
			heldAt = signed
		}
		sameClocks = held.Date.Witness && voter.Run == v.Run
	}
	var margin time.Duration
	for _, o := range p.Offsets {
		margin = max(margin, o.Path)
	}
	voted := v.At.Add(-voter.Least)
	byReading, byOffsets := time.Unix(0, reading.At).Sub(v.At)-held.Date.Slack-margin, heldAt.Sub(voted.Add(margin))
	readingSure := read && reading.Run == v.Run && (sameClocks || byReading > held.Date.Doubt)
	drift := p.Now.Sub(voted) / worstDrift
	if signer, compared := p.Offsets[first.Host]; compared && !read && signer.Run == first.Run {
		drift = p.gain(voter, signer, voted)
	}
	offsetsSure := voter.Run == v.Run && byOffsets > drift
	return voterCompared && byReading > 0 && byOffsets > 0 && (readingSure || offsetsSure)
}
