// Package votes is the signed evidence of what a space's hosts held, and when.
// It has no clock and does no I/O.
//
// A vote says "I hold the past of these heads", so one vote speaks for every record in that past.
// From a [Book] of them any peer can tell:
//
//  1. that most hosts had a record, and by when;
//  2. that most hosts had someone's removal before they had a record of theirs. No majority
//     can then have confirmed that record, or ever will, and it is void.
package votes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
)

const domain = "vote"

// Vote is one device's statement about its copy of a space's records. It must not change once it is signed.
type Vote struct {
	Voter identity.DeviceID
	// Serial orders a voter's votes, and Follows is that of the one before, or zero.
	Serial, Follows uint64
	// Disk changes when the voter's store is lost or restored.
	Disk uint64
	// At is what the voter's clock read, and Run names its last start.
	At  time.Time
	Run clocks.Run
	// Among are the hosts that the voter knew to be confirmed.
	Among HostsDigest
	// Heads are durable on the voter, with their past.
	Heads []authority.RecordID
	// Withheld came after the voter had their signers' removal, and Void are those that it knows to be void.
	Withheld, Void []authority.RecordID
	// Partial is set if those two lists were cut short.
	Partial bool
	// Adopts is set if the voter knows that a record can be late by an adoption. A stored vote from an earlier release lacks it.
	Adopts    bool
	Signature [64]byte
}

// The bits of the byte that ends a vote's body.
const (
	partialFlag = 1 << iota
	adoptsFlag
)

func (v *Vote) flags() (flags byte) {
	if v.Partial {
		flags |= partialFlag
	}
	if v.Adopts {
		flags |= adoptsFlag
	}
	return flags
}

// HostsDigest stands for a set of hosts.
type HostsDigest [16]byte

// UnknownHosts stands for no set of hosts, so a vote that names it opposes nothing. It is for a store that was filled after its host's dismissal.
var UnknownHosts HostsDigest

// DigestOf returns the digest of some hosts, given in any order.
func DigestOf(hosts []identity.DeviceID) HostsDigest {
	sum := sha256.Sum256(flat.AppendKeys(nil, codec.SortIDs(slices.Clone(hosts))))
	return HostsDigest(sum[:])
}

// Sign returns v as a device's vote in a space. It sorts the lists, and keeps them within [MaxListed].
func Sign(voter *identity.Device, space authority.SpaceID, v Vote) *Vote {
	bounded := func(ids []authority.RecordID) []authority.RecordID {
		v.Partial = v.Partial || len(ids) > MaxListed
		return codec.SortIDs(slices.Clone(ids[:min(len(ids), MaxListed)]))
	}
	v.Withheld = bounded(v.Withheld)
	v.Void = bounded(v.Void)
	v.Voter, v.At = voter.ID(), time.Unix(0, v.At.UnixNano())
	v.Signature = voter.Sign(domain, v.signed(space))
	return &v
}

// Verify reports whether the voter signed it, for this space.
func (v *Vote) Verify(space authority.SpaceID) bool {
	return identity.Verify(v.Voter, domain, v.signed(space), v.Signature)
}

func (v *Vote) signed(space authority.SpaceID) []byte {
	return v.appendBody(flat.AppendKey(nil, space))
}

func (v *Vote) appendBody(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(flat.AppendKey(b, v.Voter), v.Serial), v.Follows)
	b = binary.BigEndian.AppendUint64(b, v.Disk)
	b = binary.BigEndian.AppendUint64(b, uint64(v.At.UnixNano()))
	b = append(binary.BigEndian.AppendUint32(b, uint32(v.Run)), v.Among[:]...)
	return append(flat.AppendKeys(flat.AppendKeys(flat.AppendKeys(b, v.Heads), v.Withheld), v.Void), v.flags())
}

// AppendTo encodes the vote.
func (v *Vote) AppendTo(b []byte) []byte { return append(v.appendBody(b), v.Signature[:]...) }

// Size returns the length of its encoding.
func (v *Vote) Size() int { return MinSize + 32*(len(v.Heads)+len(v.Withheld)+len(v.Void)) }

// Read decodes one, and does not verify it.
func Read(r *flat.Reader) *Vote {
	v := &Vote{Voter: r.Key(), Serial: r.Uint64(), Follows: r.Uint64(), Disk: r.Uint64(), At: time.Unix(0, int64(r.Uint64()))}
	v.Run = clocks.Run(r.Uint32())
	copy(v.Among[:], r.Take(len(v.Among)))
	v.Heads, v.Withheld, v.Void = flat.Keys[authority.RecordID](r), flat.Keys[authority.RecordID](r), flat.Keys[authority.RecordID](r)
	flags := r.Flags(partialFlag | adoptsFlag)
	v.Partial, v.Adopts = flags&partialFlag != 0, flags&adoptsFlag != 0
	copy(v.Signature[:], r.Take(len(v.Signature)))
	return v
}

func lists(sorted []authority.RecordID, id authority.RecordID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, codec.CompareIDs)
	return found
}

// legible reports whether g has all that the voter had. Until then a vote shows nothing: what is missing may be a cut.
func (v *Vote) legible(g *authority.Graph) bool {
	return !slices.ContainsFunc(v.Heads, func(id authority.RecordID) bool { return !g.Has(id) })
}

// Covers reports whether the voter had a record, as far as g shows.
func (v *Vote) Covers(g *authority.Graph, id authority.RecordID) bool { return g.Covers(v.Heads, id) }

// supports reports whether the voter had a record, and before any removal of its signer.
func (v *Vote) supports(g *authority.Graph, id authority.RecordID) bool {
	return v.legible(g) && v.Covers(g, id) && !lists(v.Withheld, id) && !lists(v.Void, id) &&
		(!v.Partial || !g.IsVoid(id) && len(g.Enders(g.Record(id))) == 0)
}

// opposes reports whether the voter had ender before the record that ender makes late, and will never support that.
func (v *Vote) opposes(g *authority.Graph, id, ender authority.RecordID) bool {
	return v.supports(g, ender) && (!v.Covers(g, id) || lists(v.Withheld, id))
}
