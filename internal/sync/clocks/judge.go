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
	// Borrowed is set if no reading in the date is of that peer's own clock.
	Borrowed bool
	// Others are the dates at which other trusted hosts had the item.
	Others []Date
}

// Vote says when a host first had a cut, by that host's clock.
type Vote struct {
	Host Host
	At   time.Time
	Run  Run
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

// Ballot is the hosts' votes for one cut.
type Ballot struct {
	// Hosts are those of the cut's time, with any that have been dismissed since, and Votes are theirs.
	Hosts []Host
	Votes []Vote
	// Unseen are those among them that the cut had not seen appointed. It may have been confirmed with or without them.
	Unseen []Host
	// Unsure are those whose vote may not be their first. An earlier one would show in another's, so they count only if all can be ordered.
	Unsure []Host
	// Senior is set if the hosts have changed since. Half of them can confirm a change, and so the cut, if that one is among them.
	Senior Host
	// Elected is set if each of those changes was signed by most of the hosts before it.
	Elected bool
}

// blockedBy reports whether the cut cannot have been confirmed without one of some hosts.
func (b Ballot) blockedBy(some []Host) bool {
	in := len(slices.DeleteFunc(slices.Clone(some), func(host Host) bool { return slices.Contains(b.Unseen, host) }))
	size := len(b.Hosts) - len(some) + in
	if in > 0 && 2*in == size {
		return b.Senior == 0 || slices.Contains(some, b.Senior)
	}
	return 2*in > size
}

// WaitedFor reports whether the cut cannot have been confirmed without a witness among some dates. That takes no clock.
func (b Ballot) WaitedFor(dates []Date) bool {
	var witnesses []Host
	for _, d := range dates {
		// If the hosts have changed, that must not have been possible without it either.
		if d.Witness && !d.IsZero() && (b.Senior == 0 || b.Elected && d.Unpledged) {
			if host := d.Readings[0].Host; slices.Contains(b.Hosts, host) && !slices.Contains(witnesses, host) {
				witnesses = append(witnesses, host)
			}
		}
	}
	b.Senior = 0
	return b.blockedBy(witnesses)
}

// Present is where a judge stands.
type Present struct {
	// Now is by its own clock.
	Now time.Time
	// Offsets has its own clock, and those that it has compared since it got the evidence and the votes.
	Offsets map[Host]Offset
	// Parted has its last comparisons with the hosts that have gone.
	Parted map[Host]*Comparison
}

// Judge orders an item and a cut. The item is first if so many hosts voted later that the rest could not confirm the cut.
// Where that rests on clocks, one earlier vote outweighs the others. Enough witnesses outweigh any vote.
func (p Present) Judge(held Held, b Ballot) Verdict {
	if held.Date.IsZero() {
		return NotBefore
	}
	var later []Host
	if signer := held.Date.Readings[0].Host; held.Date.Witness && slices.Contains(b.Hosts, signer) {
		later = []Host{signer}
	}
	if b.WaitedFor(append(slices.Clip(held.Others), held.Date)) {
		return Before
	}
	verdict, witness, allOrdered := Before, slices.Clone(later), true
	for _, v := range b.Votes {
		if slices.Contains(later, v.Host) {
			continue
		}
		order := p.order(held, v)
		if order == unknown && p.borneOut(held, v) || p.beforeParted(held, v) {
			order = itemFirst
		}
		switch order {
		case itemFirst:
			later = append(later, v.Host)
		case voteFirst:
			return NotBefore
		case voteSeemsFirst:
			verdict = Open
		case unknown:
			allOrdered = false
		}
	}
	if !allOrdered {
		later = slices.DeleteFunc(later, func(host Host) bool { return slices.Contains(b.Unsure, host) && !slices.Contains(witness, host) })
	}
	byClock := slices.DeleteFunc(slices.Clone(b.Votes), func(v Vote) bool { return !slices.Contains(later, v.Host) || slices.Contains(witness, v.Host) })
	if !b.blockedBy(later) || len(byClock) == 1 && !p.saw(held, byClock[0]) && !b.blockedBy(witness) {
		return Open
	}
	return verdict
}

// borneOut reports whether the date's other readings can stand in for a claim that is missing, and put the item before a vote
// by a clock that it has no reading of. They are from comparisons in the run that made the date, so no reset of its first clock has touched them.
func (p Present) borneOut(held Held, v Vote) bool {
	if _, read := held.Date.by(v.Host); read || !held.Claimed.IsZero() || held.Date.Doubt == 0 {
		return false
	}
	for _, r := range held.Date.Readings[1:] {
		offset, compared := p.Offsets[r.Host]
		if latest := time.Unix(0, r.At).Add(held.Date.Doubt - offset.Least); compared && latest.After(held.Claimed) {
			held.Claimed = latest
		}
	}
	return p.order(held, v) == itemFirst
}

// beforeParted reports whether an item was held before the vote of a host that has gone, at any drift.
// The judge must have compared the voter's clock in the run that voted, and the date's first in the run that made it.
func (p Present) beforeParted(held Held, v Vote) bool {
	first, voter := held.Date.Readings[0], p.Parted[v.Host]
	signer, compared := p.Offsets[first.Host]
	if voter == nil || voter.Run != v.Run || !compared || signer.Run != first.Run {
		return false
	}
	latest := time.Unix(0, first.At).Add(held.Date.Doubt + signer.Path - signer.Least)
	latest = latest.Add(p.Now.Sub(latest).Abs() / worstDrift)
	return voter.Latest(latest).Add(voter.Doubt(latest)).Before(v.At)
}

// saw reports whether a voter's clock was compared in the run in which it voted. Otherwise it may have been
// set ahead for that run alone, and only a second vote can bear it out.
func (p Present) saw(held Held, v Vote) bool {
	reading, read := held.Date.by(v.Host)
	offset, compared := p.Offsets[v.Host]
	return read && reading.Run == v.Run || compared && offset.Run == v.Run || p.beforeParted(held, v)
}

// disagreement returns how far apart the compared clocks are. One that cannot be compared may be as far off.
func (p Present) disagreement() time.Duration {
	var ahead, behind time.Duration
	for _, o := range p.Offsets {
		ahead, behind = max(ahead, o.Least), min(behind, o.Most)
	}
	return ahead - behind
}

// gain returns the most that one clock can have gained on another since some moment. That they agree now does not bound it,
// since they may have drifted together. So it is the worst drift until the judge had compared both, and what it has seen from then on.
func (p Present) gain(of, on Offset, since time.Time) time.Duration {
	unseen := max(0, of.Since.Sub(since), on.Since.Sub(since))
	return min(p.Now.Sub(since).Abs()/worstDrift, unseen/worstDrift+of.Gained+on.Lost)
}

// loss returns the most that a host's clock can have lost since some moment, by whichever other clock says the most.
// It goes by those that had been compared by then, if any had.
func (p Present) loss(host Host, since time.Time) time.Duration {
	var seen, later []time.Duration
	for other, o := range p.Offsets {
		switch gain := p.gain(o, p.Offsets[host], since); {
		case other == host:
		case o.Since.After(since):
			later = append(later, gain)
		default:
			seen = append(seen, gain)
		}
	}
	switch {
	case len(seen) > 0:
		return slices.Max(seen)
	case len(later) > 0:
		return slices.Max(later)
	}
	return p.Now.Sub(since).Abs() / worstDrift
}

// usualSlack is the most that a reading gets from the comparisons of a peer that is in touch with its hosts.
const usualSlack = time.Second

// order is that of an item and one vote.
type order uint8

const (
	// unknown means that they cannot be compared, or that a clock has been reset.
	unknown order = iota
	itemFirst
	voteFirst
	// voteSeemsFirst rests on one comparison, with no second to check it.
	voteSeemsFirst
)

// order compares in two ways, which no single reset of a clock can both get wrong: by the date's own reading of the
// voter's clock, from a comparison before the moment, and by the offsets of now. The claim is a third clock.
func (p Present) order(held Held, v Vote) order {
	voter, voterCompared := p.Offsets[v.Host]
	signer, signerCompared := p.Offsets[held.Date.Readings[0].Host]
	signed, voted := time.Unix(0, held.Date.Readings[0].At), v.At.Add(-voter.Most-voter.Path/2)
	// An offset of now says less about a moment the longer ago that is.
	drift := p.Now.Sub(voted).Abs() / worstDrift
	claimed := voterCompared && !held.Claimed.IsZero()
	claimedFirst := claimed && held.Claimed.Before(voted)

	// lead is how long before the vote the item was held, by the offsets. Where the voter is the signer, they show nothing.
	lead, measured := voted.Sub(signed.Add(signer.Path/2-signer.Least)), voterCompared && signerCompared
	own, read := held.Date.by(v.Host)
	reading := time.Unix(0, own.At)
	agree := signed.Before(v.At)
	if held.Date.Readings[0].Host == v.Host {
		lead, measured = voted.Sub(held.Claimed), claimed
	}
	// The hosts' offsets show nothing of a device's own drift. Only the claim does, and the voter's clock may have lost since that was taken.
	driftShown := !held.Borrowed || claimed && voted.Sub(held.Claimed) > min(voter.Lost, drift)
	// A signer's clock that is far from the claim does not bear it out. The claim must then lead by more than drift explains.
	claimLead, signerLead := voted.Sub(held.Claimed), v.At.Sub(signed)
	if measured {
		signerLead = lead
	}
	claimStands := claimLead > drift || (signerLead-claimLead).Abs() <= drift
	switch {
	case !driftShown && read && reading.Before(v.At) && v.At.Sub(reading) <= held.Date.Doubt,
		!driftShown && !read && claimedFirst && signerLead <= held.Date.Doubt+drift:
	case read && reading.Before(v.At):
		// The reading alone may be off by drift that had not yet shown. The claim outweighs the offsets only if they show a reset.
		if measured && lead > 0 || claimedFirst && (!measured || v.At.Sub(reading)-lead > drift+held.Date.Doubt) {
			return itemFirst
		}
		// A host that has gone cannot be compared again. But its clock was not reset within one run, and drift has a bound.
		if !voterCompared && own.Run == v.Run && held.Date.Doubt > 0 && v.At.Sub(reading) > held.Date.Doubt {
			return itemFirst
		}
	// The author's copy allows for drift that no later comparison would show. That is needless if the saver's own clock has been compared since.
	// Where the date reads several others, a large slack may be that of another, so the lead must exceed what the two can have drifted.
	case read && !held.Borrowed && held.Date.Readings[0].Host != v.Host && measured && lead > 0 && claimedFirst &&
		(len(held.Date.Readings) == 2 || held.Date.Slack <= usualSlack || lead > p.gain(signer, voter, voted)) &&
		reading.Add(max(signer.Path, voter.Path)-held.Date.Slack).Before(v.At):
		return itemFirst
	case read && !measured:
		return voteSeemsFirst
	case read:
		// If the signer has started since and the voter had not, offsets that say otherwise show only a reset of the signer's clock.
		if own.Run == v.Run && signer.Run != held.Date.Readings[0].Run || lead <= 0 || lead-v.At.Sub(reading) <= drift {
			return voteFirst
		}
	// The signer had not compared its clock with the voter's. The lead must exceed what the two can have drifted since.
	case claimedFirst && claimStands && (agree && (measured && lead > p.gain(signer, voter, voted) || !measured && (claimLead > drift || signerLead > p.disagreement()+p.loss(v.Host, voted))) || measured && lead > drift):
		return itemFirst
	// A clock that cannot be compared bears out the claim if it agrees with the judge's, however wrong the voter's is.
	case claimed && !measured && claimLead > drift && voted.Sub(signed) > drift && signed.Sub(held.Claimed).Abs() <= drift:
		return itemFirst
	case claimed && !claimedFirst && measured && lead <= 0:
		if lead+voter.width()+signer.width() > 0 { // An answer was held up, and the next may say more.
			return voteSeemsFirst
		}
		return voteFirst
	case !agree && (!measured || lead <= 0), claimed && !claimedFirst && !measured:
		return voteSeemsFirst
	// The signer's clock and the claim both put the vote first. The offsets overrule them only by more than drift explains.
	case !agree && claimed && !claimedFirst && lead <= drift:
		return voteSeemsFirst
	}
	return unknown
}
