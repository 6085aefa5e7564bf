package memberlist

import (
	"encoding/binary"
	"maps"
	"slices"
)

// Two copies are compared by the sums of their buckets, and then by the tags in those that differ.
// So the cost follows what one of them lacks, apart from a few hundred tags for each bucket.

// Part is how much of a list two peers compare.
type Part int

// The parts.
const (
	// Core is the charters and the suspensions, which every member's device keeps.
	Core Part = suspensionBuckets
	// Whole has the listings too. Only community peers keep them.
	Whole Part = bucketCount
)

// Digest is the same for two copies that agree on a part. It is never zero.
func (l *List) Digest(part Part) uint64 {
	sum := binary.BigEndian.Uint64(l.Charter().id[:])
	for _, s := range l.sums[:part] {
		sum += s
	}
	return max(sum, 1)
}

// Outline is what a copy first tells another.
type Outline struct {
	_        struct{} `cbor:",toarray"`
	List     ID
	Charter  ID
	Charters uint64
	Sums     []uint64
}

// Outline sums up a part.
func (l *List) Outline(part Part) Outline {
	return Outline{List: l.ID(), Charter: l.Charter().id, Charters: uint64(len(l.charters)), Sums: slices.Clone(l.sums[:part])}
}

// ChartersAfter returns a batch of those that another copy lacks.
func (l *List) ChartersAfter(theirs Outline) [][]byte {
	return batch(l.charters[min(theirs.Charters, uint64(len(l.charters))):])
}

// Contents lists what some buckets hold.
type Contents struct {
	_       struct{} `cbor:",toarray"`
	Buckets []uint16
	// Tags has 8 bytes for each entry.
	Tags []byte
}

// Differences returns the buckets of a part whose sums are not another copy's, a few at a time. Those of the suspensions come first.
func (l *List) Differences(part Part, theirs Outline) (groups [][]uint16) {
	var differing []uint16
	for b := range min(int(part), len(theirs.Sums)) {
		if l.sums[b] != theirs.Sums[b] {
			differing = append(differing, uint16(b))
		}
	}
	return slices.Collect(slices.Chunk(differing, bucketsAtOnce))
}

func (l *List) within(part Part, buckets []uint16) map[uint64]*Entry {
	entries := map[uint64]*Entry{}
	for _, b := range buckets[:min(len(buckets), bucketsAtOnce)] {
		if int(b) < int(part) {
			maps.Copy(entries, l.buckets[b])
		}
	}
	return entries
}

// Contents lists some buckets.
func (l *List) Contents(part Part, buckets []uint16) Contents {
	contents := Contents{Buckets: buckets}
	for tag := range l.within(part, buckets) {
		contents.Tags = binary.BigEndian.AppendUint64(contents.Tags, tag)
	}
	return contents
}

// Beyond returns a batch of the entries that another copy lacks in some buckets.
func (l *List) Beyond(part Part, theirs Contents) [][]byte {
	entries := l.within(part, theirs.Buckets)
	for tags := theirs.Tags; len(tags) >= 8; tags = tags[8:] {
		delete(entries, binary.BigEndian.Uint64(tags))
	}
	return batch(slices.Collect(maps.Values(entries)))
}

// batch encodes as many of the first entries as go in one message.
func batch(entries []*Entry) (raws [][]byte) {
	size := 0
	for _, e := range entries {
		if raws, size = append(raws, e.raw), size+len(e.raw); size > batchBytes {
			break
		}
	}
	return raws
}

// Batches encodes entries in order, as many at a time as go in one message.
func Batches(entries []*Entry) (batches [][][]byte) {
	for len(entries) > 0 {
		next := batch(entries)
		batches, entries = append(batches, next), entries[len(next):]
	}
	return batches
}
