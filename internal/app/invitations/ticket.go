package invitations

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/links"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

const ticketPrefix = "hlinvite1"

// ticket is an invitation's link: a secret, and how to get it to the one device
// that can redeem it. It gives nobody's name or whereabouts.
type ticket struct {
	ticketBody
	// Space is set only for a source, and the seeds are then its hosts. The source so calls them while it
	// is being let in. Both follow from the alias's key, which is in the link anyway, and is used for nothing else.
	Space authority.SpaceID
}

// ticketBody is all that a ticket without a space encodes.
type ticketBody struct {
	_       struct{} `cbor:",toarray"`
	Secret  ticketSecret
	Source  bool
	Expires int64 // Unix seconds
	Person  identity.PersonID
	Device  identity.DeviceID
	Key     identity.EncryptionKey
	// Seeds let a newcomer find the network.
	Seeds []links.Host
}

type ticketSecret [16]byte

// ID is the hash of a secret, which is all that either side keeps.
type ID string

func (s ticketSecret) id() ID {
	sum := sha256.Sum256(slices.Concat([]byte(ticketPrefix), s[:]))
	return ID(hex.EncodeToString(sum[:len(s)]))
}

// ticketWithSpace is the encoding of a ticket that names its space.
type ticketWithSpace struct {
	_     struct{} `cbor:",toarray"`
	Body  ticketBody
	Space authority.SpaceID
}

func (t ticket) namesSpace() bool { return t.Space != authority.SpaceID{} }

func (t ticket) String() string {
	if t.namesSpace() {
		return codec.Armor(ticketPrefix, codec.Marshal(ticketWithSpace{Body: t.ticketBody, Space: t.Space}))
	}
	return codec.Armor(ticketPrefix, codec.Marshal(t.ticketBody))
}

func unmarshalTicket(raw []byte) (t ticket, err error) {
	var long ticketWithSpace
	if codec.Unmarshal(raw, &long) == nil && long.Body.Source && long.Space != (authority.SpaceID{}) {
		return ticket{long.Body, long.Space}, nil
	}
	err = codec.Unmarshal(raw, &t.ticketBody)
	return t, err
}

func (t ticket) Expiry() time.Time { return time.Unix(t.Expires, 0).UTC() }

// IsTicket reports whether a text holds something meant as an invitation.
func IsTicket(text string) bool { return codec.Mentions(ticketPrefix, text) }

// ParseTicket reads an invitation, alone or in the message that it came in.
func ParseTicket(text string) (t ticket, err error) {
	raw, err := codec.Find(ticketPrefix, text)
	if err == nil {
		t, err = unmarshalTicket(raw)
	}
	if err == nil {
		err = links.CheckSeeds(t.Seeds)
	}
	if err == nil && (len(t.Seeds) == 0 || t.Expires < 0 || t.Expires > MaxUnixSeconds) {
		err = errors.New("it lacks a community peer or an expiry")
	}
	if err != nil {
		return ticket{}, schema.Errorf(schema.CodeInvalid, "the invitation is not valid: %v", err).
			WithHint("copy all of it again; it starts with %s", ticketPrefix)
	}
	return t, nil
}
