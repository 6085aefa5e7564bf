package mesh

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// detail says how much of each listing a comparison of directories covers.
type detail uint8

const (
	// outline is what devices follow: keys, addresses, offers and who is gone. A restart or a short
	// outage leaves it alone, and so costs the devices nothing.
	outline detail = iota
	// complete is what community peers gossip.
	complete
)

// Directories are compared in buckets, by the first bits of the key.
const bucketCount = 64

func bucketOf(key identity.DeviceID) int { return int(key[0]) * bucketCount / 256 }

// digest sums up a bucket or a whole directory.
type digest uint64

func digestOf(b []byte) digest {
	sum := sha256.Sum256(b)
	return digest(binary.BigEndian.Uint64(sum[:]))
}

// view is the directory at one moment. It is immutable.
type view struct {
	listings []listing // sorted by key
	buckets  [complete + 1][bucketCount]digest
	digests  [complete + 1]digest
}

func newView(listings []listing) *view {
	slices.SortFunc(listings, func(a, b listing) int { return bytes.Compare(a.Advert.Key[:], b.Advert.Key[:]) })
	v := &view{listings: slices.Clone(listings)} // without spare capacity: every device keeps one
	var text, sums []byte
	for d := range v.buckets {
		rest := listings
		sums = sums[:0]
		for bucket := range bucketCount {
			for text = text[:0]; len(rest) > 0 && bucketOf(rest[0].key()) == bucket; rest = rest[1:] {
				text = rest[0].summarize(text, detail(d))
			}
			v.buckets[d][bucket] = digestOf(text)
			sums = binary.BigEndian.AppendUint64(sums, uint64(v.buckets[d][bucket]))
		}
		v.digests[d] = digestOf(sums)
	}
	return v
}

func (l *listing) summarize(b []byte, d detail) []byte {
	bit := func(set bool) byte {
		if set {
			return 1
		}
		return 0
	}
	if d == complete {
		return append(append(b, l.Signature[:]...), bit(l.down()))
	}
	b = append(append(b, l.Advert.Key[:]...), l.Advert.Address...)
	b = append(append(b, 0, byte(l.Advert.Hosting), bit(l.Advert.Full), bit(l.Gone)), l.Advert.Bridge...)
	b = append(append(b, 0), l.Advert.Provider...)
	if a := l.Advert.About; a.Name != "" || a.Contact != "" || a.Mint != "" {
		b = fmt.Appendf(b, "\x00%q%q%s", a.Name, a.Contact, a.Mint)
	}
	return b
}

// index returns the position of key's listing.
func (v *view) index(key identity.DeviceID) (int, bool) {
	return slices.BinarySearchFunc(v.listings, key, func(l listing, key identity.DeviceID) int {
		return bytes.Compare(l.Advert.Key[:], key[:])
	})
}

// find returns key's listing, or nil.
func (v *view) find(key identity.DeviceID) *listing {
	if i, ok := v.index(key); ok {
		return &v.listings[i]
	}
	return nil
}

// filter returns copies of the listings that keep accepts.
func (v *view) filter(keep func(*listing) bool) (kept []listing) {
	for i := range v.listings {
		if keep(&v.listings[i]) {
			kept = append(kept, v.listings[i])
		}
	}
	return kept
}

// bucketSet has a bit for each bucket.
type bucketSet uint64

func (s bucketSet) covers(l *listing) bool { return s>>bucketOf(l.key())&1 == 1 }

func (v *view) differences(theirs *[bucketCount]digest, d detail) (set bucketSet) {
	for bucket, sum := range theirs {
		if sum != v.buckets[d][bucket] {
			set |= 1 << bucket
		}
	}
	return set
}
