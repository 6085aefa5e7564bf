package wordindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// Found marks some texts of a segment, by number.
type Found []bool

// Has reports whether a text is marked.
func (f Found) Has(text int) bool { return uint(text) < uint(len(f)) && f[text] }

// span is where a word's list is.
type span struct{ start, end uint32 }

func (s span) size() uint32 { return s.end - s.start }

// finder is one search of a segment. After a failure it reads nothing.
type finder struct {
	*Segment
	*window
	err error
	// near and lists are kept for their memory.
	near  []int32
	lists []span
}

// finders keep a search from making garbage, since a collection of a large peer's heap takes longer than the search.
var finders = sync.Pool{New: func() any { return &finder{window: new(window)} }}

func (f *finder) bytesAt(at span) (read []byte) {
	if f.err == nil {
		read, f.err = f.read(at.start, at.end)
	}
	return read
}

// Find returns the texts that have a term.
func (s *Segment) Find(encoded io.ReaderAt, t Term) (Found, error) {
	f, _ := finders.Get().(*finder)
	defer finders.Put(f)
	f.Segment, *f.window, f.err = s, window{encoded: encoded, size: s.size, held: f.held[:0]}, nil
	found := f.find(t)
	f.Segment, f.encoded = nil, nil
	return found, f.err
}

func (f *finder) find(t Term) Found {
	lead, last := t.words[:len(t.words)-1], t.words[len(t.words)-1]
	var follows *bitset
	if len(lead) > 0 {
		if follows = f.after(lead); follows == nil {
			return nil
		}
		defer bitsets.Put(follows)
	}
	m := marker{finder: f, only: follows, left: f.texts()}
	if t.quoted {
		m.mark(f.beginning(last + separator))
	} else if m.mark(f.beginning(last)); t.goesInside() && m.left > 0 {
		m.mark(f.inside(last))
	}
	return m.found
}

// marker marks the texts that lists lead to, until none is left.
type marker struct {
	*finder
	// only, if set, has the positions that count.
	only  *bitset
	found Found
	where locator
	left  int
}

func (m *marker) mark(lists []span) {
	if len(lists) > 0 && m.found == nil {
		m.found, m.where = make(Found, m.texts()), m.locator(m.near)
		m.near = m.where.near
	}
	for i := 0; i < len(lists) && m.left > 0; i++ {
		var next uint32 // where the text after the last one marked begins
		for position := range positions(m.bytesAt(lists[i])) {
			if position >= next && (m.only == nil || m.only.bit(position) != 0) {
				text := m.where.textAt(position)
				if next = m.where.starts[text+1]; !m.found[text] {
					m.found[text] = true
					m.left--
				}
			}
		}
	}
}

// after returns the positions that follow a run of words, or nil if there are none. It begins with the rarest word.
func (f *finder) after(run []string) (follows *bitset) {
	type step struct {
		list     span
		distance uint32
	}
	var steps []step
	for i, word := range run {
		lists := f.beginning(word + separator)
		if len(lists) == 0 {
			return nil
		}
		steps = append(steps, step{lists[0], uint32(len(run) - i)})
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.list.size(), b.list.size()) })
	for _, step := range steps {
		still, some := newBitset(f.dir.Starts[f.texts()]+maxPhrase), uint64(0)
		for position := range positions(f.bytesAt(step.list)) {
			bit, end := uint64(1), position+step.distance
			if follows != nil {
				bit = follows.bit(end)
			}
			(*still)[end/64] |= bit << (end % 64)
			some |= bit
		}
		if follows != nil {
			bitsets.Put(follows)
		}
		if follows = still; some == 0 {
			bitsets.Put(still)
			return nil
		}
	}
	return follows
}

// beginning returns the lists of the words that begin with some letters. With a separator after those, that is one word.
// They are valid until the next such call.
func (f *finder) beginning(letters string) (lists []span) {
	lists = f.lists[:0]
	prefix := bytes.TrimSuffix([]byte(letters), []byte(separator))
	first, exact := slices.BinarySearchFunc(f.dir.Firsts, prefix, bytes.Compare)
	if !exact {
		first = max(first-1, 0)
	}
	for block := first; block < len(f.dir.Firsts) && (block == first || bytes.HasPrefix(f.dir.Firsts[block], []byte(letters))); block++ {
		lists = f.scan(lists, block, []byte(separator+letters))
	}
	return lists
}

// inside returns the lists of the words that have some letters after their first.
func (f *finder) inside(letters string) (lists []span) {
	lists = f.lists[:0]
	blocks := len(f.dir.Firsts)
	size := sliceSize(blocks)
	likely := bytes.Repeat([]byte{0xff}, int(size))
	for slice := range slicesOf(letters, f.dir.Slices) {
		start := f.dir.Blocks[blocks] + slice*size
		for i, bits := range f.bytesAt(span{start, start + size}) {
			likely[i] &= bits
		}
	}
	for block := range blocks {
		if likely[block/8]>>(block%8)&1 != 0 {
			lists = f.scan(lists, block, []byte(letters))
		}
	}
	return lists
}

// scan appends the lists of a block's words in which a pattern begins. Only one that starts with a separator can match at a word's start.
func (f *finder) scan(lists []span, block int, pattern []byte) []span {
	if f.err != nil {
		return nil
	}
	var letters, lengths []byte
	letters, lengths, f.err = f.block(f.window, block)
	list := span{end: f.dir.Lists[block]}
	for from := 0; ; {
		at := bytes.Index(letters[from:], pattern)
		if at < 0 {
			f.lists = lists
			return lists
		}
		at += from
		for range bytes.Count(letters[from:at+1], []byte(separator)) {
			length, n := binary.Uvarint(lengths)
			list, lengths = span{list.end, list.end + uint32(length)}, lengths[n:]
		}
		if from = at + 1; (at == 0 || letters[at-1] != separator[0]) && (len(lists) == 0 || lists[len(lists)-1] != list) {
			lists = append(lists, list)
		}
	}
}

// bitset is a set of positions.
type bitset []uint64

var bitsets = sync.Pool{New: func() any { return new(bitset) }}

func newBitset(size uint32) *bitset {
	b, _ := bitsets.Get().(*bitset)
	*b = append((*b)[:0], make([]uint64, size/64+1)...)
	return b
}

func (b *bitset) bit(position uint32) uint64 { return (*b)[position/64] >> (position % 64) & 1 }
