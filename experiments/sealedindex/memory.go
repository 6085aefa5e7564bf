package main

// This is the index in memory that search had up to release 0.5.0.

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"harborline/internal/content/wordindex"
)

const maxDistinct, wordCost = 300_000, 120

// TextID names a text of an index. None is zero, and none is used twice.
type TextID uint32

// wordID is a word's position in Index.words. Words that come early, as common ones do, have short ones.
type wordID uint32

// Index is a set of texts. The zero value is empty. It is not goroutine-safe.
type Index struct {
	ids   map[string]wordID
	words []word
	// pairs has [pairsOf] each word, which rules most of them out without a look at their letters.
	pairs []uint64
	free  []wordID
	// texts has the words of each text in order, as varints, to check phrases by. A removed text has none.
	texts [][]byte
	size  int
}

type word struct {
	letters string
	// list has the texts that the word is in, each as a varint of its distance from the one before.
	list []byte
	last TextID
	// live and dead count the texts in the list that are in the index, and that have been removed.
	live, dead uint32
}

func (w *word) add(text TextID) {
	w.list, w.last = binary.AppendUvarint(w.list, uint64(text-w.last)), text
}

func varints(encoded []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for len(encoded) > 0 {
			value, n := binary.Uvarint(encoded)
			if encoded = encoded[n:]; !yield(uint32(value)) {
				return
			}
		}
	}
}

// Prepared is a text that has been cut into words, which is the slow part of adding it and needs no index.
type Prepared struct {
	// Cut is set if the end of the text was left out, for having too many different words.
	Cut bool

	distinct []string
	sequence []uint32
}

// Prepare cuts a text into words.
func Prepare(text string) (p Prepared) {
	seen := make(map[string]uint32, min(len(text)/12, 1024))
	add := func(word []byte) {
		n, known := seen[string(word)]
		if !known {
			if p.Cut = len(p.distinct) == maxDistinct; p.Cut {
				return
			}
			n, p.distinct = uint32(len(p.distinct)), append(p.distinct, string(word))
			seen[p.distinct[n]] = n
		}
		p.sequence = append(p.sequence, n)
	}
	for word := range bytes.FieldsSeq([]byte(wordindex.NewLine(text))) {
		if add(word); p.Cut {
			break
		}
	}
	return p
}

// Term is one word to find, or several in a row.
type Term struct {
	words  []string
	quoted bool
}

// parse takes words, or one phrase.
func parse(query string) (terms []Term) {
	words := strings.Fields(string(wordindex.NewLine(query)))
	if strings.HasPrefix(query, `"`) {
		return []Term{{words, true}}
	}
	for _, word := range words {
		terms = append(terms, Term{words: []string{word}})
	}
	return terms
}

func (t Term) endsWith(word string) bool {
	last := t.words[len(t.words)-1]
	return word == last || !t.quoted && (strings.HasPrefix(word, last) || len(last) >= 3 && strings.Contains(word, last))
}

// Add takes a text in.
func (x *Index) Add(p Prepared) TextID {
	if x.ids == nil {
		x.ids, x.texts = map[string]wordID{}, [][]byte{nil}
	}
	text, ids := TextID(len(x.texts)), make([]wordID, len(p.distinct))
	for i, letters := range p.distinct {
		ids[i] = x.intern(letters)
		w := &x.words[ids[i]]
		x.size -= cap(w.list)
		w.add(text)
		x.size += cap(w.list)
		w.live++
	}
	sequence := make([]byte, 0, 3*len(p.sequence))
	for _, n := range p.sequence {
		sequence = binary.AppendUvarint(sequence, uint64(ids[n]))
	}
	x.texts, x.size = append(x.texts, bytes.Clone(sequence)), x.size+len(sequence)
	return text
}

// pairsOf sets a bit for each two bytes in a row. A word has all the bits of any part of it.
func pairsOf(letters string) (bits uint64) {
	for i := 1; i < len(letters); i++ {
		bits |= 1 << ((uint(letters[i-1])*11 + uint(letters[i])) % 64)
	}
	return bits
}

