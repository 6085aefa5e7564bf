// Package layout says what each entry of a peer's store is. Old homes must go on opening, so a tag never changes its number.
package layout

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Tag says what an entry is. Every entry in the store has a short meta part, which is all
// that is read at the start. It begins with a tag and the ID of a space.
type Tag uint8

// The tags.
const (
	// TagRecord has an authority record as its body.
	TagRecord Tag = iota + 1
	// TagItem has what the index needs, and how it arrived. Its body is the item and then its blobs.
	TagItem
	// TagJoin has the peers that a link or a notice named.
	TagJoin
	// TagWitness has the incarnation of the store in which the space caught up.
	TagWitness
	// TagSaved and TagReplicated have the IDs of this node's writes that are so.
	TagSaved
	TagReplicated
	// TagEmptied has a former host that has handed over all it held.
	TagEmptied
	// TagPendingRecord is a TagRecord that is yet to be confirmed, and TagConfirmed has the IDs of those that have been.
	TagPendingRecord
	TagConfirmed
	// TagHeldRecord has as its body a record that an earlier version kept out of the graph. TagDismissed has the IDs of void records that were declined.
	TagHeldRecord
	TagDismissed
	// TagArrival says how the items after it came, and TagLeased that the lease has come back. They are only read.
	TagArrival
	TagLeased
	// TagTrustedRecord is a TagPendingRecord that came from this node's user, or with its first copy of the space.
	TagTrustedRecord
	// TagNewcomers is passed over.
	TagNewcomers
	// TagOverride is passed over.
	TagOverride
	// TagBareItem is a TagItem whose body is the item alone. TagBlobs has its ID, and its blobs as the body.
	TagBareItem
	TagBlobs
	// TagStrippedItem is a TagBareItem, and then the Ref of the TagItem that it replaces.
	TagStrippedItem
	// TagPledged has a document for which a receipt was given, and TagPinned one and whether it is pinned.
	TagPledged
	TagPinned
	// TagEnacted has a scope, and an erasure of it that is in force.
	TagEnacted
	// TagAllReplicatedBut says that this node's items before it are replicated, but for those that it lists.
	TagAllReplicatedBut
	// TagLinking has a scope, and an erasure of it that only links versions past its targets.
	TagLinking
	// TagShown has a scope, a host and a document that it previewed. Its body is that document's heads.
	TagShown
	// TagReleased says whether this host serves on its operator's word.
	TagReleased
	// TagVote has a vote.
	TagVote
	// TagLate has a late record's ID, and its recordStatus.
	TagLate
	// TagHeldBy has a time, in Unix seconds, by which all the entries before it were here.
	TagHeldBy
	// TagDatedReceipt has a signer, a time and a protocol.Dated.
	TagDatedReceipt
	// TagUnchecked has the groups of hosts none of which has answered.
	TagUnchecked
	// TagDoubted has the IDs of records that were stored as trusted, and are not. It is only read.
	TagDoubted
	// TagAlleged has the end date that has come by another member's clock alone, or zero.
	TagAlleged
	// TagRecordCopy has the Ref of a record's first entry, and that record as its body.
	TagRecordCopy
	// TagViewKept has a scope and a signer that was revoked, whose earlier items stay in view until a TagViewEnded for that scope.
	TagViewKept
	TagViewEnded
	// TagOwnMilestone and TagTheirMilestone have a host in place of a space. They are passed over.
	TagOwnMilestone
	TagTheirMilestone
	// TagRetiring has a device that this one has retired in place of a space, and the incarnation of the store. It is only skipped.
	TagRetiring
	// TagUnshared says whether the space was made here and has met no other peer.
	TagUnshared
	// TagKeptLease has a freshness.KeptLease.
	TagKeptLease
	// TagVanished says whether the store has lost entries since the space was last current.
	TagVanished
	// TagRevocationCame has a revocation, and its RevocationArrival.
	TagRevocationCame
	// TagElection has this host's latest election.Pledge.
	TagElection
	// TagSignedUnproven has the rosters whose successors this host signed with no proof.
	TagSignedUnproven
	// TagRunKey has a fellow host, and the run key with which it has just been heard.
	TagRunKey
	// TagPutOff has the grants to keep, and then the notice, of a retirement whose signing was put off.
	TagPutOff
	// TagSpacer has the Ref of a record's first entry, and a body of zeros that keeps the next copy out of that one's sectors. It is passed over.
	TagSpacer
	// TagMoment has a clocks.Stopwatch, a momentKind and what that calls for.
	TagMoment
	// TagKeptDate has the arrival of a version that was archived before a lease had followed it.
	TagKeptDate
	// TagRaise has a record that starts rules which this node did not know.
	TagRaise
	// TagRemade has a version of this node's that was never sent, and the Placed that stands for it.
	TagRemade
	// TagNotice has the hash of a notice of retirement in place of a space, and the clocks.Sample at which this device made it.
	TagNotice
)

