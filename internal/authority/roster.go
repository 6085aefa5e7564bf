package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline/internal/identity"
)

// This file is what a roster says, and who must have signed it (rule 17). All of that can be checked without the roster's past.

const rosterDomain = "roster"

// RosterID names a roster. Records that differ only in their signatures and their past share one.
type RosterID [32]byte

// Roster is one numbered list of all a space's hosts.
type Roster struct {
	Space  SpaceID
	Number uint64
	// Follows is the roster before it, or zero for the first.
	Follows RosterID
	// Hosts are in order. There may be none.
	Hosts []identity.DeviceID
}

// ID returns the roster's ID. What comes before the first has the zero ID.
func (r Roster) ID() RosterID {
	if r.Number == 0 {
		return RosterID{}
	}
	return sha256.Sum256(slices.Concat([]byte("harborline\x00roster\x00"), r.Space[:], binary.BigEndian.AppendUint64(nil, r.Number), r.Follows[:], pack(r.Hosts)))
}

// Next returns the roster after r that has some hosts.
func (r Roster) Next(hosts []identity.DeviceID) Roster {
	return Roster{r.Space, r.Number + 1, r.ID(), hosts}
}

func (r Roster) ballot(round uint64) []byte {
	id := r.ID()
	return binary.BigEndian.AppendUint64(id[:], round)
}

// Approve returns a host's signature of the roster. Only those of one round count together.
func (r Roster) Approve(host *identity.Device, round uint64) HostApproval {
	return HostApproval{host.ID(), host.Sign(rosterDomain, r.ballot(round))}
}

// ApprovedBy reports whether a is a true signature of the roster in a round.
func (r Roster) ApprovedBy(a HostApproval, round uint64) bool {
	return identity.Verify(a.By, rosterDomain, r.ballot(round), a.Signature)
}

// rosterFields are the rareFields of a roster.
type rosterFields struct {
	Roster
	round     uint64
	approvals []HostApproval
}

func (r *Record) decodeRoster(rare rawRareFields) (*rosterFields, error) {
	if !rare.among.valid() || rare.among.len() > MaxHosts {
		return nil, malformed("a roster names at most %d hosts, in ascending order", MaxHosts)
	}
	approvals, err := unpackHostApprovals(rare.approvals)
	return &rosterFields{Roster{r.Space(), rare.number, r.Nonce(), unpack[identity.DeviceID](rare.among)}, rare.round, approvals}, err
}

func (r *Record) roster() rosterFields {
	if r.kind != KindRoster {
		return rosterFields{}
	}
	return *r.rare.roster
}

func (f rosterFields) verified() bool {
	return !slices.ContainsFunc(f.approvals, func(a HostApproval) bool { return !f.ApprovedBy(a, f.round) })
}

// Roster returns what a roster record says.
func (r *Record) Roster() Roster { return r.roster().Roster }

// Electors returns the hosts that have signed a roster, in order.
func (r *Record) Electors() []identity.DeviceID { return approvers(r.roster().approvals) }

// Warrant is what a roster rests on.
type Warrant uint8

// The warrants, from the weakest. Any other kind of record has none.
const (
	// Elected is signed by most of the hosts before it. A first roster has none before it, so most of its own sign it.
	Elected Warrant = iota + 1
	// Founded is signed by an owner's device, where there are no hosts before it.
	Founded
	// Recovered is signed by an owner's recovery key.
	Recovered
)

// Warrant returns what a roster rests on.
func (r *Record) Warrant() Warrant {
	switch {
	case r.kind != KindRoster:
		return 0
	case r.fields&hasApprovals != 0:
		return Elected
	case r.fields&hasChain != 0:
		return Founded
	}
	return Recovered
}

func (r *Record) checkRoster() error {
	elected, founded := r.fields&hasApprovals != 0, r.fields&hasChain != 0
	switch {
	case (r.Roster().Number == 1) == r.has(fieldNonce):
		return malformed("every roster but the first names the one before it")
	case elected && (founded || !slices.Contains(r.Electors(), r.Signer())), elected != (r.fields&hasRound != 0):
		return malformed("a roster by the hosts has a round and no chain, and one of them signs it")
	case founded && r.Chain().Device() != r.Signer():
		return malformed("a roster's chain is its signer's")
	}
	return nil
}

// succeeds reports whether a roster record may come next after another roster, given who the owners are.
func (r *Record) succeeds(before Roster, owns func(identity.PersonID) bool) bool {
	own := r.Roster()
	switch {
	case own.Space != before.Space || own.Number != before.Number+1 || own.Follows != before.ID():
		return false
	case r.Warrant() == Recovered:
		return owns(identity.PersonID(r.Signer()))
	case r.Warrant() == Founded:
		return len(before.Hosts) == 0 && owns(r.Chain().Person())
	case before.Number == 0:
		return mostOf(own.Hosts, r.Electors())
	}
	return mostOf(before.Hosts, r.Electors())
}

// mostOf reports whether more than half of the hosts are among some devices.
func mostOf(hosts, some []identity.DeviceID) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return !slices.Contains(some, host) })) > len(hosts)
}
