package authority

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

const (
	signatureSize = 64
	recordDomain  = "record"
	// maxFields is the most that the first byte of a body can count, which is more than any kind has.
	maxFields = 24
)

// fieldSet has a bit for each optional field of a body, in the order of keys.
type fieldSet uint32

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
	hasLease
	hasNoHistory
	hasRelay
	hasOverridesPast
	hasOwners
	hasTrustees
	hasNeed
	hasApprovals
	hasUntil
	hasLearner
	hasAmong
	hasHeritable
	hasNumber
	hasRound
	hasBasis

	byMember = hasSpace | hasSigner | hasDevice
)

// lastKey is that of the last field.
var lastKey = uint64(bits.Len32(uint32(hasBasis)))

// shapes lists the fields that each kind must have and may have.
var shapes = [...]struct{ must, may fieldSet }{
	KindGenesis:    {hasSigner | hasList | hasChain | hasRules, hasNonce | hasTrustees | hasNeed},
	KindDevice:     {hasSpace | hasChain, hasSeen | hasTarget},
	KindGroup:      {byMember | hasScope, hasSeen | hasVia | hasNonce},
	KindGrant:      {byMember | hasScope | hasLevel, hasSeen | hasVia | hasPerson | hasTarget | hasNonce | hasList | hasCanShare | hasNoHistory | hasRelay | hasOverridesPast | hasUntil | hasLearner | hasApprovals | hasNumber | hasBasis | hasHeritable},
	KindRevoke:     {byMember | hasTarget, hasSeen | hasVia | hasList | hasApprovals | hasHeritable | hasNonce | hasBasis},
	KindRemove:     {byMember | hasScope | hasPerson, hasSeen | hasVia | hasList | hasHeritable | hasBasis},
	KindRetire:     {hasSpace, hasSeen | hasSigner | hasList | hasChain | hasNotice | hasHeritable},
	KindSetting:    {byMember, hasSeen | hasLease | hasRules},
	KindHorizon:    {byMember | hasScope, hasSeen},
	KindSuccession: {hasSpace | hasSigner | hasList | hasOwners, hasSeen | hasTrustees | hasNeed | hasApprovals | hasHeritable | hasRules},
	KindPolicy:     {byMember, hasSeen | hasList | hasNeed | hasAmong},
	KindRoster:     {hasSpace | hasSigner | hasNumber, hasSeen | hasNonce | hasAmong | hasRound | hasApprovals | hasChain},
	KindFollow:     {byMember, hasSeen | hasBasis},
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
	r, err := decode(raw, verifying)
	if err != nil {
		return nil, err
	}
	sig := [signatureSize]byte(raw[len(raw)-signatureSize:])
	if r.has(fieldSigner) && !identity.Verify(r.Signer(), recordDomain, r.id[:], sig) ||
		!r.has(fieldSigner) && sig != [signatureSize]byte{} ||
		slices.ContainsFunc(r.charter().approvals, func(a Approval) bool { return !a.Approves(r) }) || !r.motion().verified() || !r.roster().verified() {
		return nil, malformed("%w", identity.ErrSignature)
	}
	return r, nil
}

// ParseTrusted is Parse for a record that this peer verified before storing it.
func ParseTrusted(raw []byte) (*Record, error) { return decode(raw, trusting) }

// proofParsers read the fields that carry signatures of their own.
type proofParsers struct {
	chain      func([]byte) (identity.Chain, error)
	notice     func([]byte) (identity.Retirement, error)
	suspension func([]byte) (memberlist.Proof, error)
}

var (
	verifying = proofParsers{identity.ParseChain, identity.ParseRetirement, memberlist.ParseProof}
	trusting  = proofParsers{identity.ParseTrustedChain, identity.ParseTrustedRetirement, memberlist.ParseTrustedProof}
)

func decode(raw []byte, parse proofParsers) (*Record, error) {
	id, err := IDOf(raw)
	if err != nil {
		return nil, err
	}
	r := &Record{raw: slices.Clone(raw), id: id}
	rare, err := r.scan()
	if err != nil {
		return nil, err
	}
	if shape := shapes[r.kind]; r.fields&^shape.may != shape.must {
		return nil, malformed("wrong fields for a %s record", r.kind)
	}
	if !r.seen().valid() || !r.list().valid() {
		return nil, malformed("a list is not IDs in ascending order")
	}
	if err := r.decodeRare(rare, parse); err != nil {
		return nil, err
	}
	if err := r.decodeBasis(rare, parse); err != nil {
		return nil, err
	}
	if err := r.checkAlone(); err != nil {
		return nil, err
	}
	return r, nil
}

// rawRareFields are the rareFields as they lie in a body.
type rawRareFields struct {
	chain, notice    []byte
	rules, lease     uint64
	owners, trustees idList
	among            idList
	need, until      uint64
	number, round    uint64
	approvals, basis []byte
	// approvalsAt is where that field lies, with its key.
	approvalsAt extent
}

