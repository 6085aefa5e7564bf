package archive

import (
	"encoding/binary"
	"maps"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// format changes with any encoding here, and with what may be archived. A file with another is made again.
const format = 3

// Every page has been authenticated by the time that it is decoded, so the decoders check nothing.
type decoder []byte

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(*d)
	*d = (*d)[size:]
	return n
}

func (d *decoder) take(n int) []byte {
	b := (*d)[:n:n]
	*d = (*d)[n:]
	return b
}

func (d *decoder) ref() store.Ref { return store.Ref(d.number()) }

func (d *decoder) key() [32]byte { return [32]byte(d.take(32)) }

func (d *decoder) bytes() []byte { return d.take(int(d.number())) }

func (d *decoder) ids() (list []item.ID) {
	for range d.number() {
		list = append(list, d.key())
	}
	return list
}

func (d *decoder) numbers() (list []uint64) {
	for range d.number() {
		list = append(list, d.number())
	}
	return list
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendList(b []byte, numbers []uint64) []byte {
	return appendNumbers(appendNumbers(b, uint64(len(numbers))), numbers...)
}

func appendBytes(b, data []byte) []byte { return append(appendNumbers(b, uint64(len(data))), data...) }

func appendIDs(b []byte, list []item.ID) []byte {
	b = appendNumbers(b, uint64(len(list)))
	for _, id := range list {
		b = flat.AppendKey(b, id)
	}
	return b
}

// rows is a page of values with consecutive numbers, any of which may be absent.
type rows [rowsPerPage][]byte

func rowPage(t table, owner, number uint64) page { return page{t, owner, number / rowsPerPage} }

func decodeRows(d decoder) (r rows) {
	for len(d) > 0 {
		at := d.number()
		r[at] = d.bytes()
	}
	return r
}

func (r *rows) encode() []byte {
	size := 0
	for _, row := range r {
		size += len(row)
	}
	b := make([]byte, 0, size+4*rowsPerPage)
	for at, row := range r {
		if row != nil {
			b = appendBytes(append(b, byte(at)), row)
		}
	}
	return b
}

// header describes the whole file.
type header struct {
	incarnation [16]byte
	// last is how far the store was durable at the latest transaction. One that ends sooner has been rolled back.
	last store.Ref
	// scopes and shelves are the highest numbers given out.
	scopes, shelves uint64
	// unmoved counts the fingerprints that have yet to pay for a move, and nextMove is the recent page to move.
	unmoved, nextMove uint64
	// unscrubbed is 1 while free pages may hold what was removed.
	unscrubbed uint64
	// writes counts the transactions.
	writes uint64
}

func (h header) encode() []byte {
	return appendNumbers(append([]byte{format}, h.incarnation[:]...), uint64(h.last), h.scopes, h.shelves, h.unmoved, h.nextMove, h.unscrubbed, h.writes)
}

func decodeHeader(d decoder) (h header, ok bool) {
	if len(d) == 0 || d.take(1)[0] != format {
		return h, false
	}
	return header{[16]byte(d.take(16)), d.ref(), d.number(), d.number(), d.number(), d.number(), d.number(), d.number()}, true
}

func (r *Record) encode() []byte {
	b := flat.AppendKey(make([]byte, 0, 96+64*len(r.Parents)+8*len(r.prints)), r.ID)
	b = appendNumbers(b, r.Shelf, uint64(r.Place), r.Rank, uint64(r.Ref), uint64(r.Apart), uint64(r.Mark), uint64(r.Signer), uint64(r.RawSize), uint64(r.Size), uint64(r.Depth))
	b = flat.AppendBool(append(b, byte(r.Kind), r.State), r.Bare)
	b = appendBytes(appendIDs(appendIDs(appendIDs(b, r.Parents), r.Signed), r.Needs), r.Extra)
	b = appendNumbers(b, r.below.top, uint64(r.below.newest), uint64(len(r.below.tips)))
	for _, tip := range r.below.tips {
		b = appendNumbers(b, uint64(slices.Index(r.Parents, tip.ID)), tip.Seq)
	}
	for _, p := range r.prints {
		b = binary.BigEndian.AppendUint64(b, uint64(p))
	}
	return b
}

func decodeRecord(seq uint64, d decoder) Record {
	r := Record{Seq: seq, ID: d.key(), Shelf: d.number(), Place: int(d.number()), Rank: d.number(), Ref: d.ref(), Apart: d.ref(), Mark: d.ref(),
		Signer: uint32(d.number()), RawSize: uint32(d.number()), Size: uint32(d.number()), Depth: uint32(d.number())}
	flags := d.take(3)
	r.Kind, r.State, r.Bare = item.Kind(flags[0]), flags[1], flags[2] != 0
	r.Parents, r.Signed, r.Needs, r.Extra = d.ids(), d.ids(), d.ids(), slices.Clone(d.bytes())
	r.below = below{top: d.number(), newest: d.ref()}
	for range d.number() {
		r.below.tips = append(r.below.tips, Tip{r.Parents[d.number()], d.number()})
	}
	for len(d) > 0 {
		r.prints = append(r.prints, fingerprint(binary.BigEndian.Uint64(d.take(8))))
	}
	return r
}

func (s *Scope) encode() []byte {
	b := flat.AppendBool(flat.AppendKey(flat.AppendKey(nil, s.Space), s.ID), s.lost)
	b = appendList(appendNumbers(b, s.FirstSeq, s.LastSeq, s.LastRank), s.sumPages)
	for _, signer := range s.Signers {
		b = appendBytes(b, signer)
	}
	return b
}

func decodeScope(number uint64, d decoder) Scope {
	s := Scope{Number: number, Space: d.key(), ID: d.key(), lost: d.take(1)[0] != 0, FirstSeq: d.number(), LastSeq: d.number(), LastRank: d.number(), sumPages: d.numbers()}
	for len(d) > 0 {
		s.Signers = append(s.Signers, d.bytes())
	}
	return s
}

func (s *Shelf) encode() []byte {
	b := appendNumbers(flat.AppendKey(nil, s.Resource), s.Scope, uint64(s.Holds), s.Top, uint64(s.Items), uint64(s.Versions), uint64(s.Bytes), uint64(s.BlobBytes),
		uint64(s.AbsentBytes), uint64(s.Newest), uint64(s.LastApart), uint64(s.Depth), uint64(s.Seen), uint64(len(s.Frontier)))
	for _, tip := range s.Frontier {
		b = appendNumbers(flat.AppendKey(b, tip.ID), tip.Seq)
	}
	b = appendNumbers(b, uint64(len(s.Placed)))
	for _, p := range s.Placed {
		b = appendIDs(appendNumbers(flat.AppendKey(b, p.ID), uint64(p.Depth)), p.Parents)
	}
	for _, signer := range slices.Sorted(maps.Keys(s.Shares)) {
		b = appendNumbers(b, uint64(signer), uint64(s.Shares[signer]))
	}
	return b
}

func decodeShelf(number uint64, d decoder) Shelf {
	s := Shelf{Number: number, Resource: d.key(), Scope: d.number(), Holds: Holds(d.number()), Top: d.number(), Items: int(d.number()), Versions: int(d.number()),
		Bytes: int64(d.number()), BlobBytes: int64(d.number()), AbsentBytes: int64(d.number()), Newest: d.ref(), LastApart: d.ref(), Depth: uint32(d.number())}
	s.Seen = d.ref()
	for range d.number() {
		s.Frontier = append(s.Frontier, Tip{d.key(), d.number()})
	}
	for range d.number() {
		s.Placed = append(s.Placed, Placement{d.key(), uint32(d.number()), d.ids()})
	}
	if len(d) > 0 {
		s.Shares = map[uint32]int64{}
	}
	for len(d) > 0 {
		signer := uint32(d.number())
		s.Shares[signer] = int64(d.number())
	}
	return s
}

func (b *Block) encode() []byte {
	return slices.Concat(appendNumbers(nil, b.FirstSeq, b.LastSeq, uint64(b.Count)), b.Sum[:], b.Others[:])
}

func decodeBlock(number uint64, d decoder) Block {
	return Block{FirstSeq: d.number(), LastSeq: d.number(), Block: digest.Block{Number: number, Count: int(d.number()), Sum: d.key(), Others: [16]byte(d.take(16))}}
}

func encodeMembers(list []digest.Member) []byte {
	b := make([]byte, 0, 36*len(list))
	for _, m := range list {
		b = append(appendNumbers(b, m.Rank), m.ID[:]...)
	}
	return b
}

func decodeMembers(d decoder) []digest.Member {
	list := make([]digest.Member, 0, len(d)/33)
	for len(d) > 0 {
		list = append(list, digest.Member{Rank: d.number(), ID: d.key()})
	}
	return list
}
