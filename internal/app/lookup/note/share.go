package note

import (
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// ShareTopic with a group's ID after it holds the [Share] that the group was made for.
const ShareTopic = "share/"

// GuestTopic with a group's ID after it holds the name that its guest goes by, for those of the team who cannot read the group.
const GuestTopic = "share-guest/"

// TakenTopic with a group's ID after it holds the latest versions of its copy that have been taken into the original. The group has it too.
const TakenTopic = "share-taken/"

// HeldTopic with a group's ID after it tells them that a version is held back from the guest.
// It counts the times that a hold began or ended. So the highest count is the latest, whatever the clocks say, and it is odd during a hold.
const HeldTopic = "share-held/"

// PassedTopic with a group's ID after it holds the version of the original whose text an admin last found or put in the copy.
const PassedTopic = "share-passed/"

// CopyTopic with a document's ID after it holds the terms of its public copies, which package publication reads.
const CopyTopic = "published/"

// Share says which document is shared with whom. It is written in the document's scope.
type Share struct {
	Resource item.ResourceID   `cbor:"1,keyasint"`
	Person   identity.PersonID `cbor:"2,keyasint"`
	// Unused is where releases up to 0.6.0 stored the admin's private name for the person. The group's nonce covers it.
	Unused string `cbor:"3,keyasint"`
	// Salt keeps hosts from testing guesses at the rest.
	Salt [32]byte `cbor:"4,keyasint"`
	// Deletions are the IDs, run together, of the deletions that the document had been restored from. Any other ends the share.
	Deletions string `cbor:"5,keyasint,omitempty"`
	// Version is the one that was shared. No deletion before it ends the share.
	Version item.ID `cbor:"6,keyasint,omitzero"`
}

// OtherGuests tells a guest how many others read the same document. An admin writes it in the guest's group.
type OtherGuests struct {
	Count uint32 `cbor:"1,keyasint,omitempty"`
	// Revision grows with each change, so that no clock picks the count.
	Revision uint32 `cbor:"2,keyasint,omitempty"`
}

// Topic implements [Note].
func (OtherGuests) Topic() string { return "other-guests" }