// scan finds the fields in the record's own bytes, so that a graph holds each ID
// once. It accepts only what a [body] encodes to: the kind, then the fields that
// are not empty, in the order of their keys.
func (r *Record) scan() (rare rawRareFields, err error) {
	s := codec.Scan(r.raw[:len(r.raw)-signatureSize])
	pairs := s.Map()
	s.Require(pairs > 0 && pairs <= maxFields && s.Uint() == 0)
	kind, level := s.Uint(), uint64(None)
	filled := func() []byte {
		value := s.Bytes()
		s.Require(len(value) > 0)
		return value
	}
	for ; pairs > 1; pairs-- {
		start := s.Offset()
		key := s.Uint()
		field := fieldSet(1) << (key - 1)
		if key > lastKey {
			return rare, malformed("field %d is unknown: %w", key, ErrUnknownForm)
		} else if !s.Require(field > r.fields) {
			break
		}
		switch r.fields |= field; field {
		case hasSeen:
			r.seenAt = extentOf(filled(), &s)
		case hasList:
			r.listAt = extentOf(filled(), &s)
		case hasLevel:
			level = s.Uint()
			s.Require(level > 0)
		case hasCanShare, hasNoHistory, hasRelay, hasOverridesPast, hasLearner, hasHeritable:
			s.True()
		case hasChain:
			rare.chain = filled()
		case hasNotice:
			rare.notice = filled()
		case hasBasis:
			rare.basis = filled()
		case hasRules:
			rare.rules = s.Uint()
			s.Require(rare.rules > 0)
		case hasLease:
			rare.lease = s.Uint()
			s.Require(rare.lease <= uint64(NoLease) && LeaseSeconds(rare.lease).valid())
		case hasOwners:
			rare.owners = filled()
		case hasTrustees:
			rare.trustees = filled()
		case hasAmong:
			rare.among = filled()
		case hasNeed:
			rare.need = s.Uint()
			s.Require(rare.need > 0 && rare.need <= MaxTrustees)
		case hasNumber:
			rare.number = s.Uint()
			s.Require(rare.number > 0)
		case hasRound:
			rare.round = s.Uint()
			s.Require(rare.round > 0)
		case hasUntil:
			rare.until = s.Uint()
			s.Require(rare.until > 0 && rare.until <= uint64(maxEndDate))
		case hasApprovals:
			rare.approvals = filled()
			rare.approvalsAt = extent{uint32(start), uint32(s.Offset())}
		default:
			if id := filled(); len(id) > 0 && (len(id) != idSize || [idSize]byte(id) == [idSize]byte{}) {
				return rare, malformed("field %d is not an ID", key)
			}
		}
	}
	switch err := s.Close(); {
	case err != nil:
		return rare, malformed("%w", err)
	case kind < uint64(KindGenesis) || kind >= uint64(len(kindNames)):
		return rare, malformed("kind %d is unknown: %w", kind, ErrUnknownForm)
	case level >= uint64(len(levelsByCode)):
		return rare, malformed("level %d is unknown: %w", level, ErrUnknownForm)
	}
	r.kind, r.level = Kind(kind), levelsByCode[level]
	return rare, nil
}

// extentOf locates the value that s has just read.
func extentOf(value []byte, s *codec.Scanner) extent {
	return extent{uint32(s.Offset() - len(value)), uint32(s.Offset())}
}

func (r *Record) decodeRare(rare rawRareFields, parse proofParsers) (err error) {
	var charter *charterFields
	if r.kind == KindGenesis || r.kind == KindSuccession {
		if charter, err = r.decodeCharter(rare); err != nil {
			return err
		}
	}
	switch {
	case r.kind == KindSuccession && rare.rules != 0 && rare.rules != RulesWithMembers:
		return malformed("a succession names no rule set but %d", RulesWithMembers)
	case r.kind == KindSuccession:
		r.rare = &rareFields{charter: charter, rules: rare.rules}
	case r.kind == KindPolicy:
		r.rare = &rareFields{}
		r.rare.policy, err = r.decodePolicy(rare)
	case r.kind == KindRoster:
		r.rare = &rareFields{}
		if rare.chain != nil {
			if r.rare.chain, err = parse.chain(rare.chain); err != nil {
				return malformed("%w", err)
			}
		}
		r.rare.roster, err = r.decodeRoster(rare)
	case r.ByHosts():
		r.rare = &rareFields{until: EndDate(rare.until)}
		r.rare.motion, err = r.decodeMotion(rare)
	case rare.chain != nil && rare.notice != nil:
		return malformed("a retire has a chain or a notice, not both")
	case rare.until != 0:
		r.rare = &rareFields{until: EndDate(rare.until)}
	case r.kind == KindSetting:
		r.rare = &rareFields{lease: LeaseSeconds(rare.lease), rules: rare.rules}
	case rare.chain != nil:
		chain, err := parse.chain(rare.chain)
		if err != nil {
			return malformed("%w", err)
		}
		r.rare = &rareFields{rules: rare.rules, chain: chain, charter: charter}
	case rare.notice != nil:
		notice, err := parse.notice(rare.notice)
		if err != nil {
			return malformed("%w", err)
		}
		r.rare = &rareFields{chain: notice.Chain(), notice: &notice}
	}
	return err
}
