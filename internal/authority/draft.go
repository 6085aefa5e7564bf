package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Signer is a device or a person's recovery key.
type Signer interface {
	SigningKey() identity.DeviceID
	Sign(domain string, msg []byte) [64]byte
}

// Draft is a record with every field in the caller's hands. The Graph's builders
// fill one in correctly; use it directly to choose a record's past, or to make
// one that a graph should refuse. Zero fields are left out. They mean what the
// [Record] accessors of the same names say.
type Draft struct {
	Kind          Kind
	Space         SpaceID
	Seen          []RecordID
	DeviceRecord  RecordID
	Via           RecordID
	Scope         ScopeID
	Person        identity.PersonID
	Target        RecordID
	Nonce         [32]byte
	Level         Level
	CanShare      bool
	NoHistory     bool
	Relay         bool
	Learner       bool
	Until         EndDate
	OverridesPast bool
	Heritable     bool
	Overrides     []RecordID
	Keep          []RecordID
	Follows       []RecordID
	Owners        []identity.PersonID
	Trustees      Quorum
	Approvals     []Approval
	HostApprovals []HostApproval
	Policy        Policy
	Roster        Roster
	Round         uint64
	Chain         identity.Chain
	Notice        *identity.Retirement
	Rules         uint64
	Lease         LeaseSeconds
	Lifts         uint64
	// Basis is a follow record's list, a grant's team, or the proof in a suspension.
	Basis []byte
}

// body is the signed part of every kind of record. A record is its body
// followed by a signature of its ID, or by zeros if it has no signer. It is
// written by reflection, and read by [Record.scan].
type body struct {
	Kind          Kind         `cbor:"0,keyasint"`
	Space         []byte       `cbor:"1,keyasint,omitempty"`
	Signer        []byte       `cbor:"2,keyasint,omitempty"`
	Device        []byte       `cbor:"3,keyasint,omitempty"`
	Via           []byte       `cbor:"4,keyasint,omitempty"`
	Scope         []byte       `cbor:"5,keyasint,omitempty"`
	Person        []byte       `cbor:"6,keyasint,omitempty"`
	Target        []byte       `cbor:"7,keyasint,omitempty"`
	Nonce         []byte       `cbor:"8,keyasint,omitempty"`
	Seen          []byte       `cbor:"9,keyasint,omitempty"`
	List          []byte       `cbor:"10,keyasint,omitempty"`
	Level         uint8        `cbor:"11,keyasint,omitempty"`
	CanShare      bool         `cbor:"12,keyasint,omitempty"`
	Chain         []byte       `cbor:"13,keyasint,omitempty"`
	Notice        []byte       `cbor:"14,keyasint,omitempty"`
	Rules         uint64       `cbor:"15,keyasint,omitempty"`
	Lease         LeaseSeconds `cbor:"16,keyasint,omitempty"`
	NoHistory     bool         `cbor:"17,keyasint,omitempty"`
	Relay         bool         `cbor:"18,keyasint,omitempty"`
	OverridesPast bool         `cbor:"19,keyasint,omitempty"`
	Owners        []byte       `cbor:"20,keyasint,omitempty"`
	Trustees      []byte       `cbor:"21,keyasint,omitempty"`
	Need          uint64       `cbor:"22,keyasint,omitempty"`
	Approvals     []byte       `cbor:"23,keyasint,omitempty"`
	Until         EndDate      `cbor:"24,keyasint,omitempty"`
	Learner       bool         `cbor:"25,keyasint,omitempty"`
	Among         []byte       `cbor:"26,keyasint,omitempty"`
	Heritable     bool         `cbor:"27,keyasint,omitempty"`
	Number        uint64       `cbor:"28,keyasint,omitempty"`
	Round         uint64       `cbor:"29,keyasint,omitempty"`
	Basis         []byte       `cbor:"30,keyasint,omitempty"`
}

// Encode returns the signed record without checking it. signer is nil for a
// device record or a relayed retire.
func (d Draft) Encode(signer Signer) []byte {
	approvals := slices.Clone(d.Approvals)
	for _, a := range d.HostApprovals {
		approvals = append(approvals, Approval{identity.PersonID(a.By), a.Signature})
	}
	b := body{
		Kind: d.Kind, Space: optional(d.Space), Device: optional(d.DeviceRecord), Via: optional(d.Via),
		Scope: optional(d.Scope), Person: optional(d.Person), Target: optional(d.Target), Nonce: optional(d.Nonce),
		Seen: pack(d.Seen), List: slices.Concat(pack(d.Overrides), pack(d.Keep), pack(d.Follows), pack(d.Policy.Replaceable)),
		Level: d.Level.code(), CanShare: d.CanShare, Chain: d.Chain.Marshal(), Rules: d.Rules, Lease: d.Lease, NoHistory: d.NoHistory, Relay: d.Relay,
		Until: d.Until, OverridesPast: d.OverridesPast, Trustees: pack(d.Trustees.People), Need: uint64(d.Trustees.Need + d.Policy.Hosts),
		Approvals: packApprovals(approvals), Learner: d.Learner, Among: pack(d.Policy.Among), Heritable: d.Heritable, Number: d.Lifts, Basis: d.Basis,
	}
	if d.Kind == KindRoster {
		b.Nonce, b.Among, b.Number, b.Round = optional(d.Roster.Follows), pack(d.Roster.Hosts), d.Roster.Number, d.Round
	}
	if d.Kind == KindSuccession {
		b.Owners = pack(d.Owners)
	} else {
		b.List = append(b.List, pack(d.Owners)...)
	}
	if d.Notice != nil {
		b.Notice = d.Notice.Marshal()
	}
	if signer != nil {
		b.Signer = optional(signer.SigningKey())
	}
	raw := append(codec.Marshal(b), make([]byte, signatureSize)...)
	if id, err := IDOf(raw); err == nil && signer != nil {
		sig := signer.Sign(recordDomain, id[:])
		copy(raw[len(raw)-signatureSize:], sig[:])
	}
	return raw
}

// Sign is Encode followed by the checks that need no other record.
func (d Draft) Sign(signer Signer) (*Record, error) { return ParseTrusted(d.Encode(signer)) }

func optional[T ~[32]byte](id T) []byte {
	if id == (T{}) {
		return nil
	}
	return id[:]
}

func pack[T ~[32]byte](ids []T) []byte {
	packed := make([]byte, 0, len(ids)*idSize)
	for _, id := range codec.SortIDs(slices.Clone(ids)) {
		packed = append(packed, id[:]...)
	}
	return packed
}
