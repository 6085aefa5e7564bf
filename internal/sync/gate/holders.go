package gate

import (
	"crypto/hmac"
	"crypto/sha256"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Hosts are replaced, so whoever knew only the old ones has to ask around. The question must not name what is sought,
// and the answer must mean something only to an asker who knows that already.

// Fingerprint stands for the ID of a space or a public document that a peer holds.
type Fingerprint = [16]byte

// FingerprintOf returns what a holder shows for an ID. Only those who know the ID can make it or recognise it.
func FingerprintOf(id [32]byte, holder identity.DeviceID) Fingerprint {
	mac := hmac.New(sha256.New, id[:])
	mac.Write([]byte("harborline holder"))
	mac.Write(holder[:])
	return Fingerprint(mac.Sum(nil))
}

// Prefix is the start of a public document's ID. It is too short to read the document by, or to tell it from others in a large network.
type Prefix = [2]byte

// Under returns the fingerprints of the documents with a prefix that an outsider may read here.
func (w Window) Under(prefix Prefix, self identity.DeviceID) (list []Fingerprint) {
	for _, resource := range w.holdings.Public(func(id item.ResourceID) bool { return Prefix(id[:]) == prefix }) {
		if len(w.Latest(resource)) > 0 {
			list = append(list, FingerprintOf(resource, self))
		}
	}
	return list
}