func (x *Index) intern(letters string) wordID {
	id, known := x.ids[letters]
	if known {
		return id
	}
	if n := len(x.free); n > 0 {
		id, x.free = x.free[n-1], x.free[:n-1]
	} else {
		id, x.words, x.pairs = wordID(len(x.words)), append(x.words, word{}), append(x.pairs, 0)
	}
	x.ids[letters], x.words[id].letters, x.pairs[id] = id, letters, pairsOf(letters)
	x.size += wordCost + len(letters)
	return id
}

// Remove forgets a text, and every word that no other has. Zero names none.
func (x *Index) Remove(text TextID) {
	if text == 0 {
		return
	}
	sequence := x.texts[text]
	x.texts[text], x.size = nil, x.size-len(sequence)
	for _, id := range slices.Compact(slices.Sorted(varints(sequence))) {
		w := &x.words[id]
		x.size -= cap(w.list)
		switch w.live, w.dead = w.live-1, w.dead+1; {
		case w.live == 0:
			delete(x.ids, w.letters)
			x.size -= wordCost + len(w.letters)
			*w, x.pairs[id], x.free = word{}, 0, append(x.free, wordID(id))
		case w.dead > w.live:
			x.compact(w)
		}
		x.size += cap(w.list)
	}
	clear(sequence)
}

func (x *Index) compact(w *word) {
	list, text := w.list, TextID(0)
	w.list, w.last, w.dead = nil, 0, 0
	for step := range varints(list) {
		if text += TextID(step); x.texts[text] != nil {
			w.add(text)
		}
	}
}

// Size is about how many bytes the index takes.
func (x *Index) Size() int { return x.size }

// Found says, by TextID, which texts have a term. Of a text that has been removed it may say anything.
type Found []bool

// Has reports whether a text was found.
func (f Found) Has(text TextID) bool { return int(text) < len(f) && f[text] }

func (f Found) mark(w *word) {
	text := uint32(0)
	for step := range varints(w.list) {
		text += step
		f[text] = true
	}
}

// Find returns the texts that have a term.
func (x *Index) Find(t Term) Found {
	var lead []byte
	var rarest *word
	for _, letters := range t.words[:len(t.words)-1] {
		id, known := x.ids[letters]
		if !known {
			return nil
		}
		if lead = binary.AppendUvarint(lead, uint64(id)); rarest == nil || x.words[id].live < rarest.live {
			rarest = &x.words[id]
		}
	}
	found, ends := make(Found, len(x.texts)), make([]bool, len(x.words))
	wanted := pairsOf(t.words[len(t.words)-1])
	for id, pairs := range x.pairs {
		if w := &x.words[id]; pairs&wanted == wanted && t.endsWith(w.letters) {
			ends[id] = true
			found.mark(w)
			if t.quoted && rarest != nil { // The longer needle is found faster.
				return x.confirm(found, rarest, binary.AppendUvarint(lead, uint64(id)), nil)
			}
		}
	}
	if rarest == nil {
		return found
	}
	return x.confirm(found, rarest, lead, ends)
}

// confirm keeps those of the found texts that have a run of words, followed by one of ends if there are any.
func (x *Index) confirm(found Found, among *word, run []byte, ends []bool) Found {
	confirmed, text := make(Found, len(found)), uint32(0)
	for step := range varints(among.list) {
		text += step
		confirmed[text] = found[text] && hasRunBefore(x.texts[text], run, ends)
	}
	return confirmed
}

func hasRunBefore(sequence, run []byte, ends []bool) bool {
	for at := 0; ; at++ {
		offset := bytes.Index(sequence[at:], run)
		if offset < 0 {
			return false
		}
		const continued = 0x80 // A varint goes on after such a byte.
		if at += offset; at == 0 || sequence[at-1] < continued {
			if next, n := binary.Uvarint(sequence[at+len(run):]); ends == nil || n > 0 && ends[next] {
				return true
			}
		}
	}
}
