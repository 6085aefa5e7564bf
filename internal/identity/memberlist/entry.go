// Package memberlist is a cooperative's list of members: what its keepers sign, and which of that counts.
// It has no I/O and no clock. docs/reference/members.md states the format.
//
// A list has three kinds of entry:
//
//   - A charter names the keepers. Each but the first follows another, and is signed by two of that one's keepers.
//   - A listing says that a person is a member. One keeper signs it, and it gives access to nothing.
//   - A suspension ends a person's access in the spaces that follow the list. Two keepers sign it.
//
// Where there is only one keeper, one signature does for two.
package memberlist

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/base/lazyre"
	"harborline/internal/identity"
)

const domain = "member list"

// ErrMalformed reports an entry that no peer will ever accept.
var ErrMalformed = errors.New("malformed entry of a member list")

func malformed(why string) error { return fmt.Errorf("%w: %s", ErrMalformed, why) }

// ID is the hash of what an entry says, whoever has signed it. A list has the ID of its first charter.
type ID [32]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return codec.FormatID(id) }

// Kind says what an entry does.
type Kind uint8

// The kinds of entry.
const (
	Charter Kind = iota + 1
	Listing
	Suspension
)

// Statement is the signed part of an entry.
type Statement struct {
	Kind Kind `cbor:"0,keyasint"`
	// Under is the charter that a charter follows or that a suspension is signed under. A listing has the list's ID.
	// A first charter has a random value.
	Under ID `cbor:"1,keyasint"`
	// Number counts the charters before a charter. A person's suspensions are numbered from 1, and a listing has that of the last.
	Number uint64 `cbor:"2,keyasint,omitempty"`

	// Keepers and Barred are a charter's. Nothing counts that is signed by a barred device, or by one below it.
	Keepers []identity.PersonID `cbor:"3,keyasint,omitempty"`
	Barred  []identity.DeviceID `cbor:"4,keyasint,omitempty"`
	// Keeps is the hash of the suspensions that go on counting although their signers have left.
	Keeps ID `cbor:"5,keyasint,omitzero"`
	// Gateway is the web address below which the cooperative serves public documents, if it does.
	Gateway string `cbor:"10,keyasint,omitempty"`

	// Person is whom a listing or a suspension is about.
	Person identity.PersonID `cbor:"6,keyasint,omitzero"`
	// Name and Tags are what [Secret.Seal] gives. Of a person's listings, the one with the latest Time is shown.
	Name []byte   `cbor:"7,keyasint,omitempty"`
	Tags []uint32 `cbor:"8,keyasint,omitempty"`
	Time int64    `cbor:"9,keyasint,omitempty"`
	// Invitation marks the one that a listing has spent, if any.
	Invitation uint64 `cbor:"11,keyasint,omitempty"`
}

// ID returns the statement's hash.
func (s Statement) ID() ID {
	return sha256.Sum256(slices.Concat([]byte("harborline\x00"+domain+"\x00"), codec.Marshal(s)))
}

func (s Statement) check() error {
	ofCharter, ofListing := len(s.Keepers)+len(s.Barred) > 0 || s.Keeps != ID{} || s.Gateway != "", len(s.Name)+len(s.Tags) > 0 || s.Time != 0 || s.Invitation != 0
	switch {
	case s.Kind < Charter || s.Kind > Suspension:
		return malformed("its kind is unknown")
	case ofCharter != (s.Kind == Charter), ofListing != (s.Kind == Listing), (s.Person == identity.PersonID{}) != (s.Kind == Charter):
		return malformed("it has the wrong fields for its kind")
	case s.Kind == Charter && (len(s.Keepers) == 0 || len(s.Keepers) > MaxKeepers || len(s.Barred) > maxBarred || s.Number >= MaxCharters):
		return malformed(fmt.Sprintf("a list has 1 to %d keepers, bars at most %d devices, and changes its keepers fewer than %d times", MaxKeepers, maxBarred, MaxCharters))
	case !codec.IsIDSet(s.Keepers) || !codec.IsIDSet(s.Barred):
		return malformed("its keys are not in ascending order")
	case s.Gateway != "" && !IsGateway(s.Gateway):
		return malformed("its gateway is no plain https address")
	case len(s.Name) > maxSealedName || len(s.Tags) > maxTags:
		return malformed("its name is too long")
	case s.Number > maxNumber || s.Kind == Suspension && s.Number == 0:
		return malformed("its number is out of range")
	}
	return nil
}

// gatewayPattern is narrower than a URL, so that every release agrees on it, and no address can pass for another.
var gatewayPattern = lazyre.New(`^https://[a-z0-9]([a-z0-9.-]*[a-z0-9])?(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*$`)

// IsGateway reports whether a charter may have an address.
func IsGateway(address string) bool {
	return len(address) <= maxGateway && gatewayPattern.MatchString(address)
}

// Need returns how many of a charter's keepers sign a suspension, or the next charter.
func (s Statement) Need() int { return min(2, len(s.Keepers)) }

