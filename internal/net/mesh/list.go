package mesh

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Each device publishes the whole list as it knows it, in a slot of its own, sealed to the person's
// live devices and recovery key. Readers merge all the slots, so no writer can undo another's work.
// A confined device neither reads the list nor adds to it. It keeps a list of its own there, which only it can open.

const listDomain = "harborline mesh list"

// listEntry is the latest word on one key.
type listEntry struct {
	_       struct{} `cbor:",toarray"`
	Value   []byte
	Deleted bool
	Stamp   uint64 // Unix milliseconds, or one more than the entry that it replaced
}

func (e listEntry) supersedes(old listEntry) bool {
	if order := cmp.Or(cmp.Compare(e.Stamp, old.Stamp), bytes.Compare(e.Value, old.Value)); order != 0 {
		return order > 0
	}
	return e.Deleted && !old.Deleted
}

// size bounds the entry's share of an encoded list.
func (e listEntry) size(key string) int { return len(key) + len(e.Value) + 24 }

type entries map[string]listEntry

// signedList is the body of a list parcel.
type signedList struct {
	_         struct{} `cbor:",toarray"`
	Content   listContent
	Signature [64]byte
}

type listContent struct {
	_     struct{} `cbor:",toarray"`
	Chain []byte
	// Writer is new whenever a device loses its state, so that it cannot overwrite the list that it
	// is about to get back.
	Writer  uint64
	Version uint64
	Box     box // of entries
}

// listHeader is what a home peer can read of a list.
type listHeader struct {
	chain           identity.Chain
	writer, version uint64
}

// slot identifies a device and writer.
type slot uint64

func (h listHeader) slot() slot {
	device := h.chain.Device()
	return slot(digestOf(binary.BigEndian.AppendUint64(device[:], h.writer)))
}

func listReaders(device *identity.Device, card identity.Card) []identity.EncryptionKey {
	if device.Chain().IsConfined() {
		return []identity.EncryptionKey{device.EncryptionKey()}
	}
	return slices.Concat([]identity.EncryptionKey{device.Chain().RecoveryKey()}, encryptionKeys(card.Unconfined()))
}

func sealList(device *identity.Device, readers []identity.EncryptionKey, writer, version uint64, list entries) (parcel, error) {
	b, err := sealBox(readers, boxInfo(listDomain, device.Person()), codec.Marshal(list))
	if err != nil {
		return parcel{}, err
	}
	content := listContent{Chain: device.Chain().Marshal(), Writer: writer, Version: version, Box: b}
	signed := signedList{Content: content, Signature: device.Sign(listDomain, codec.Marshal(content))}
	return parcel{Person: device.Person(), Kind: listParcel, Body: codec.Marshal(signed)}, nil
}

// verifyList checks that a device of the person wrote a list.
func verifyList(person identity.PersonID, body []byte) (listHeader, box, error) {
	var signed signedList
	if err := codec.Unmarshal(body, &signed); err != nil {
		return listHeader{}, box{}, err
	}
	content := signed.Content
	chain, err := identity.ParseChain(content.Chain)
	if err != nil || chain.Person() != person || !identity.Verify(chain.Device(), listDomain, codec.Marshal(content), signed.Signature) {
		return listHeader{}, box{}, errBadParcel
	}
	return listHeader{chain: chain, writer: content.Writer, version: content.Version}, content.Box, nil
}

func openList(b box, with opener, person identity.PersonID) (list entries, err error) {
	plain, err := b.open(with, boxInfo(listDomain, person))
	if err != nil {
		return nil, err
	}
	if err := codec.Unmarshal(plain, &list); err != nil {
		return nil, err
	}
	return list, nil
}
