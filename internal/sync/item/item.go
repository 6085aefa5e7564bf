// Package item defines the signed units that a scope is made of, as far as a
// host can see them. What is sealed inside belongs to packages document and seal.
//
// The blobs that an item adds travel and are stored with it or after it, so a blob
// never exists on a peer without the record that accounts for it.
package item

import (
	"errors"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Kind says what an item is.
type Kind uint8

// The kinds of item.
const (
	// Version is one state of a document.
	Version Kind = iota + 1
	// Part carries blobs for a Version that has too many for one item.
	Part
	// Epoch introduces a key for a scope.
	Epoch
	// Envelope seals an epoch's key to one device.
	Envelope
	// Note is a small sealed fact, such as a name or an address.
	Note
	// Vouch says that its author held some versions before it saw a cut.
	Vouch
	// Erasure asks every holder to destroy items. Its sealed part is an [Order], in the clear.
	Erasure
	// Salvage carries copies of erased items' blobs that other versions use. Its sealed part
	// has their [Origin]s, in the clear, and for a blind copy then the ID of the item copied.
	Salvage
	// Erased says that its author has carried out some erasures.
	Erased
	// Refusal says that its author, who is a host or their signer, will never be the first to carry out some erasures.
	Refusal
	// Consent says that its author, an owner's device in a space without hosts, knows no reason against some erasures.
	Consent
	// Verdict says that some versions by a writer who was cut are late or disputed. Its sealed part is one [Finding] or more, in the clear.
	Verdict
)

// Level returns the level that an author needs to write this kind of item.
func (k Kind) Level() authority.Level {
	switch k {
	case Version, Part, Erasure:
		return authority.Write
	case Vouch, Verdict, Erased, Refusal, Consent, Salvage: // A salvage is by a host or a writer.
		return authority.Hold
	default:
		return authority.Read
	}
}

// OfDocument reports whether items of this kind belong to a resource.
func (k Kind) OfDocument() bool { return k == Version || k == Part || k == Salvage }

// Carried reports whether a relay may be given items of this kind.
func (k Kind) Carried() bool { return k == Version || k == Part }

// OfKeys reports whether items of this kind exist only in scopes that have keys.
func (k Kind) OfKeys() bool { return k == Epoch || k == Envelope || k == Note }

// Essential reports whether a peer takes items of this kind when its quota is used up: without a vouch
// a departed reporter's work would be set aside, and an erasure is how room is made.
func (k Kind) Essential() bool { return k == Vouch || k == Verdict || k == Erasure || k.Answers() }

// Answers reports whether items of this kind say what their author has done about some erasures.
func (k Kind) Answers() bool { return k == Erased || k == Refusal || k == Consent }

// ErrMalformed is wrapped by every refusal of an item's bytes.
var ErrMalformed = errors.New("malformed item")

// Stamp places an item in a scope and proves its author's right to write it.
type Stamp struct {
	Space authority.SpaceID
	Scope authority.ScopeID
	// Heads are the authority heads that the author held.
	Heads []authority.RecordID
	// Grants gave the author its level, in the past of Heads.
	Grants []authority.RecordID
	// Rank is how many items the author held in the scope. It only orders
	// reconciliation, and nothing trusts it.
	Rank uint64
}

// Blob accounts for one blob.
type Blob struct {
	ID   BlobID
	Size uint32
}

// Body is what an author chooses. Fields that a kind does not use stay zero.
type Body struct {
	Stamp
	Kind Kind
	// Merged marks a Version that a device made of its parents with no person deciding. It lends them no support.
	Merged bool
	// Stub marks what [Item.AsStub] makes. No author signs it.
	Stub bool
	// Epoch is the key that opens a Version or a Note, or that an Envelope
	// holds. It is zero in the public scope.
	Epoch ID
	// Nonce picks the resource of a Version or a Part.
	Nonce [32]byte
	// To is the addressee of an Envelope: a device, or [Owners].
	To identity.DeviceID
	// Parents are a Version's parent versions, the epochs that an Epoch seals, or the Salvage that another continues.
	// An Envelope can name with them the earlier epochs that are in use.
	Parents []ID
	// Needs are other items of the same resource whose blobs a Version or Part
	// relies on, or the versions that a Vouch or a Verdict is about. An Erasure names the salvage that
	// must be in place first, a Salvage the versions that it makes whole or, if blind, that it is kept for,
	// and an Erased, a Refusal or a Consent its erasures.
	Needs []ID
	// Reserves are removed writers whose work a Version builds on and does not approve, though it may cite their removal.
	Reserves []identity.DeviceID
	// OnSetAside says that its author already had some of that work set aside.
	OnSetAside bool
	// Blobs are the blobs that a Version or Part adds, in the order of its payload.
	Blobs []Blob
	// Sealed is opaque to hosts.
	Sealed []byte
}

// Owners is the address of whoever owns a space at the moment that an envelope would be delivered.
func Owners(space authority.SpaceID) identity.DeviceID { return identity.DeviceID(space) }

// ForOwners reports whether this is an envelope with that address.
func (b *Body) ForOwners() bool { return b.Kind == Envelope && b.To == Owners(b.Space) }

// Item is a signed Body. It is immutable.
type Item struct {
	Body
	ID     ID
	Author identity.DeviceID
	// Resource is set for a Version or a Part.
	Resource ResourceID
	// Raw is the whole encoding, signature included.
	Raw []byte
}

// PayloadSize returns the total size of the item's blobs.
func (b *Body) PayloadSize() int { return b.BlobOffset(len(b.Blobs)) }

// BlobOffset returns where blob i starts in the payload.
func (b *Body) BlobOffset(i int) int {
	offset := 0
	for _, blob := range b.Blobs[:i] {
		offset += int(blob.Size)
	}
	return offset
}

// CheckPayload reports whether payload is exactly the item's blobs, in order.
func (b *Body) CheckPayload(payload []byte) error {
	if len(payload) != b.PayloadSize() {
		return fmt.Errorf("%w: %d bytes of blobs where it lists %d", ErrMalformed, len(payload), b.PayloadSize())
	}
	_, err := b.CheckBlobs(0, payload)
	return err
}

// CheckBlobs reports whether data is exactly some of the item's blobs, from an index on, and returns the index after them.
func (b *Body) CheckBlobs(from int, data []byte) (next int, _ error) {
	for next = from; len(data) > 0; next++ {
		if next >= len(b.Blobs) || len(data) < int(b.Blobs[next].Size) || HashBlob(data[:b.Blobs[next].Size]) != b.Blobs[next].ID {
			return next, fmt.Errorf("%w: blob %d does not match its hash", ErrMalformed, next)
		}
		data = data[b.Blobs[next].Size:]
	}
	return next, nil
}

// check enforces the limits, and that each kind uses only its own fields.
func (b *Body) check() error {
	public := b.Scope == b.Space.Public()
	keyed := !public && (b.Kind == Version || b.Kind == Note || b.Kind == Envelope)
	var problem string
	switch {
	case b.Kind < Version || b.Kind > Verdict:
		problem = "unknown kind"
	case b.Stub && !b.isProperStub():
		problem = "a stub has content, or stands for the wrong kind"
	case public && b.Kind.OfKeys():
		problem = "the public scope has no keys or notes"
	case keyed != (b.Epoch != ID{}):
		problem = "an epoch is missing or out of place"
	case (b.Kind == Envelope) != (b.To != identity.DeviceID{}):
		problem = "an addressee is missing or out of place"
	case !b.Kind.OfDocument() && (b.Nonce != [32]byte{} || len(b.Blobs) > 0):
		problem = "only documents have a nonce and blobs"
	case len(b.Parents) > 0 && b.Kind != Version && b.Kind != Epoch && b.Kind != Envelope && b.Kind != Salvage:
		problem = "only versions, keys and salvage have parents"
	case b.Merged && (b.Kind != Version || len(b.Parents) < 2):
		problem = "only a version with several parents is a merge"
	case len(b.Reserves) > 0 && (b.Kind != Version || public), b.OnSetAside && len(b.Reserves) == 0:
		problem = "reservations are missing or out of place"
	case len(b.Needs) > 0 && b.Kind.OfKeys():
		problem = "keys and notes need no other items"
	case len(b.Sealed) > 0 && (b.Kind == Vouch || b.Kind.Answers() && len(b.Sealed) != answerDateSize):
		problem = "a vouch seals nothing, and a report only its date"
	case b.Kind == Salvage && len(b.Sealed) != OriginSize*len(b.Blobs) && !b.Blind():
		problem = "a salvage says where each of its blobs came from"
	case b.Kind == Erasure && !isOrder(b.Sealed):
		problem = "an erasure's order cannot be read"
	case b.Kind == Verdict && !isFinding(b.Sealed):
		problem = "a verdict's finding cannot be read"
	case len(b.Sealed) > MaxSmallSealed && (b.Kind == Note || b.Kind == Envelope):
		problem = fmt.Sprintf("a note or envelope holds at most %d bytes", MaxSmallSealed)
	case len(b.Heads) == 0 || len(b.Heads) > MaxHeads:
		problem = fmt.Sprintf("it must cite 1 to %d authority heads", MaxHeads)
	case max(len(b.Parents), len(b.Needs), len(b.Grants), len(b.Reserves)) > MaxLinks:
		problem = fmt.Sprintf("more than %d parents, needs, grants or reservations", MaxLinks)
	default:
		return b.checkBlobs()
	}
	return fmt.Errorf("%w: %s", ErrMalformed, problem)
}

func (b *Body) checkBlobs() error {
	for _, blob := range b.Blobs {
		if blob.Size == 0 || blob.Size > MaxBlob {
			return fmt.Errorf("%w: a blob is 1 to %d bytes", ErrMalformed, MaxBlob)
		}
	}
	if len(b.Blobs) > MaxBlobs || b.PayloadSize() > MaxPayload {
		return fmt.Errorf("%w: more than %d blobs or %d bytes of them", ErrMalformed, MaxBlobs, MaxPayload)
	}
	return nil
}
