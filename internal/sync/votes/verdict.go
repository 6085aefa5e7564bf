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
}

func (b *Book) carried(e Electorate, test func(*Vote) bool) bool {
	count := func(voters []identity.DeviceID) (n int) {
		for _, voter := range voters {
			if v := b.Latest(voter); v != nil && test(v) {
				n++
			}
		}
		return n
	}
	return 2*count(e.Hosts) > len(e.Hosts) || count(e.Owners) > 0
}

// Judge returns the verdict on a record, which need not be in the graph.
//
// A host that has voted for a removal never votes for what its target signed and it had not yet
// seen. So a majority that opposes a record overlaps every majority that could confirm it.
// That holds among one set of hosts, so a vote that was cast among others does not oppose.
func (b *Book) Judge(g *authority.Graph, r *authority.Record, e Electorate) Verdict {
	id, among := r.ID(), DigestOf(e.Hosts)
	knowsVoid := func(v *Vote) bool { return lists(v.Void, id) }
	opposed := func(ender authority.RecordID) bool {
		return b.carried(e, func(v *Vote) bool { return knowsVoid(v) || v.Among == among && v.opposes(g, id, ender) })
	}
	switch {
	case b.carried(e, func(v *Vote) bool { return v.supports(g, id) }):
		return Upheld
	case slices.ContainsFunc(g.Enders(r), opposed), len(e.Owners) == 0 && b.carried(e, knowsVoid):
		return Void
	}
	return Open
}
