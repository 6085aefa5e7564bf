package authority

import (
	"fmt"
	"math/bits"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// The rule sets that this package implements. Each gives the same answers as the one before
// for any records that that one allows.
const (
	Rules               = 1
	RulesWithSuccession = 2
	RulesWithPolicy     = 3
	RulesWithRosters    = 4
	RulesWithMembers    = 5
	// LatestRules has not been released, so a new rule goes into it. The others never change.
	LatestRules = 5
)

// Kind says what a record does.
type Kind uint8

// The kinds of record. Revoke, remove, retire and succession are the cuts.
const (
	KindGenesis    Kind = iota + 1 // starts a space
	KindDevice                     // enrols a device for a person
	KindGroup                      // makes a scope under another
	KindGrant                      // gives an audience a level on a scope
	KindRevoke                     // cuts one grant
	KindRemove                     // cuts a person's grants on a scope and below
	KindRetire                     // cuts a device
	KindSetting                    // sets the lease, which no rule depends on, or starts a rule set
	KindHorizon                    // parts a scope's keys, which no rule depends on
	KindSuccession                 // replaces the owners and the trustees
	KindPolicy                     // lets the hosts replace each other
	KindRoster                     // names all the hosts
	KindFollow                     // says whose suspensions the hosts may bring in
)

var kindNames = [...]string{"none", "genesis", "device", "group", "grant", "revoke", "remove", "retire", "setting", "horizon", "succession", "policy", "roster", "follow"}

// String returns the kind's name.
func (k Kind) String() string { return nameOf(kindNames[:], k) }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *Kind) UnmarshalText(text []byte) error {
	i := slices.Index(kindNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("unknown kind of record %q", text)
	}
	*k = Kind(i)
	return nil
}

// Record is one parsed authority record. It is immutable and safe to share.
// An accessor for a field that the record lacks returns the zero value.
type Record struct {
	raw            []byte
	id             RecordID
	rare           *rareFields
	seenAt, listAt extent
	fields         fieldSet
	kind           Kind
	level          Level
}

// extent is a part of a record's bytes.
type extent struct{ start, end uint32 }

func (r *Record) seen() idList { return r.raw[r.seenAt.start:r.seenAt.end] }

func (r *Record) list() idList { return r.raw[r.listAt.start:r.listAt.end] }

// idField numbers the fields that hold one 32-byte value.
type idField uint8

const (
	fieldSpace idField = iota
	fieldSigner
	fieldDevice
	fieldVia
	fieldScope
	fieldPerson
	fieldTarget
	fieldNonce
)

// rareFields are those that most grants and cuts lack.
type rareFields struct {
	rules   uint64
	lease   LeaseSeconds
	until   EndDate
	chain   identity.Chain
	notice  *identity.Retirement
	charter *charterFields
	policy  *Policy
	motion  *motionFields
	roster  *rosterFields

	basis      [32]byte
	lifts      uint64
	suspension *memberlist.Proof
}

func (r *Record) has(f idField) bool { return r.fields&(1<<f) != 0 }

func (r *Record) field(f idField) [32]byte {
	if !r.has(f) {
		return [32]byte{}
	}
	// The ID fields follow the map's size and the kind, each after its key and length.
	const first, header = 3, 3
	earlier := bits.OnesCount16(uint16(r.fields) & (1<<f - 1))
	return [32]byte(r.raw[first+earlier*(header+idSize)+header:])
}

// ID returns the hash of the record's body.
func (r *Record) ID() RecordID { return r.id }

// Bytes returns the encoding that Parse reads. The caller must not change it.
func (r *Record) Bytes() []byte { return r.raw }

// Kind returns what the record does.
func (r *Record) Kind() Kind { return r.kind }

// IsCut reports whether the record is a revoke, a remove, a retire or a succession.
func (r *Record) IsCut() bool {
	return r.kind >= KindRevoke && r.kind <= KindRetire || r.kind == KindSuccession
}

// Space returns the space that the record belongs to.
func (r *Record) Space() SpaceID {
	if r.kind == KindGenesis {
		return SpaceID(r.id)
	}
	return r.field(fieldSpace)
}

// Seen returns the heads that the record's maker held.
func (r *Record) Seen() []RecordID { return unpack[RecordID](r.seen()) }

