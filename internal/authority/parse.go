package authority

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"harborline/internal/codec"
	"harborline/internal/identity"
)

const (
	signatureSize = 64
	recordDomain  = "record"
)

// body is the signed part of every kind of record. A record is its body
// followed by a signature of its ID, or by zeros if it has no signer.
type body struct {
	Kind     Kind   `cbor:"0,keyasint"`
	Space    []byte `cbor:"1,keyasint,omitempty"`
	Signer   []byte `cbor:"2,keyasint,omitempty"`
	Device   []byte `cbor:"3,keyasint,omitempty"`
	Via      []byte `cbor:"4,keyasint,omitempty"`
	Scope    []byte `cbor:"5,keyasint,omitempty"`
	Person   []byte `cbor:"6,keyasint,omitempty"`
	Target   []byte `cbor:"7,keyasint,omitempty"`
	Nonce    []byte `cbor:"8,keyasint,omitempty"`
	Seen     []byte `cbor:"9,keyasint,omitempty"`
	List     []byte `cbor:"10,keyasint,omitempty"`
	Level    Level  `cbor:"11,keyasint,omitempty"`
	CanShare bool   `cbor:"12,keyasint,omitempty"`
	Chain    []byte `cbor:"13,keyasint,omitempty"`
	Notice   []byte `cbor:"14,keyasint,omitempty"`
	Rules    uint64 `cbor:"15,keyasint,omitempty"`
}

func (b *body) ids() [idFields][]byte {
	return [...][]byte{b.Space, b.Signer, b.Device, b.Via, b.Scope, b.Person, b.Target, b.Nonce}
}

// fieldSet has a bit for each optional field of a body, in the order of keys.
type fieldSet uint16

const (
	hasSpace fieldSet = 1 << iota
	hasSigner
	hasDevice
	hasVia
	hasScope
	hasPerson
	hasTarget
	hasNonce
	hasSeen
	hasList
	hasLevel
	hasCanShare
	hasChain
	hasNotice
	hasRules

	byMember = hasSpace | hasSigner | hasDevice
)

// shapes lists the fields that each kind must have and may have.
var shapes = [...]struct{ must, may fieldSet }{
	KindGenesis: {hasSigner | hasList | hasChain | hasRules, hasNonce},
	KindDevice:  {hasSpace | hasChain, hasSeen | hasTarget},
	KindGroup:   {byMember | hasScope, hasSeen | hasVia | hasNonce},
	KindGrant:   {byMember | hasScope | hasLevel, hasSeen | hasVia | hasPerson | hasTarget | hasList | hasCanShare},
	KindRevoke:  {byMember | hasTarget, hasSeen | hasVia | hasList},
	KindRemove:  {byMember | hasScope | hasPerson, hasSeen | hasVia | hasList},
	KindRetire:  {hasSpace, hasSeen | hasSigner | hasList | hasChain | hasNotice},
}

func (b *body) present() (set fieldSet) {
	for f, value := range b.ids() {
		if len(value) > 0 {
			set |= 1 << f
		}
	}
	for i, is := range [...]bool{len(b.Seen) > 0, len(b.List) > 0, b.Level != None, b.CanShare, len(b.Chain) > 0, len(b.Notice) > 0, b.Rules != 0} {
		if is {
			set |= hasSeen << i
		}
	}
	return set
}

// IDOf returns the ID of an encoded record without decoding or verifying it.
func IDOf(raw []byte) (RecordID, error) {
	if len(raw) <= signatureSize || len(raw) > MaxRecordSize {
		return RecordID{}, malformed("%d bytes is not between %d and %d", len(raw), signatureSize+1, MaxRecordSize)
	}
	hash := sha256.New()
	hash.Write([]byte("harborline\x00record\x00"))
	hash.Write(raw[:len(raw)-signatureSize])
	var id RecordID
	hash.Sum(id[:0])
	return id, nil
}

// Parse decodes a record and checks all that needs no other record, signatures
// included. It copies raw, and is safe for concurrent use.
func Parse(raw []byte) (*Record, error) {
	r, err := decode(raw, identity.ParseChain)
	if err != nil {
		return nil, err
	}
	sig := [signatureSize]byte(raw[len(raw)-signatureSize:])
	if r.has(fieldSigner) && !identity.Verify(r.Signer(), recordDomain, r.id[:], sig) ||
		!r.has(fieldSigner) && sig != [signatureSize]byte{} {
		return nil, malformed("%w", identity.ErrSignature)
	}
	return r, nil
}

// ParseTrusted is Parse for a record that this peer verified before storing it.
func ParseTrusted(raw []byte) (*Record, error) { return decode(raw, identity.ParseTrustedChain) }

type chainParser func([]byte) (identity.Chain, error)

func decode(raw []byte, parseChain chainParser) (*Record, error) {
	id, err := IDOf(raw)
	if err != nil {
		return nil, err
	}
	var b body
	if err := codec.Unmarshal(raw[:len(raw)-signatureSize], &b); err != nil {
		return nil, malformed("%w", err)
	}
	if b.Kind < KindGenesis || b.Kind > KindRetire {
		return nil, malformed("kind %d is unknown", b.Kind)
	}
	if shape, present := shapes[b.Kind], b.present(); present&^shape.may != shape.must {
		return nil, malformed("wrong fields for a %s record", b.Kind)
	}
	r := &Record{raw: slices.Clone(raw), id: id, kind: b.Kind, level: b.Level, canShare: b.CanShare}
	if err := r.locate(&b); err != nil {
		return nil, err
	}
	if err := r.decodeRare(&b, parseChain); err != nil {
		return nil, err
	}
	if err := r.checkAlone(); err != nil {
		return nil, err
	}
	return r, nil
}

// locate points the record's fields into its own bytes, so that a graph holds
// each ID once. Any occurrence of a field's value serves as well as the field.
func (r *Record) locate(b *body) error {
	for f, value := range b.ids() {
		if len(value) == 0 {
			continue
		}
		if len(value) != idSize || [32]byte(value) == [32]byte{} {
			return malformed("field %d is not an ID", f+1)
		}
		r.at[f] = uint32(1 + bytes.Index(r.raw[1:], value))
	}
	seen, list := bytes.Index(r.raw, b.Seen), bytes.Index(r.raw, b.List)
	r.seen, r.list = r.raw[seen:seen+len(b.Seen)], r.raw[list:list+len(b.List)]
	if !r.seen.valid() || !r.list.valid() {
		return malformed("a list is not IDs in ascending order")
	}
	return nil
}

func (r *Record) decodeRare(b *body, parseChain chainParser) error {
	switch {
	case len(b.Chain) > 0 && len(b.Notice) > 0:
		return malformed("a retire has a chain or a notice, not both")
	case len(b.Chain) > 0:
		chain, err := parseChain(b.Chain)
		if err != nil {
			return malformed("%w", err)
		}
		r.rare = &rareFields{rules: b.Rules, chain: chain}
	case len(b.Notice) > 0:
		notice, err := identity.ParseRetirement(b.Notice)
		if err != nil {
			return malformed("%w", err)
		}
		r.rare = &rareFields{chain: notice.Chain(), notice: &notice}
	}
	return nil
}
