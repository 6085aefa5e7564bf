package document

import (
	"encoding/binary"
	"fmt"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// A short text has many chunks, and every version lists them all. So the chunks of one write take their
// keys from one seed, by halving: a seed gives a seed for each half of its chunks, down to a key for each.
// A manifest has a seed only if the version has every chunk below it. So it still opens nothing else.

// run is some blobs that follow each other in one item, and the seed of their keys. For one blob that is its key.
type run struct {
	seed seal.Key
	n    int
}

func (r run) halves() (first, second run) {
	a, b := r.seed.Split()
	return run{a, r.n - r.n/2}, run{b, r.n / 2}
}

func (r run) appendKeys(keys []seal.Key) []seal.Key {
	if r.n == 1 {
		return append(keys, r.seed)
	}
	first, second := r.halves()
	return second.appendKeys(first.appendKeys(keys))
}

// startsWith reports whether refs begin with neighbours that have just these keys.
func startsWith(refs []Ref, keys []seal.Key) bool {
	for i, key := range keys {
		if i == len(refs) || refs[i].Key != key || refs[i].Item != refs[0].Item || int(refs[i].Index) != int(refs[0].Index)+i {
			return false
		}
	}
	return true
}

// gather divides refs into runs, with as much of the known ones as is still whole.
func gather(refs []Ref, known []run) (runs []run) {
	longest := map[int]run{}
	var find func(r run, keys []seal.Key)
	find = func(r run, keys []seal.Key) {
		if r.n == 1 {
			return
		}
		if at := slices.IndexFunc(refs, func(ref Ref) bool { return ref.Key == keys[0] }); at >= 0 && startsWith(refs[at:], keys) {
			longest[at] = r
			return
		}
		first, second := r.halves()
		find(first, keys[:first.n])
		find(second, keys[first.n:])
	}
	for _, r := range known {
		find(r, r.appendKeys(nil))
	}
	for at := 0; at < len(refs); {
		r, found := longest[at]
		if !found {
			r = run{refs[at].Key, 1}
		}
		runs, at = append(runs, r), at+r.n
	}
	return runs
}

// appendRuns is the short form of a list of private chunks. It has no hints, since a short text is compared whole.
func appendRuns(b []byte, refs []Ref, runs []run) []byte {
	items := itemsOf(refs)
	b = flat.AppendKeys(b, items)
	for _, r := range runs {
		b = binary.BigEndian.AppendUint16(append(b, byte(slices.Index(items, refs[0].Item)+1)), refs[0].Index)
		b = append(flat.AppendKey(b, r.seed), byte(r.n))
		for _, ref := range refs[:r.n] {
			b = binary.BigEndian.AppendUint16(append(b, byte(ref.Packing)), uint16(ref.Length))
		}
		refs = refs[r.n:]
	}
	return b
}

func parseRuns(raw []byte, self item.ID) (refs []Ref, runs []run, err error) {
	r := flat.NewReader(raw)
	for items := r.Take(32 * r.Count(32)); r.Len() > 0; {
		var first Ref
		if first.Item, err = pickItem(items, r.Uint8(), self); err != nil {
			return nil, nil, err
		}
		first.Index = r.Uint16()
		next := run{r.Key(), int(r.Uint8())}
		if next.n == 0 || len(refs)+next.n > maxRoot || int(first.Index)+next.n > item.MaxBlobs {
			return nil, nil, errBadList
		}
		for i, key := range next.appendKeys(nil) {
			ref := Ref{Item: first.Item, Index: first.Index + uint16(i), Key: key, Packing: Packing(r.Uint8()), Length: uint32(r.Uint16()), Chunks: 1}
			ref.Size = int64(ref.Length)
			if err := ref.check(); err != nil {
				return nil, nil, err
			}
			refs = append(refs, ref)
		}
		runs = append(runs, next)
	}
	if !r.Done() || len(runs) == 0 {
		return nil, nil, fmt.Errorf("%w: truncated list of chunks", ErrInvalid)
	}
	return refs, runs, nil
}
