package replicate

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Every entry in the store has a short meta part, which is all that is read at
// the start. It begins with one of these tags and the ID of a space.
type metaTag uint8

const (
	// tagRecord has an authority record as its body.
	tagRecord metaTag = iota + 1
	// tagItem has what the index needs, and how it arrived. Its body is the item and then its blobs.
	tagItem
	// tagJoin has the peers that a link or a notice named.
	tagJoin
	// tagWitness has the incarnation of the store in which the space caught up.
	tagWitness
	// tagSaved and tagReplicated have the IDs of this node's writes that are so.
	tagSaved
	tagReplicated
	// tagEmptied has a former host that has handed over all it held.
	tagEmptied
	// tagPendingRecord is a tagRecord that is yet to be confirmed, and tagConfirmed has the IDs of those that have been.
	tagPendingRecord
	tagConfirmed
	// tagHeldRecord has as its body a record that an earlier version kept out of the graph. tagDismissed has the IDs of void records that were declined.
	tagHeldRecord
	tagDismissed
	// tagArrival says how the items after it came, and tagLeased that the lease has come back. They are only read.
	tagArrival
	tagLeased
	// tagTrustedRecord is a tagPendingRecord that came from this node's user, or with its first copy of the space.
	tagTrustedRecord
	// tagNewcomers is passed over.
	tagNewcomers
	// tagOverride is passed over.
	tagOverride
	// tagBareItem is a tagItem whose body is the item alone. tagBlobs has its ID, and its blobs as the body.
	tagBareItem
	tagBlobs
	// tagStrippedItem is a tagBareItem, and then the Ref of the tagItem that it replaces.
	tagStrippedItem
	// tagPledged has a document for which a receipt was given, and tagPinned one and whether it is pinned.
	tagPledged
	tagPinned
	// tagEnacted has a scope, and an erasure of it that is in force.
	tagEnacted
	// tagAllReplicatedBut says that this node's items before it are replicated, but for those that it lists.
	tagAllReplicatedBut
	// tagLinking has a scope, and an erasure of it that only links versions past its targets.
	tagLinking
	// tagShown has a scope, a host and a document that it previewed. Its body is that document's heads.
	tagShown
	// tagReleased says whether this host serves on its operator's word.
	tagReleased
	// tagVote has a vote.
	tagVote
	// tagLate has a late record's ID, and its recordStatus.
	tagLate
	// tagHeldBy has a time, in Unix seconds, by which all the entries before it were here.
	tagHeldBy
	// tagDatedReceipt has a signer, a time and a protocol.Dated.
	tagDatedReceipt
	// tagUnchecked has the groups of hosts none of which has answered.
	tagUnchecked
	// tagDoubted has the IDs of records that were stored as trusted, and are not. It is only read.
	tagDoubted
	// tagAlleged has the end date that has come by another member's clock alone, or zero.
	tagAlleged
	// tagRecordCopy has the Ref of a record's first entry, and that record as its body.
	tagRecordCopy
	// tagViewKept has a scope and a signer that was cut, whose earlier items stay in view until a tagViewEnded for that scope.
	tagViewKept
	tagViewEnded
	// tagOwnMilestone and tagTheirMilestone have a host in place of a space. They are passed over.
	tagOwnMilestone
	tagTheirMilestone
	// tagRetiring has a device that this one has retired in place of a space, and the incarnation of the store. It is only skipped.
	tagRetiring
	// tagUnshared says whether the space was made here and has met no other peer.
	tagUnshared
	// tagKeptLease has a freshness.KeptLease.
	tagKeptLease
	// tagVanished says whether the store has lost entries since the space was last current.
	tagVanished
	// tagCutCame has a cut, and its cutArrival.
	tagCutCame
	// tagElection has this host's latest election.Pledge.
	tagElection
	// tagSignedUnproven has the rosters whose successors this host signed with no proof.
	tagSignedUnproven
	// tagRunKey has a fellow host, and the run key with which it has just been heard.
	tagRunKey
	// tagPutOff has the grants to keep, and then the notice, of a retirement whose signing was put off.
	tagPutOff
	// tagSpacer has the Ref of a record's first entry, and a body of zeros that keeps the next copy out of that one's sectors. It is passed over.
	tagSpacer
	// tagMoment has a clocks.Stopwatch, a momentKind and what that calls for.
	tagMoment
	// tagKeptDate has the arrival of a version that was archived before a lease had followed it.
	tagKeptDate
)

// stored is an item in the store. Read back from meta, the item has no Raw,
// Heads, Blobs or Sealed.
type stored struct {
	item          *item.Item
	ref           store.Ref
	rawSize, size uint32
	// holding is inline or bare.
	holding holding
	// direct, counted and returned are as in an entry.
	direct, counted, returned bool
}

func meta(tag metaTag, space authority.SpaceID, room int) []byte {
	return flat.AppendKey(append(make([]byte, 0, 33+room), byte(tag)), space)
}

func joinMark(space authority.SpaceID, peers []identity.DeviceID) []byte {
	return flat.AppendKeys(meta(tagJoin, space, 0), peers)
}

func witnessMark(space authority.SpaceID, incarnation [16]byte) []byte {
	return append(meta(tagWitness, space, 16), incarnation[:]...)
}

func releaseMark(space authority.SpaceID, released bool) []byte {
	return flat.AppendBool(meta(tagReleased, space, 1), released)
}

func stateMark[ID flat.Key](tag metaTag, space authority.SpaceID, ids []ID) []byte {
	return flat.AppendKeys(meta(tag, space, 2+32*len(ids)), ids)
}

func emptiedMark(space authority.SpaceID, host identity.DeviceID) []byte {
	return flat.AppendKey(meta(tagEmptied, space, 32), host)
}

func (st stored) meta() []byte {
	it, tag := st.item, tagItem
	if st.holding == bare {
		tag = tagBareItem
	}
	b := append(meta(tag, it.Space, 192+32*(len(it.Grants)+len(it.Parents)+len(it.Needs))), it.KindByte())
	b = flat.AppendKey(flat.AppendKey(flat.AppendKey(b, it.ID), it.Scope), it.Author)
	b = binary.BigEndian.AppendUint64(b, it.Rank)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, st.rawSize), st.size)
	b = flat.AppendKey(b, it.Epoch)
	if it.Kind == item.Envelope {
		b = flat.AppendKey(b, it.To)
	} else {
		b = flat.AppendKey(b, it.Resource)
	}
	return flat.AppendKeys(flat.AppendKeys(flat.AppendKeys(b, it.Grants), it.Parents), it.Needs)
}

func readStored(r *flat.Reader, space authority.SpaceID, ref store.Ref) stored {
	it := new(item.Item)
	it.Space = space
	it.SetKindByte(r.Uint8())
	it.ID, it.Scope, it.Author, it.Rank = r.Key(), r.Key(), r.Key(), r.Uint64()
	st := stored{item: it, ref: ref, rawSize: r.Uint32(), size: r.Uint32()}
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
