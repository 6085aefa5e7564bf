package authority

import (
	"crypto/sha256"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// This file is what a genesis or a succession says by itself, and who has signed for it.

const (
	approvalDomain = "succession"
	approvalSize   = idSize + signatureSize
)

// Quorum is some people, and how many of them it takes to change the owners.
type Quorum struct {
	People []identity.PersonID
	Need   int
}

// Lacks returns how many more of the quorum's people must approve.
func (q Quorum) Lacks(approvers []identity.PersonID) int {
	have := 0
	for _, id := range q.People {
		if slices.Contains(approvers, id) {
			have++
		}
	}
	return max(0, q.Need-have)
}

// Charter is what a genesis or a succession lays down. Its trustees may be zero.
type Charter struct {
	Owners   []identity.PersonID
	Trustees Quorum
}

// Deciders returns who may replace the charter: its trustees, or without any most of its owners (rule 11).
func (c Charter) Deciders() Quorum {
	if c.Trustees.Need > 0 {
		return c.Trustees
	}
	return Quorum{c.Owners, len(c.Owners)/2 + 1}
}

func (c Charter) check() error {
	switch trustees := c.Trustees; {
	case len(c.Owners) == 0:
		return malformed("a space needs an owner")
	case len(c.Owners) > MaxOwners:
		return malformed("a space has at most %d owners", MaxOwners)
	case len(trustees.People) > MaxTrustees:
		return malformed("a space has at most %d trustees", MaxTrustees)
	case trustees.Need > len(trustees.People) || trustees.Need < min(1, len(trustees.People)):
		return malformed("the number of trustees that must agree is from 1 to as many as there are")
	}
	return nil
}

// Approval is a person's consent to one succession, signed with their recovery key.
type Approval struct {
	By        identity.PersonID
	Signature [signatureSize]byte
}

// termID identifies all that a succession says. It leaves out the approvals, so that the same succession
// with other approvals is not its rival.
type termID [32]byte

// charterFields are the rareFields of a genesis or a succession.
type charterFields struct {
	Charter
	term      termID
	approvals []Approval
}

// Charter returns what a genesis or a succession lays down. The caller must not change it.
func (r *Record) Charter() Charter { return r.charter().Charter }

// Follows returns the genesis or the successions that a succession replaces.
func (r *Record) Follows() []RecordID { return listIf[RecordID](r, r.kind == KindSuccession) }

// Term returns what the approvals of a succession sign. Successions with the same term count as one.
func (r *Record) Term() [32]byte { return r.charter().term }

// Approvers returns who has approved a succession, in order.
func (r *Record) Approvers() (people []identity.PersonID) {
	for _, a := range r.charter().approvals {
		people = append(people, a.By)
	}
	return people
}

func (r *Record) charter() charterFields {
	if r.rare == nil || r.rare.charter == nil {
		return charterFields{}
	}
	return *r.rare.charter
}

func (r *Record) decodeCharter(rare rawRareFields) (*charterFields, error) {
	if !rare.owners.valid() || !rare.trustees.valid() {
		return nil, malformed("its owners or trustees are not a list of keys in ascending order")
	}
	approvals, err := unpackApprovals(rare.approvals)
	if err != nil {
		return nil, err
	}
	c := &charterFields{term: termID(r.id), approvals: approvals}
	if r.kind == KindGenesis {
		rare.owners = r.list()
	} else {
		body := r.raw[:len(r.raw)-signatureSize]
		c.term = sha256.Sum256(slices.Concat(body[:rare.approvalsAt.start], body[rare.approvalsAt.end:])[1:]) // The first byte counts the fields.
	}
	c.Charter = Charter{unpack[identity.PersonID](rare.owners), Quorum{unpack[identity.PersonID](rare.trustees), int(rare.need)}}
	return c, c.check()
}

func unpackApprovals(packed []byte) (approvals []Approval, _ error) {
	if len(packed)%approvalSize != 0 || len(packed) > maxApprovals*approvalSize {
		return nil, malformed("its approvals are not a list of keys and signatures")
	}
	for raw := range slices.Chunk(packed, approvalSize) {
		a := Approval{identity.PersonID(raw[:idSize]), [signatureSize]byte(raw[idSize:])}
		if len(approvals) > 0 && compareApprovals(approvals[len(approvals)-1], a) >= 0 {
			return nil, malformed("its approvals are not in ascending order")
		}
		approvals = append(approvals, a)
	}
	return approvals, nil
}

func compareApprovals(a, b Approval) int { return codec.CompareIDs(a.By, b.By) }

func packApprovals(approvals []Approval) (packed []byte) {
	sorted := slices.SortedFunc(slices.Values(approvals), compareApprovals)
	for _, a := range slices.CompactFunc(sorted, func(a, b Approval) bool { return a.By == b.By }) {
		packed = slices.Concat(packed, a.By[:], a.Signature[:])
	}
	return packed
}

// Approve returns a person's approval of a succession.
func (r *Record) Approve(key *identity.Recovery) Approval {
	term := r.Term()
	return Approval{key.Person(), key.Sign(approvalDomain, term[:])}
}

// Approves reports whether a is a true approval of a succession.
func (a Approval) Approves(r *Record) bool {
	term := r.Term()
	return identity.Verify(identity.DeviceID(a.By), approvalDomain, term[:], a.Signature)
}
