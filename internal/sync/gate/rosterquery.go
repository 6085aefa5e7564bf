package gate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// A roster query asks any community peer for the rosters of a space that follow a given one. It does not say who asks.
// Making or reading one takes the space's first record, which a link does not give. Whoever has that is or was in the space, and may know its hosts.

// rosterPage is the size of every answer, so that whoever carries one cannot tell a host from any other peer.
const rosterPage = 4 << 10

// Insignia is a secret of all who have ever had a space's records.
type Insignia [32]byte

// InsigniaOf derives it from the first record.
func InsigniaOf(g *authority.Graph) Insignia {
	return sha256.Sum256(slices.Concat([]byte("harborline\x00insignia\x00"), g.At(0).Bytes()))
}

// QueryRosters returns the query, for one peer, for the rosters after one.
func QueryRosters(space Insignia, after authority.RosterID, peer identity.DeviceID) ([]byte, error) {
	return sealInquiry(space, peer, after[:])
}

// Rosters returns a page for each query. It is blank unless this peer hosts the space.
func (w Window) Rosters(queries [][]byte, self identity.DeviceID) [][]byte {
	pages := make([][]byte, len(queries))
	w.holdings.WithHosted(func(v View) {
		space := InsigniaOf(v.Graph)
		fingerprint := FingerprintOf(space, self)
		for i, query := range queries {
			if len(query) <= len(fingerprint) || Fingerprint(query) != fingerprint {
				continue
			}
			if after := openInquiry(space, self, query[len(fingerprint):]); len(after) == len(authority.RosterID{}) {
				pages[i] = fillPage(v.Graph.RostersAfter(authority.RosterID(after)))
			}
		}
	})
	for i, page := range pages {
		pages[i] = append(page, make([]byte, max(0, rosterPage-len(page)))...)
	}
	return pages
}

// fillPage writes the first record, and as many more as fit, each after its length.
func fillPage(records []*authority.Record) (page []byte) {
	for i, r := range records {
		longer := append(binary.AppendUvarint(page, uint64(len(r.Bytes()))), r.Bytes()...)
		if i > 0 && len(longer) > rosterPage {
			break
		}
		page = longer
	}
	return page
}

// ReadRosters returns the records on a page, up to the first that does not verify.
func ReadRosters(page []byte) (records []*authority.Record) {
	for read := 0; read < rosterPage; {
		size, n := binary.Uvarint(page[read:])
		if n <= 0 || size > uint64(len(page)-read-n) {
			break
		}
		r, err := authority.Parse(page[read+n:][:size])
		if err != nil {
			break
		}
		records, read = append(records, r), read+n+int(size)
	}
	return records
}
