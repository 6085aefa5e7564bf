// Package beacon lets devices that know each other's keys find each other on a local network, and shows nobody else who they are.
//
// A beacon is a random nonce and a fixed number of slots. Each slot is for one colleague, or is random. A slot's tag and key come from
// that pair's secret, both devices' keys, the nonce and the sender's IP address. Under the key it has the time, and the sender's port and knock.
// Nothing answers a beacon: whoever can open a slot just knows where to dial.
package beacon

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

const (
	// Slots is how many colleagues one beacon can call.
	Slots = 24
	// Size is that of every beacon. It fits one packet on any network.
	Size = nonceSize + Slots*slotSize

	nonceSize = 16
	tagSize   = 8
	keySize   = 32
	plainSize = 8 + 2 + len(wire.Knock{})
	slotSize  = tagSize + plainSize + 16
)

// Pair is what one device needs to exchange beacons with another.
type Pair struct {
	own, other identity.DeviceID
	secret     [32]byte
}

// NewPair works out the secret of two devices.
func NewPair(own *identity.Device, other identity.Chain) (Pair, error) {
	secret, err := own.SecretWith(other.EncryptionKey(), "beacon")
	return Pair{own.ID(), other.Device(), secret}, err
}

// Call is what a beacon tells a colleague.
type Call struct {
	// Sent is by the sender's clock, to the millisecond.
	Sent time.Time
	// At is where the sender listens. The beacon opens only if it comes from that IP address.
	At    netip.AddrPort
	Knock wire.Knock
}

// Seal makes the beacon that brings a call to at most [Slots] colleagues.
func Seal(call Call, to []Pair) []byte {
	packet := make([]byte, Size)
	_, _ = rand.Read(packet) // It never fails.
	plain := binary.BigEndian.AppendUint64(nil, uint64(call.Sent.UnixMilli()))
	plain = append(binary.BigEndian.AppendUint16(plain, call.At.Port()), call.Knock[:]...)
	slots := slices.Collect(slices.Chunk(packet[nonceSize:], slotSize))
	for i, pair := range to {
		tag, key := pair.derive(pair.own, pair.other, packet[:nonceSize], call.At.Addr())
		copy(slots[i], append(tag, once(key).Seal(nil, make([]byte, 12), plain, nil)...))
	}
	slices.SortFunc(slots, bytes.Compare) // A slot's place would tell its reader how many others there are.
	return slices.Concat(packet[:nonceSize], slices.Concat(slots...))
}

// Open returns the call in a packet from an address, if the pair's other device sent it to this one. It may be a replay.
func (p Pair) Open(packet []byte, from netip.Addr) (Call, bool) {
	if len(packet) != Size {
		return Call{}, false
	}
	tag, key := p.derive(p.other, p.own, packet[:nonceSize], from)
	for slot := range slices.Chunk(packet[nonceSize:], slotSize) {
		if !bytes.HasPrefix(slot, tag) { // The tag only saves work. The cipher is what authenticates.
			continue
		}
		plain, err := once(key).Open(nil, make([]byte, 12), slot[tagSize:], nil)
		if err != nil {
			break
		}
		sent := time.UnixMilli(int64(binary.BigEndian.Uint64(plain)))
		return Call{sent, netip.AddrPortFrom(from, binary.BigEndian.Uint16(plain[8:])), wire.Knock(plain[10:])}, true
	}
	return Call{}, false
}

func (p Pair) derive(sender, receiver identity.DeviceID, nonce []byte, from netip.Addr) (tag, key []byte) {
	out, _ := hkdf.Expand(sha256.New, p.secret[:], string(slices.Concat(sender[:], receiver[:], nonce, from.AsSlice())), tagSize+keySize) // It fails only for a far larger size.
	return out[:tagSize:tagSize], out[tagSize:]
}

// once returns the cipher of a key that seals one message, and so needs no nonce.
func once(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // Both fail only for another size.
	aead, _ := cipher.NewGCM(block)
	return aead
}