// Stored is an item in the store. Read back from meta, the item has no Raw,
// Heads, Blobs or Sealed.
type Stored struct {
	Item          *item.Item
	Ref           store.Ref
	RawSize, Size uint32
	// Holding is inline or bare.
	Holding Holding
	// Direct, Counted and Returned are as in an entry.
	Direct, Counted, Returned bool
}

// Meta begins an entry's meta part, with room for so many more bytes.
func Meta(tag Tag, space authority.SpaceID, room int) []byte {
	return flat.AppendKey(append(make([]byte, 0, 33+room), byte(tag)), space)
}

// JoinMark returns a [TagJoin].
func JoinMark(space authority.SpaceID, peers []identity.DeviceID) []byte {
	return flat.AppendKeys(Meta(TagJoin, space, 0), peers)
}

// WitnessMark returns a [TagWitness].
func WitnessMark(space authority.SpaceID, incarnation [16]byte) []byte {
	return append(Meta(TagWitness, space, 16), incarnation[:]...)
}

// ReleaseMark returns a [TagReleased].
func ReleaseMark(space authority.SpaceID, released bool) []byte {
	return flat.AppendBool(Meta(TagReleased, space, 1), released)
}

// StateMark returns a mark that lists some IDs.
func StateMark[ID flat.Key](tag Tag, space authority.SpaceID, ids []ID) []byte {
	return flat.AppendKeys(Meta(tag, space, 2+32*len(ids)), ids)
}

// EmptiedMark returns a [TagEmptied].
func EmptiedMark(space authority.SpaceID, host identity.DeviceID) []byte {
	return flat.AppendKey(Meta(TagEmptied, space, 32), host)
}

// Meta returns the item's meta part.
func (st Stored) Meta() []byte {
	it, tag := st.Item, TagItem
	if st.Holding == Bare {
		tag = TagBareItem
	}
	const fixed, arrival = 192, 192 // The caller appends the second.
	b := append(Meta(tag, it.Space, fixed+arrival+32*(len(it.Grants)+len(it.Parents)+len(it.Needs))), it.KindByte())
	b = flat.AppendKey(flat.AppendKey(flat.AppendKey(b, it.ID), it.Scope), it.Author)
	b = binary.BigEndian.AppendUint64(b, it.Rank)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, st.RawSize), st.Size)
	b = flat.AppendKey(b, it.Epoch)
	if it.Kind == item.Envelope {
		b = flat.AppendKey(b, it.To)
	} else {
		b = flat.AppendKey(b, it.Resource)
	}
	return flat.AppendKeys(flat.AppendKeys(flat.AppendKeys(b, it.Grants), it.Parents), it.Needs)
}

// ReadStored reads a meta part, from after its space.
func ReadStored(r *flat.Reader, space authority.SpaceID, ref store.Ref) Stored {
	it := new(item.Item)
	it.Space = space
	it.SetKindByte(r.Uint8())
	it.ID, it.Scope, it.Author, it.Rank = r.Key(), r.Key(), r.Key(), r.Uint64()
	st := Stored{Item: it, Ref: ref, RawSize: r.Uint32(), Size: r.Uint32()}
	it.Epoch = r.Key()
	if it.Kind == item.Envelope {
		it.To = r.Key()
	} else {
		it.Resource = r.Key()
	}
	it.Grants = flat.Keys[authority.RecordID](r)
	it.Parents, it.Needs = flat.Keys[item.ID](r), flat.Keys[item.ID](r)
	return st
}

// Holding is where an item's blobs are.
type Holding uint8

// The places.
const (
	// Inline blobs are in the item's own entry in the store.
	Inline Holding = iota
	// Bare is an item whose blobs are not here.
	Bare
	// Borrowed blobs are in an entry of their own. They can be dropped, until this node gives a receipt for their document.
	Borrowed
)

// MayBeRemark goes by the meta, which lacks the nonce.
func (st Stored) MayBeRemark() bool {
	it := st.Item
	return it.Kind == item.Version && st.Size == st.RawSize && len(it.Parents)+len(it.Needs) == 0 && it.Epoch != item.ID{}
}
