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
)

// Electorate is whose votes count.
type Electorate struct {
	// Hosts are those that are known to be confirmed.
	Hosts []identity.DeviceID
	// Owners are the owners' devices, in a space that has no hosts. They are not expected
	// to be online, so one of them is enough, and one that upholds a record outweighs the others.
	Owners []identity.DeviceID
	// Earlier are the sets of hosts before those. What most of them once opposed stays void.
	Earlier []Term
	// Unconfirmed are the records that would change the hosts again.
	Unconfirmed []authority.RecordID
}

// Term is a set of hosts, and the record that changed it.
type Term struct {
	Hosts   []identity.DeviceID
	EndedBy authority.RecordID
}

// opposed reports whether a voter, in a vote that was cast among some hosts, had ender and not the record that it makes late.
func (b *Book) opposed(voter identity.DeviceID, among []HostsDigest, g *authority.Graph, id, ender authority.RecordID) bool {
	if v := b.Latest(voter); v == nil || v.supports(g, id) && !v.Covers(g, ender) { // It has lost its store since.
		return false
	}
	for _, v := range b.since(voter, g, ender) {
		if lists(v.Void, id) || slices.Contains(among, v.Among) && v.opposes(g, id, ender) {
			return true
		} else if v.supports(g, id) {
			break
		}
	}
	return lists(b.Latest(voter).Void, id)
}

// opposedByMost reports whether most hosts of some term opposed a record. A vote from after that term counts only if the
// change that ended it had seen the ender. Otherwise the next hosts may have confirmed the record without them, and
// an ender that claims an old past could choose its own judges.
func (b *Book) opposedByMost(e Electorate, g *authority.Graph, id, ender authority.RecordID) bool {
	var among []HostsDigest
	for _, t := range slices.Backward(append(slices.Clip(e.Earlier), Term{Hosts: e.Hosts})) {
		if t.EndedBy != ender && g.Covers([]authority.RecordID{ender}, t.EndedBy) { // These hosts had gone before the ender was made.
			break
		}
		if !g.Covers([]authority.RecordID{t.EndedBy}, ender) {
			among = nil
		}
		among = append(among, DigestOf(t.Hosts))
		if most(t.Hosts, func(host identity.DeviceID) bool { return b.opposed(host, among, g, id, ender) }) {
			return true
		}
	}
	return false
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
	id, enders := r.ID(), g.Enders(r)
	supports := func(voter identity.DeviceID) bool { v := b.Latest(voter); return v != nil && v.supports(g, id) }
	knowsVoid := func(voter identity.DeviceID) bool { v := b.Latest(voter); return v != nil && lists(v.Void, id) }
	ownerOpposed := func(ender authority.RecordID) bool {
		return slices.ContainsFunc(e.Owners, func(owner identity.DeviceID) bool {
			return b.opposed(owner, []HostsDigest{DigestOf(nil)}, g, id, ender)
		})
	}
	switch {
	case slices.ContainsFunc(enders, func(ender authority.RecordID) bool { return b.opposedByMost(e, g, id, ender) }):
		return Void
	case most(e.Hosts, supports), slices.ContainsFunc(e.Owners, supports):
		return Upheld
	case most(e.Hosts, knowsVoid), slices.ContainsFunc(enders, ownerOpposed):
		return Void
	case (r.Kind() == authority.KindSuccession || slices.Contains(e.Unconfirmed, id)) && len(enders) > 0 && len(e.Hosts) > 0 &&
		!most(e.Hosts, func(host identity.DeviceID) bool { return !knowsVoid(host) }):
		return Void // Half will do, since while such a record is in force it hides who the hosts have been, and so whose votes count.
	}
	return Open
}
