package invitations

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

const ticketPrefix = "hlinvite1"

// ticket is an invitation's link: a secret, and how to get it to the one device
// that can redeem it. It names no space and gives nobody's name or whereabouts.
//
// Nor does it name hosts. Anyone can rank them for the key in it, and those that an alias
// passed over are the ones that its reporter deals with.
type ticket struct {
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

// ID is the hash of a secret, which is all that either side keeps of an invitation to a space.
type ID string

func (s ticketSecret) id() ID {
	sum := sha256.Sum256(slices.Concat([]byte(ticketPrefix), s[:]))
	return ID(hex.EncodeToString(sum[:len(s)]))
}

func (t ticket) String() string { return codec.Armor(ticketPrefix, codec.Marshal(t)) }

func (t ticket) Expiry() time.Time { return time.Unix(t.Expires, 0).UTC() }

// IsTicket reports whether a text holds something meant as an invitation.
func IsTicket(text string) bool { return codec.Mentions(ticketPrefix, text) }

// ParseTicket reads an invitation, alone or in the message that it came in.
func ParseTicket(text string) (t ticket, err error) {
	raw, err := codec.Find(ticketPrefix, text)
	if err == nil {
		err = codec.Unmarshal(raw, &t)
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
