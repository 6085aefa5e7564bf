package votes

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Verdict is what the votes say about a late record: one whose signer's right was ended by a cut that had not seen it.
type Verdict uint8

// The verdicts.
const (
	// Open means that the record may have been confirmed. So it is in force.
	Open Verdict = iota
	// Upheld means that most hosts had it before its signer's removal.
	Upheld
	// Void means that most hosts had the removal first.
	Void
	// Unjudged is for a removal that may have been confirmed by peers whose votes are not to be had. It stays in force, and an admin reviews it.
	Unjudged
)

// Decided reports whether the votes have shown which came first.
func (v Verdict) Decided() bool { return v == Upheld || v == Void }

// Electorate is whose votes count.
type Electorate struct {
	// Hosts are those that are known to be confirmed.
	Hosts []identity.DeviceID
	// Owners are the owners' devices, in a space that has no hosts. They are not expected to be online,
	// so one of them is enough, and one that upholds a record outweighs the others. They make no removal void.
	Owners []identity.DeviceID
	// Earlier are the sets of hosts before those. What most of them once opposed stays void.
	Earlier []Term
	// Unconfirmed are the records that would change the hosts again.
	Unconfirmed []authority.RecordID
}

// awaits reports whether a record would change the hosts: by itself, or as the grant on which a new host's enrolment rests.
func (e Electorate) awaits(g *authority.Graph, id authority.RecordID) bool {
	return slices.ContainsFunc(e.Unconfirmed, func(change authority.RecordID) bool {
		r := g.Record(change)
		return change == id || r.Kind() == authority.KindDevice && r.Target() == id
	})
}

// Term is a set of hosts, and the record that changed it.
type Term struct {
	Hosts   []identity.DeviceID
	EndedBy authority.RecordID
	// Maker is the device that made that record.
	Maker identity.DeviceID
	// resumedBy is the record that began the term, if an earlier one had the same hosts. Only that tells their votes apart.
	resumedBy authority.RecordID
}

func (t Term) sameHosts(other Term) bool {
	return len(t.Hosts) == len(other.Hosts) && !slices.ContainsFunc(t.Hosts, func(host identity.DeviceID) bool { return !slices.Contains(other.Hosts, host) })
}

// endedBefore reports whether a record's signer had seen the term end.
func (t Term) endedBefore(g *authority.Graph, id authority.RecordID) bool {
	return t.EndedBy != id && g.Covers([]authority.RecordID{id}, t.EndedBy)
}

// opposed reports whether a voter, in a vote that was cast in one of some terms, had ender and not the record that it makes late.
// A voter that knew nothing of adoption made no promise by it, and may have gone on to confirm the record.
func (b *Book) opposed(voter identity.DeviceID, terms []Term, g *authority.Graph, r *authority.Record, ender authority.RecordID) bool {
	id, byAdoption := r.ID(), g.LateOnlyByAdoption(r, ender)
	if v := b.Latest(voter); v == nil || v.supports(g, id) && !v.Covers(g, ender) { // It has lost its store since.
		return false
	}
	for _, v := range b.since(voter, g, ender) {
		if lists(v.Void, id) || (v.Adopts || !byAdoption) && v.opposes(g, id, ender) && v.countsIn(terms, g, ender) {
			return true
		} else if v.supports(g, id) {
			break
		}
	}
	return lists(b.Latest(voter).Void, id)
}

// countsIn reports whether a vote on ender was cast in one of some terms. A host that has left gets no more records. So if it
// left by a change that had not seen ender, the hosts after it may have confirmed what it lacks, and its vote shows nothing.
func (v *Vote) countsIn(terms []Term, g *authority.Graph, ender authority.RecordID) bool {
	crosses := func(head authority.RecordID) bool { return !g.Covers([]authority.RecordID{head}, ender) }
	return slices.ContainsFunc(terms, func(t Term) bool {
		return DigestOf(t.Hosts) == v.Among && (t.resumedBy == authority.RecordID{} || v.Covers(g, t.resumedBy)) &&
			(len(t.Hosts) == 0 || slices.Contains(t.Hosts, v.Voter) || !slices.ContainsFunc(v.Heads, crosses))
	})
}

// beyondJudging reports whether a removal may have been confirmed where no vote can show it, before ender was:
//
//  1. the space has no hosts;
//  2. the removal had not seen the first hosts, and a device of that time may have had it before it heard of them; or
//  3. a recovery key gave up hosts that the removal had not seen go, and most of those have not opposed it.
//
// Its signer can cite an old past, and so choose rule 2. That ends when all those devices have heard, which ender's maker is told to wait for.
func (b *Book) beyondJudging(e Electorate, g *authority.Graph, r *authority.Record, ender authority.RecordID) bool {
	if !g.OnlyRemoves(r) {
		return false
	} else if len(e.Hosts) == 0 && len(e.Unconfirmed) == 0 {
		return true
	}
	terms := append(slices.Clip(e.Earlier), Term{Hosts: e.Hosts})
	for i, t := range e.Earlier {
		switch end := g.Record(t.EndedBy); {
		case end == nil || g.Covers(r.Seen(), t.EndedBy):
		case len(t.Hosts) == 0 && b.mayPredate(terms[i:], g, r.ID(), ender):
			return true
		case end.Warrant() == authority.Recovered:
			if !most(t.Hosts, func(host identity.DeviceID) bool { return b.opposed(host, terms[i:], g, r, ender) }) {
				return !b.opposedByMost(Electorate{Hosts: t.Hosts, Earlier: e.Earlier[:i]}, g, r, ender)
			}
		}
	}
	return false
}

