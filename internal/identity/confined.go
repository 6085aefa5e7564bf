package identity

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A confined device acts for its person only in the spaces that its certificate names. Its chain ends with
//
//	a pass for each space, and the number of passes in one byte
//
// which gives it an odd length. The last certificate's signatures cover that ending, in domains of their own.
// So the ending cannot be taken off, and the certificate is valid nowhere but last: the device can link no other.

const (
	passSize = 16
	// passStep is what the number of passes is rounded up to, with random ones.
	passStep       = 8
	confinedDomain = "confined "
)

// pass names a space only to someone who has its first record, since a chain is on the person's card.
func pass(device DeviceID, genesis []byte) []byte {
	mac := hmac.New(sha256.New, genesis)
	mac.Write(signed("pass", device[:]))
	return mac.Sum(nil)[:passSize]
}

// splitPasses splits a chain or a certificate before that ending, if it has one.
func splitPasses[T string | []byte](raw T) (certificates, ending T) {
	at := len(raw)
	if at%2 == 1 {
		at = max(0, at-1-passSize*int(raw[at-1]))
	}
	return raw[:at], raw[at:]
}

// withPasses returns the domain and the message of a signature on a certificate that has this ending, which may be empty.
func withPasses(domain string, statement, ending []byte) (string, []byte) {
	if len(ending) == 0 {
		return domain, statement
	}
	return confinedDomain + domain, slices.Concat(statement, ending)
}

// IsConfined reports whether the device may enter only some spaces.
func (c Chain) IsConfined() bool { return len(c.raw)%2 == 1 }

// MayEnter reports whether the device may act for its person in the space with this first record.
func (c Chain) MayEnter(genesis []byte) bool {
	if !c.IsConfined() {
		return true
	}
	_, ending := splitPasses(c.Marshal())
	wanted := pass(c.Device(), genesis)
	return slices.ContainsFunc(slices.Collect(slices.Chunk(ending, passSize)), func(p []byte) bool { return bytes.Equal(p, wanted) })
}

// Confine is Certify for a device that may enter only the spaces with these first records.
func (d *Device) Confine(request Request, geneses [][]byte) (Certificate, error) {
	if err := d.mayCertify(request); err != nil {
		return Certificate{}, err
	}
	if len(geneses) == 0 || len(geneses) > MaxPasses {
		return Certificate{}, fmt.Errorf("a device is confined to between 1 and %d spaces", MaxPasses)
	}
	count := (len(geneses) + passStep - 1) / passStep * passStep
	passes := make([]byte, count*passSize)
	rand.Read(passes)
	for i, genesis := range geneses {
		copy(passes[i*passSize:], pass(request.Device, genesis))
	}
	sorted := slices.SortedFunc(slices.Chunk(passes, passSize), bytes.Compare)
	return d.certify(d.chain.Marshal(), request, append(slices.Concat(sorted...), byte(count))...), nil
}

// Unconfined returns the live devices that may know all that the person does.
func (c Card) Unconfined() []Chain { return slices.DeleteFunc(c.Live(), Chain.IsConfined) }