// IsKeeper reports whether a device signs for one of a charter's keepers.
func (s Statement) IsKeeper(device identity.Chain) bool {
	return slices.Contains(s.Keepers, device.Person()) && !device.IsConfined() && !slices.ContainsFunc(s.Barred, device.Contains)
}

// isQuorum reports whether enough of a charter's keepers have signed an entry.
func (s Statement) isQuorum(e *Entry) bool {
	keepers := slices.DeleteFunc(e.Signers(), func(device identity.Chain) bool { return !s.IsKeeper(device) })
	return len(keepers) >= s.Need()
}

// Entry is a statement with the signatures of one or two people. It is immutable and safe to share.
type Entry struct {
	Statement
	id      ID
	raw     []byte
	signers []identity.Chain
	kept    []byte
}

type signature struct {
	_     struct{} `cbor:",toarray"`
	Chain []byte
	Value [64]byte
}

// encoded is an entry as it is stored and sent. Its signatures are in ascending order of person.
type encoded struct {
	_          struct{} `cbor:",toarray"`
	Statement  Statement
	Signatures []signature
	// Kept has the IDs that a charter's Keeps is the hash of, one after another. A proof leaves them out.
	Kept []byte
}

func hashOfKept(kept []byte) ID {
	if len(kept) == 0 {
		return ID{}
	}
	return sha256.Sum256(kept)
}

// Sign returns an entry with one signature.
func Sign(s Statement, by *identity.Device) (*Entry, error) {
	return encoded{Statement: s}.signed(by)
}

// Countersign returns the entry with another person's signature.
func (e *Entry) Countersign(by *identity.Device) (*Entry, error) { return e.encoded().signed(by) }

func (x encoded) signed(by *identity.Device) (*Entry, error) {
	id := x.Statement.ID()
	x.Signatures = append(x.Signatures, signature{Chain: by.Chain().Marshal(), Value: by.Sign(domain, id[:])})
	slices.SortFunc(x.Signatures, func(a, b signature) int { return slices.Compare(a.Chain, b.Chain) }) // A chain starts with its person.
	return ParseTrusted(codec.Marshal(x))
}

func (e *Entry) encoded() (x encoded) {
	_ = codec.Unmarshal(e.raw, &x) // It was read once already.
	return x
}

// withKept returns a charter that carries other suspensions' IDs, or none.
func (e *Entry) withKept(kept []byte) *Entry {
	x, changed := e.encoded(), *e
	x.Kept = kept
	changed.raw, changed.kept = codec.Marshal(x), kept
	return &changed
}

// Bare returns the entry without the suspensions that it keeps, which is small enough for a notice. [List.Complete] puts them back.
func (e *Entry) Bare() *Entry { return e.withKept(nil) }

// Parse decodes an entry and checks its signatures. Whose they have to be is for [List.Add] to say.
func Parse(raw []byte) (*Entry, error) { return parse(raw, true) }

// ParseTrusted is Parse for an entry that this peer verified before storing it.
func ParseTrusted(raw []byte) (*Entry, error) { return parse(raw, false) }

func parse(raw []byte, verify bool) (*Entry, error) {
	var x encoded
	if err := codec.Unmarshal(raw, &x); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	} else if err := x.Statement.check(); err != nil {
		return nil, err
	}
	if n := len(x.Signatures); n == 0 || n > 2 || n == 2 && x.Statement.Kind == Listing {
		return nil, malformed("it has too few or too many signatures")
	} else if len(x.Kept) > 0 && (len(x.Kept)%len(ID{}) != 0 || hashOfKept(x.Kept) != x.Statement.Keeps) {
		return nil, malformed("it carries other suspensions than it keeps")
	}
	e, parseChain := &Entry{Statement: x.Statement, id: x.Statement.ID(), raw: slices.Clone(raw), kept: x.Kept}, identity.ParseTrustedChain
	if verify {
		parseChain = identity.ParseChain
	}
	for i, s := range x.Signatures {
		chain, err := parseChain(s.Chain)
		if err != nil || verify && !identity.Verify(chain.Device(), domain, e.id[:], s.Value) {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, identity.ErrSignature)
		} else if i > 0 && codec.CompareIDs(e.signers[0].Person(), chain.Person()) >= 0 {
			return nil, malformed("its signatures are not by two people in ascending order")
		}
		e.signers = append(e.signers, chain)
	}
	return e, nil
}

// ID returns the hash of the entry's statement.
func (e *Entry) ID() ID { return e.id }

// Bytes returns the encoding that Parse reads. The caller must not change it.
func (e *Entry) Bytes() []byte { return e.raw }

// Signers returns the devices that have signed.
func (e *Entry) Signers() []identity.Chain { return slices.Clone(e.signers) }

// tag tells an entry from the others of its bucket, and from the same statement with other signatures.
func (e *Entry) tag() uint64 {
	sum := sha256.Sum256(e.raw)
	return binary.BigEndian.Uint64(sum[:])
}

// bucket is the same for all of a person's entries of one kind.
func (e *Entry) bucket() int {
	if e.Kind == Suspension {
		return int(e.Person[0]) % suspensionBuckets
	}
	return suspensionBuckets + int(e.Person[0])
}
