package mesh

import (
	"errors"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// request asks a community peer for one thing; exactly one field is set. Each request gets one
// reply, in order, except that after Answer, Detoured, Carry or Bridged the connection carries a splice.
//
// In a request, a reply and a push, a peer skips an unknown field whose key is [codec.FirstSkippable] or more.
type request struct {
	// Ping asks for the digest of the directory.
	Ping *detail `cbor:"1,keyasint,omitempty"`
	// Had may go with the Ping of an attached device. It names the notices that it has handled since the last.
	Had []tag `cbor:"10,keyasint,omitempty"`
	// Compare asks for the listings in the buckets that differ.
	Compare *comparison `cbor:"2,keyasint,omitempty"`
	// Tell passes gossip on. The reply has the peer's own listing.
	Tell []listing `cbor:"3,keyasint,omitempty"`
	// Voucher may go with Tell. Vouch asks for one.
	Voucher *voucher `cbor:"17,keyasint,omitempty"`
	Vouch   bool     `cbor:"18,keyasint,omitempty"`
	// Host asks for the peer's card, provided that it would host a space of these owners.
	Host *hostQuery `cbor:"4,keyasint,omitempty"`
	// Credentials may go with Host.
	Credentials *credentials `cbor:"129,keyasint,omitempty"`
	// Card asks for a person's card.
	Card *identity.PersonID `cbor:"5,keyasint,omitempty"`
	// Put leaves parcels in mailboxes.
	Put []parcel `cbor:"6,keyasint,omitempty"`
	// Attach asks for the contents of the caller's mailbox, now and as they arrive.
	Attach *attachment `cbor:"7,keyasint,omitempty"`
	// Counted goes with the Attach of a device's first link, so that each device is counted once.
	Counted bool `cbor:"128,keyasint,omitempty"`
	// Spread, from an attached device, asks whether its person's other home peers have the lists that this one has.
	Spread bool `cbor:"131,keyasint,omitempty"`
	// Splice asks to be joined to an attached device.
	Splice *spliceTarget `cbor:"8,keyasint,omitempty"`
	// Answer takes a call: this connection is the other half of that splice.
	Answer *callToken `cbor:"9,keyasint,omitempty"`
	// Health asks for the peer's report on itself.
	Health bool `cbor:"11,keyasint,omitempty"`
	// CallBack asks the peer to dial the caller at this address, which must be the one in its listing.
	CallBack string `cbor:"19,keyasint,omitempty"`
	// Expel passes expulsions on. The reply has the peer's.
	Expel *expelQuery `cbor:"12,keyasint,omitempty"`
	// WriteOff does the same for write-offs.
	WriteOff *writeOffQuery `cbor:"23,keyasint,omitempty"`
	// Spaces has inquiries, each of which asks for the fingerprint of one space. Public asks for those of the public documents whose IDs start so.
	Spaces [][]byte `cbor:"15,keyasint,omitempty"`
	Public *[2]byte `cbor:"14,keyasint,omitempty"`
	// MorePublic may go with Public, and has further prefixes.
	MorePublic [][2]byte `cbor:"130,keyasint,omitempty"`
	// Detour asks to be joined to a community peer, and Detoured tells that peer so.
	Detour   *identity.DeviceID `cbor:"20,keyasint,omitempty"`
	Detoured bool               `cbor:"21,keyasint,omitempty"`
	// Rosters has queries, each for a page of one space's rosters. It is the only request that a detour carries.
	Rosters [][]byte `cbor:"22,keyasint,omitempty"`
	// Carry asks to be joined to a community peer for any protocol, as by a bridge.
	Carry *identity.DeviceID `cbor:"24,keyasint,omitempty"`
	// Bridged says that the rest of the connection carries a caller of a bridge, or one under cover.
	Bridged bool `cbor:"30,keyasint,omitempty"`
	// Members is about the cooperative's list of members.
	Members *membersQuery `cbor:"31,keyasint,omitempty"`
	// Places asks a team's host which of some places in the team have ended.
	Places *placesQuery `cbor:"32,keyasint,omitempty"`
	// Custody goes with Members.
	Custody *custodyQuery `cbor:"132,keyasint,omitempty"`
}

type comparison struct {
	_       struct{} `cbor:",toarray"`
	Detail  detail
	Buckets [bucketCount]digest
}

type hostQuery struct {
	_      struct{}            `cbor:",toarray"`
	Owners []identity.PersonID // none, to get the card whatever the policy
}

type attachment struct {
	_      struct{} `cbor:",toarray"`
	Chain  []byte   // must end at the key of the connection
	Have   []tag    // parcels not to send
	Splice bool     // the device takes calls
}

// reply answers a request or, on an attached connection, carries a Push.
type reply struct {
	Refusal  refusal   `cbor:"1,keyasint,omitempty"`
	Digest   digest    `cbor:"2,keyasint,omitempty"`
	Buckets  bucketSet `cbor:"3,keyasint,omitempty"`
	Listings []listing `cbor:"4,keyasint,omitempty"`
	Card     []byte    `cbor:"5,keyasint,omitempty"`
	Holds    []tag     `cbor:"6,keyasint,omitempty"` // the mailbox's card and lists
	Push     *push     `cbor:"7,keyasint,omitempty"`
	Health   []byte    `cbor:"8,keyasint,omitempty"`
	// Expulsions is the digest of those that the peer knows of, in a reply to gossip. Expelled lists them.
	Expulsions digest      `cbor:"9,keyasint,omitempty"`
	Expelled   []expulsion `cbor:"10,keyasint,omitempty"`
	// WriteOffs and WrittenOff are the same for write-offs.
	WriteOffs  digest     `cbor:"16,keyasint,omitempty"`
	WrittenOff []writeOff `cbor:"17,keyasint,omitempty"`

	Fingerprints [][16]byte `cbor:"11,keyasint,omitempty"`
	Voucher      *voucher   `cbor:"12,keyasint,omitempty"`
	// Leaving is set in the reply to a Put if the peer is being drained, which the directory may not say yet.
	Leaving bool `cbor:"13,keyasint,omitempty"`
	// Reached is set in the reply to a CallBack that got through.
	Reached bool `cbor:"14,keyasint,omitempty"`
	// Pages answers Rosters, in the same order.
	Pages [][]byte `cbor:"15,keyasint,omitempty"`
	// MemberList is the digest of the list of members, in a reply to gossip, a ping or an attachment.
	MemberList uint64         `cbor:"30,keyasint,omitempty"`
	Members    *membersAnswer `cbor:"31,keyasint,omitempty"`
	// Ended answers Places.
	Ended   [][32]byte     `cbor:"32,keyasint,omitempty"`
	Custody *custodyAnswer `cbor:"132,keyasint,omitempty"`
}

// push is what a home peer tells an attached device unasked.
type push struct {
	Parcels []parcel `cbor:"1,keyasint,omitempty"`
	// Drained says that the device has now been sent the whole mailbox.
	Drained bool `cbor:"2,keyasint,omitempty"`
	// Outline is the digest of the directory's outline, which has changed.
	Outline digest     `cbor:"3,keyasint,omitempty"`
	Call    *callToken `cbor:"4,keyasint,omitempty"`
}

// refusal is a peer's reason for saying no. It is a code, so no stranger's words reach a user.
type refusal uint8

const (
	errAbsent refusal = iota + 1
	errFull
	errPolicy
	errStorage
	errUnsupported
)

func (r refusal) Error() string {
	switch r {
	case errAbsent:
		return "the peer has nothing under that key"
	case errFull:
		return "the peer has no room"
	case errPolicy:
		return "the peer's operator does not allow it"
	case errStorage:
		return "the peer cannot write to its disk"
	case errUnsupported:
		return "the peer's release does not know the request"
	}
	return "the peer refused"
}

func (r *reply) err() error {
	if r.Refusal == 0 {
		return nil
	}
	return r.Refusal
}

func refused(err error) bool {
	_, ok := errors.AsType[refusal](err)
	return ok
}

var errProtocol = errors.New("the peer broke the mesh protocol")

func send(c *wire.Conn, message any) error { return c.WriteFrame(codec.Marshal(message)) }

func receive[T request | reply](c *wire.Conn) (*T, error) {
	frame, err := c.ReadFrame()
	if err != nil {
		return nil, err
	}
	message := new(T)
	return message, codec.UnmarshalGrowing(frame, message)
}

// batchOf returns as many of the first parcels as go in one message.
func batchOf(parcels []*stored) []*stored {
	size := 0
	for i, p := range parcels {
		if i == maxBatchParcels || size > maxBatchBytes {
			return parcels[:i]
		}
		size += len(p.body)
	}
	return parcels
}
