package item

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

const (
	format = 1
	domain = "harborline item 1"
	// mergedBit and stubBit are set in the byte of the kind.
	mergedBit, stubBit = 0x80, 0x40
	// reservesBit is set there in an item whose needs are followed by [Body.Reserves].
	reservesBit, onSetAsideBit = 0x20, 0x10
)

// KindByte encodes Kind, Merged and Stub.
func (b *Body) KindByte() byte {
	kind := byte(b.Kind)
	if b.Merged {
		kind |= mergedBit
	}
	if b.Stub {
		kind |= stubBit
	}
	return kind
}

// SetKindByte decodes them.
func (b *Body) SetKindByte(kind byte) {
	b.Kind, b.Merged, b.Stub = Kind(kind&^(mergedBit|stubBit)), kind&mergedBit != 0, kind&stubBit != 0
}

// Sign encodes and signs a body as the given device.
func Sign(author *identity.Device, body Body) (*Item, error) {
	if err := body.check(); err != nil {
		return nil, err
	}
	b := encode(author.ID(), &body)
	if len(b)+ed25519.SignatureSize > MaxSize {
		return nil, errTooLarge
	}
	it := &Item{Body: body, ID: sha256.Sum256(b), Author: author.ID()}
	signature := author.Sign(domain, it.ID[:])
	b = append(b, signature[:]...)
	it.Raw = b
	it.setResource()
	return it, nil
}

// encode returns all but the signature.
func encode(author identity.DeviceID, body *Body) []byte {
	links := len(body.Heads) + len(body.Grants) + len(body.Parents) + len(body.Needs)
	b := make([]byte, 0, 256+32*links+36*len(body.Blobs)+len(body.Sealed))
	kind := body.KindByte()
	if len(body.Reserves) > 0 {
		kind |= reservesBit
	}
	if body.OnSetAside {
		kind |= onSetAsideBit
	}
	b = append(b, format, kind)
	b = flat.AppendKey(b, body.Space)
	b = flat.AppendKey(b, body.Scope)
	b = flat.AppendKey(b, author)
	b = binary.BigEndian.AppendUint64(b, body.Rank)
	b = flat.AppendKeys(b, body.Heads)
	b = flat.AppendKeys(b, body.Grants)
	b = flat.AppendKey(b, body.Epoch)
	if body.Kind == Envelope {
		b = flat.AppendKey(b, body.To)
	} else if body.Kind.OfDocument() {
		b = flat.AppendKey(b, body.Nonce)
	}
	b = flat.AppendKeys(b, body.Parents)
	b = flat.AppendKeys(b, body.Needs)
	if len(body.Reserves) > 0 {
		b = flat.AppendKeys(b, body.Reserves)
	}
	b = binary.BigEndian.AppendUint16(b, uint16(len(body.Blobs)))
	for _, blob := range body.Blobs {
		b = binary.BigEndian.AppendUint32(flat.AppendKey(b, blob.ID), blob.Size)
	}
	return flat.AppendBytes(b, body.Sealed)
}

var errTooLarge = fmt.Errorf("%w: larger than %d bytes", ErrMalformed, MaxSize)

// Parse decodes an item, which keeps raw. It does not check the signature:
// call Verify on anything that came from another peer.
func Parse(raw []byte) (*Item, error) {
	if len(raw) > MaxSize {
		return nil, errTooLarge
	}
	r := flat.NewReader(raw)
	if v := r.Uint8(); v != format {
		return nil, fmt.Errorf("%w: format %d is not known to this version", ErrMalformed, v)
	}
	it := &Item{Raw: raw}
	kind := r.Uint8()
	it.SetKindByte(kind &^ (reservesBit | onSetAsideBit))
	it.OnSetAside = kind&onSetAsideBit != 0
	it.Space, it.Scope, it.Author, it.Rank = r.Key(), r.Key(), r.Key(), r.Uint64()
	it.Heads = flat.Keys[authority.RecordID](&r)
	it.Grants = flat.Keys[authority.RecordID](&r)
	it.Epoch = r.Key()
	if it.Kind == Envelope {
		it.To = r.Key()
	} else if it.Kind.OfDocument() {
		it.Nonce = r.Key()
	}
	it.Parents = flat.Keys[ID](&r)
	it.Needs = flat.Keys[ID](&r)
	if kind&reservesBit != 0 {
		if it.Reserves = flat.Keys[identity.DeviceID](&r); len(it.Reserves) == 0 {
			return nil, fmt.Errorf("%w: its list of reservations is empty", ErrMalformed)
		}
	}
	if n := r.Count(36); n > 0 {
		it.Blobs = make([]Blob, n)
		for i := range it.Blobs {
			it.Blobs[i] = Blob{ID: r.Key(), Size: r.Uint32()}
		}
	}
	it.Sealed = r.Bytes()
	signature := r.Take(ed25519.SignatureSize)
	if !r.Done() {
		return nil, fmt.Errorf("%w: truncated, or followed by other bytes", ErrMalformed)
	}
	if err := it.check(); err != nil {
		return nil, err
	}
	if it.Stub {
		it.ID = ID(signature)
	} else {
		it.ID = sha256.Sum256(raw[:len(raw)-ed25519.SignatureSize])
	}
	it.setResource()
	return it, nil
}

// Verify checks the author's signature.
func (it *Item) Verify() error {
	signature := [ed25519.SignatureSize]byte(it.Raw[len(it.Raw)-ed25519.SignatureSize:])
	if it.Stub || !identity.Verify(it.Author, domain, it.ID[:], signature) {
		return fmt.Errorf("%w: the signature is not its author's", ErrMalformed)
	}
	return nil
}

func (it *Item) setResource() {
	if it.Kind.OfDocument() {
		it.Resource = AnchorOf(it.Space, it.Scope).Resource(it.Nonce)
	}
}
