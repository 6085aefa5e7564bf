package clocks

import (
	"slices"
	"time"
)

// After reports whether an item was surely not held until some host had a cut. An item that is neither that nor [Before] is disputed.
func (p Present) After(held Held, b Ballot) bool {
	return !held.Date.IsZero() && slices.ContainsFunc(b.Votes, func(v Vote) bool { return p.follows(held, v) })
}

// follows takes two measures of how long after a vote the item was held, and both must put it later. The first is by a comparison of
// clocks from before that moment, or by their faces. The second is by the comparisons of now, so drift and resets mislead it the other way.
// A reading alone is only an upper bound, which a slow answer can put far ahead.
func (p Present) follows(held Held, v Vote) bool {
	first := held.Date.Readings[0]
	reading, read := held.Date.by(v.Host)
	if !read {
		reading = first
	}
	lag := time.Unix(0, reading.At).Sub(v.At)
	voter, voterCompared := p.Offsets[v.Host]
	heldAt := held.Claimed
	if signer, compared := p.Offsets[first.Host]; compared && first.Host != v.Host && (held.Date.Witness || !heldAt.IsZero()) {
		if signed := time.Unix(0, first.At).Add(-signer.Most); heldAt.IsZero() || signed.Before(heldAt) {
			heldAt = signed
		}
	}
	var margin time.Duration
	for _, o := range p.Offsets {
		margin = max(margin, o.Path)
	}
	return voterCompared && lag > margin && heldAt.After(v.At.Add(margin-voter.Least))
}
