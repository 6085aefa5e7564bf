package seal

import (
	"fmt"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

const (
	epochFormat   = item.PlainEpoch
	historyFormat = item.HistoryEpoch
	bequestFormat = 3
	lockedFormat  = 4
	linkContext   = "harborline epoch link 1"
	linkSize      = item.LinkSize // a nonce, one unit of padding and a tag
)

// Epoch is the sealed part of an Epoch item.
type Epoch struct {
	// History marks an epoch that only inventories of earlier versions use.
	History bool
	// Links has one entry for each of the item's parents, in order.
	Links []Link
	// Bundle commits to the epoch's secret and carries its inline envelopes.
	Bundle
}

// Link is an earlier epoch's secret, sealed under a later one's.
type Link []byte

func (s *Secret) link(earlier *Secret) Link { return s.Seal([]byte(linkContext), earlier.key[:]) }

// Epoch encodes an epoch for this secret, which opens the earlier secrets.
func (s *Secret) Epoch(earlier []*Secret, inline []identity.EncryptionKey) []byte {
	raw := []byte{epochFormat}
	for _, old := range earlier {
		raw = append(raw, s.link(old)...)
	}
	return s.Bundle(inline).Append(raw)
}

// HistoryEpoch encodes an epoch for inventories of earlier versions. It opens no other.
func (s *Secret) HistoryEpoch(inline []identity.EncryptionKey) []byte {
	return s.Bundle(inline).Append([]byte{historyFormat})
}

// ParseEpoch decodes the sealed part of an item that has this many parents.
// The result keeps raw.
func ParseEpoch(raw []byte, parents int) (Epoch, error) {
	if len(raw) < 1+parents*linkSize || raw[0] != epochFormat && raw[0] != historyFormat {
		return Epoch{}, fmt.Errorf("%w: truncated epoch, or an unknown format", ErrInvalid)
	}
	history := raw[0] == historyFormat
	raw = raw[1:]
	links := make([]Link, parents)
	for i := range links {
		links[i], raw = raw[:linkSize:linkSize], raw[linkSize:]
	}
	bundle, err := ParseBundle(raw)
	return Epoch{History: history, Links: links, Bundle: bundle}, err
}

// OpenLink returns the earlier secret that c commits to, and nothing else.
func (d Domain) OpenLink(c Commitment, link Link, later *Secret) (*Secret, error) {
	key, err := later.Open([]byte(linkContext), link)
	return d.accept(c, key, err)
}
