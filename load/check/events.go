package check

import (
	"encoding/binary"

	"harborline/load/check/history"
)

// key is the start of an ID. IDs are hashes or public keys that nobody in a
// run grinds, so 64 bits tell them apart.
type key = uint64

func keyOf[K ~[32]byte](id K) key {
	raw := [32]byte(id)
	return binary.BigEndian.Uint64(raw[:])
}

// The events of a history, with what each keeps in A, B, C and its data.
const (
	// About the machine.
	evRecordBytes history.Kind = iota + 1 // data: a record, once a machine
	evItemBytes                           // data: an item, once a machine
	evWrote                               // data: a Write
	evErasing                             // data: an Erasure
	evMismatch                            // A: device, B: version
	evRevoked                             // A: device, B: record, C: confirmed

	// About one life of one peer.
	evStart     // C: life flags, data: device ID
	evStop      //
	evSynced    // A: the highest ref that an fsync covered
	evUnread    // data: what the recorder could not decode
	evApplied   // A: record, B: ref
	evStored    // A: item, B: ref, C: replayed
	evErased    // A: space, B: scope
	evListed    // as evStored, for an item without its blobs
	evEvicted   // A: item whose blobs were dropped
	evDestroyed // A: item that an erasure took
	evForgotten // A: item without blobs that is no longer listed
	evParked    // A: space, C: unparked
	evAccepted  // A: from, B: item of a receipt

	// Frames seen by the transport. A is the receiver.
	evSentItem    // B: item, C: send flags
	evSentRecords // data: fingerprints of records
	evSentHeads   // data: records
	evSentScope   // B: scope of a digest, hint or request
	evSentSpace   // B: space
	evSentReceipt // B: item
	evSentForward // B: item that a relay is to pass on
	evSentWord    // B: a record of a vote or a confirmation, once the peer has parked any space
	evSentDate    // B: item of a dated receipt that is shown

	// Answers that claimed to be current. A is when the question was asked, and the data starts with its scope.
	evSaidInSync //
	evSaidList   // data: the versions, and the documents that it showed as deleted
	evSaidText   // data: the version
	evSaidAbsent // data: a hash of the path
	evSaidAccess // data: the heads
)

// Flags of evStart, evStored, evSentItem and evRevoked.
const (
	flagCommunity = 1 << iota
	flagWiped
	flagReplayed
	flagFetched    // the item came from another peer
	flagWrongBytes // the blobs were not the ones that the item accounts for
	flagPlaintext  // the frame held Marker
	flagConfirmed
	flagLight
	flagUnfinished // a piece that more follow
	flagUnparked
	flagStray // a piece whose receiver was not sent the first
)

func flagIf(on bool, flag uint32) uint32 {
	if on {
		return flag
	}
	return 0
}