// Signer returns the key that signed the record. Device records and relayed
// retires have none.
func (r *Record) Signer() identity.DeviceID { return r.field(fieldSigner) }

// DeviceRecord returns the genesis or device record that enrolled the signer.
func (r *Record) DeviceRecord() RecordID { return r.field(fieldDevice) }

// Via returns the grant whose authority the signer used.
func (r *Record) Via() RecordID { return r.field(fieldVia) }

// Scope returns the scope of a grant, remove or horizon, or the parent of a group.
func (r *Record) Scope() ScopeID { return r.field(fieldScope) }

// Nonce returns what sets a genesis or a group apart from any other, ties a grant to an [Offer], or names a revoke's [Record.Successor].
func (r *Record) Nonce() [32]byte { return r.field(fieldNonce) }

// Person returns whom a grant is to, or whom a remove cuts.
func (r *Record) Person() identity.PersonID { return r.field(fieldPerson) }

// Target returns the grant that a revoke cuts or that a device record rests
// on, or the scope that a grant is to.
func (r *Record) Target() RecordID { return r.field(fieldTarget) }

// Audience returns whom a grant is to.
func (r *Record) Audience() Audience {
	if r.kind != KindGrant {
		return Audience{}
	}
	return Audience{Person: r.Person(), Scope: ScopeID(r.Target())}
}

// Level returns what a grant gives.
func (r *Record) Level() Level { return r.level }

// CanShare reports whether a grant's audience may pass it on.
func (r *Record) CanShare() bool { return r.fields&hasCanShare != 0 }

// NoHistory reports whether a grant comes without the versions from before it.
func (r *Record) NoHistory() bool { return r.fields&hasNoHistory != 0 }

// Relay reports whether a hold grant makes a relay, and not a host.
func (r *Record) Relay() bool { return r.fields&hasRelay != 0 }

// OverridesPast reports whether a grant is exempt from every remove in its past, as if it listed them all.
func (r *Record) OverridesPast() bool { return r.fields&hasOverridesPast != 0 }

// Heritable reports whether a cut leaves what was written under a grant to that grant's heir. The cuts of release 0.4.0
// and earlier do not say so: the work that they set aside has been shown as such, and must not come back by itself over what was done since.
// On a grant it says that the list may have grants (rule 24).
func (r *Record) Heritable() bool { return r.fields&hasHeritable != 0 }

// Overrides returns what a grant lists: the removes that it is exempt from, and the grants whose terms it changes.
func (r *Record) Overrides() []RecordID { return listIf[RecordID](r, r.kind == KindGrant) }

// Keep returns the grants that a cut spares.
func (r *Record) Keep() []RecordID { return listIf[RecordID](r, r.IsCut() && r.kind != KindSuccession) }

// Owners returns the owners that a genesis or a succession names.
func (r *Record) Owners() []identity.PersonID { return slices.Clone(r.Charter().Owners) }

func listIf[T ~[32]byte](r *Record, applies bool) []T {
	if !applies {
		return nil
	}
	return unpack[T](r.list())
}

// Rules returns the rule set that a genesis, a setting or a succession starts.
func (r *Record) Rules() uint64 { return r.extras().rules }

// Lease returns the length that a setting gives the lease.
func (r *Record) Lease() LeaseSeconds { return r.extras().lease }

// Chain returns the device that a genesis or device record enrols, that a
// retire cuts, or that founds a roster.
func (r *Record) Chain() identity.Chain { return r.extras().chain }

// Notice returns the retirement notice that a retire carries, or nil.
func (r *Record) Notice() *identity.Retirement { return r.extras().notice }

func (r *Record) extras() rareFields {
	if r.rare == nil {
		return rareFields{}
	}
	return *r.rare
}

// Past returns every record that this one names, its genesis included. The
// same ID may appear twice.
func (r *Record) Past() []RecordID {
	if r.kind == KindGenesis {
		return nil
	}
	past := make([]RecordID, 0, r.seen().len()+r.list().len()+5)
	for _, f := range [...]idField{fieldSpace, fieldDevice, fieldVia, fieldScope, fieldTarget} {
		if r.has(f) {
			past = append(past, r.field(f))
		}
	}
	for _, list := range [...]idList{r.seen(), r.list()} {
		for i := range list.len() {
			past = append(past, list.at(i))
		}
	}
	return past
}