// mayPredate applies rule 2 to a term without hosts, which is followed by the rest. Each device of that time votes when it hears of the hosts.
// Only hosts get those votes, and they outlast the voters, so it is enough that most of them have taken the record.
// Hosts whose term ended before ender was made do not count: the first of several that are appointed together would decide alone.
func (b *Book) mayPredate(terms []Term, g *authority.Graph, id, ender authority.RecordID) bool {
	first := terms[0]
	mayHaveHad := func(device identity.DeviceID) bool {
		v := b.Latest(device)
		lacked := v != nil && v.legible(g) && v.Covers(g, first.EndedBy) && !v.supports(g, id)
		return !lacked && device != first.Maker && g.MayBeUnaware(device, first.EndedBy)
	}
	took := func(t Term) bool { return !t.endedBefore(g, ender) && most(t.Hosts, b.supporterOf(g, id)) }
	return slices.ContainsFunc(g.Members(), mayHaveHad) || slices.ContainsFunc(terms, took)
}

func (b *Book) supporterOf(g *authority.Graph, id authority.RecordID) func(identity.DeviceID) bool {
	return func(voter identity.DeviceID) bool { v := b.Latest(voter); return v != nil && v.supports(g, id) }
}

// opposedByMost reports whether most hosts of some term opposed a record. A vote from after that term counts only if the
// change that ended it had seen the ender. Otherwise the next hosts may have confirmed the record without them, and
// an ender that claims an old past could choose its own judges. Only the present hosts judge by a withdrawal:
// former ones could sign both that and their votes, and so undo the appointment of their successors.
func (b *Book) opposedByMost(e Electorate, g *authority.Graph, r *authority.Record, ender authority.RecordID) bool {
	var among []Term
	withdrawal := slices.Contains(g.Withdrawals(r), ender)
	for i, t := range slices.Backward(append(slices.Clip(e.Earlier), Term{Hosts: e.Hosts})) {
		if t.endedBefore(g, ender) {
			break
		}
		if !g.Covers([]authority.RecordID{t.EndedBy}, ender) {
			among = nil
		}
		if slices.ContainsFunc(e.Earlier[:i], t.sameHosts) {
			t.resumedBy = e.Earlier[i-1].EndedBy
		}
		among = append(among, t)
		if opposed := most(t.Hosts, func(host identity.DeviceID) bool { return b.opposed(host, among, g, r, ender) }); opposed || withdrawal {
			return opposed
		}
	}
	return false
}

// awaitsSignature reports whether a record appoints a host, and ender only relays the notice that retires its signer. Whoever signs that retire decides whether the host stays.
func awaitsSignature(g *authority.Graph, r *authority.Record, ender authority.RecordID) bool {
	end := g.Record(ender)
	return r.Appoints() && end.Kind() == authority.KindRetire && !g.Reviewed(end.Chain())
}

func most(voters []identity.DeviceID, test func(identity.DeviceID) bool) bool {
	count := 0
	for _, voter := range voters {
		if test(voter) {
			count++
		}
	}
	return 2*count > len(voters)
}

// Judge returns the verdict on a record, which need not be in the graph.
//
// A host that has voted for a removal never votes for what its target signed and it had not yet
// seen. So a majority that opposes a record overlaps every majority that could confirm it.
// A host stops withholding when the hosts change, so a vote opposes nothing among later hosts than its own.
func (b *Book) Judge(g *authority.Graph, r *authority.Record, e Electorate) Verdict {
	id, all := r.ID(), g.Enders(r)
	enders := slices.DeleteFunc(slices.Clone(all), func(ender authority.RecordID) bool { return b.beyondJudging(e, g, r, ender) })
	supports := b.supporterOf(g, id)
	knowsVoid := func(voter identity.DeviceID) bool { v := b.Latest(voter); return v != nil && lists(v.Void, id) }
	ownerOpposed := func(ender authority.RecordID) bool {
		return !awaitsSignature(g, r, ender) && slices.ContainsFunc(e.Owners, func(owner identity.DeviceID) bool {
			return b.opposed(owner, []Term{{}}, g, r, ender)
		})
	}
	halfKnowVoid := func() bool {
		return len(e.Hosts) > 0 && !most(e.Hosts, func(host identity.DeviceID) bool { return !knowsVoid(host) })
	}
	switch {
	case len(e.Hosts) == 0 && r.Appoints() && g.KeptByRetire(r): // Devices that got it in time have those hosts, and so cast no vote.
		return Upheld
	case slices.ContainsFunc(enders, func(ender authority.RecordID) bool { return b.opposedByMost(e, g, r, ender) }):
		return Void
	case most(e.Hosts, supports), slices.ContainsFunc(e.Owners, supports):
		return Upheld
	case most(e.Hosts, knowsVoid), slices.ContainsFunc(enders, ownerOpposed):
		return Void
	case len(enders) == 0 && len(all) > 0 && slices.ContainsFunc(e.Owners, knowsVoid): // Later work may rest on a verdict that is stored.
		return Void
	case len(enders) == 0 && len(all) > 0 && !g.IsVoid(id):
		return Unjudged
	case (r.Kind() == authority.KindSuccession || e.awaits(g, id)) && len(enders) > 0 && halfKnowVoid():
		return Void // Half will do, since while such a record is in force it hides who the hosts have been, and so whose votes count.
	case !g.IsVoid(id) && g.Displaces(r) && halfKnowVoid():
		return Void // It has lapsed, so nothing is lost, and a tie would last for ever.
	}
	return Open
}
