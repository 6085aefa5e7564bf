package main

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/content/wordindex"
)

// sealed is one file of records, each under AES-GCM: for every text its words in order, for every word
// its texts, and last the directory. Only the directory is kept in memory.
type sealed struct {
	file *os.File
	aead cipher.AEAD
	size int64
	last extent
	directory
}

type extent struct{ At, Size int64 }

type directory struct {
	Words        []string
	Lists, Texts []extent
}

func build(path string, stories []string) *sealed {
	ids := map[string]uint64{}
	var words []string
	texts := make([][]byte, len(stories))
	for i, story := range stories {
		for word := range strings.FieldsSeq(string(wordindex.NewLine(story))) {
			id, known := ids[word]
			if !known {
				id, words = uint64(len(words)), append(words, strings.Clone(word))
				ids[words[id]] = id
			}
			texts[i] = binary.AppendUvarint(texts[i], id)
		}
	}
	return write(path, words, texts)
}

func numbers(encoded []byte) (all []uint64) {
	for len(encoded) > 0 {
		value, n := binary.Uvarint(encoded)
		all, encoded = append(all, value), encoded[n:]
	}
	return all
}

func write(path string, words []string, texts [][]byte) *sealed {
	key := make([]byte, 32)
	rand.Read(key)
	s := &sealed{file: must(os.Create(path)), aead: must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))}
	out := bufio.NewWriterSize(s.file, 1<<20)
	put := func(record []byte) extent {
		at := s.size
		s.size += int64(must(out.Write(s.aead.Seal(nil, nil, record, nil))))
		return extent{at, s.size - at}
	}
	d, lists, last := directory{Words: words}, make([][]byte, len(words)), make([]int, len(words))
	for i, text := range texts {
		for _, id := range numbers(text) {
			if last[id] != i+1 {
				lists[id], last[id] = binary.AppendUvarint(lists[id], uint64(i+1-last[id])), i+1
			}
		}
		d.Texts = append(d.Texts, put(text))
	}
	for id, list := range lists {
		if d.Lists = append(d.Lists, put(list)); list == nil {
			d.Words[id] = ""
		}
	}
	s.last = put(must(cbor.Marshal(d)))
	must(0, out.Flush())
	must(0, s.file.Sync())
	return s
}

func (s *sealed) read(e extent) []byte {
	record := make([]byte, e.Size)
	must(s.file.ReadAt(record, e.At))
	return must(s.aead.Open(record[:0], nil, record, nil))
}

func (s *sealed) open() {
	must(0, must(cbor.DecOptions{MaxArrayElements: 1 << 30}.DecMode()).Unmarshal(s.read(s.last), &s.directory))
}

func (s *sealed) having(matches func(word string) bool) []bool {
	found := make([]bool, len(s.Texts))
	for id, word := range s.Words {
		if matches(word) {
			text := uint64(0)
			for _, step := range numbers(s.read(s.Lists[id])) {
				text += step
				found[text-1] = true
			}
		}
	}
	return found
}

// find takes words, or one quoted phrase.
func (s *sealed) find(query string) (found [][]bool) {
	var run []byte
	for word := range strings.FieldsSeq(strings.Trim(query, `"`)) {
		switch {
		case query[0] == '"':
			run = binary.AppendUvarint(run, uint64(slices.Index(s.Words, word)))
			found = append(found, s.having(func(w string) bool { return w == word }))
		case len(word) < 3:
			found = append(found, s.having(func(w string) bool { return strings.HasPrefix(w, word) }))
		default:
			found = append(found, s.having(func(w string) bool { return strings.Contains(w, word) }))
		}
	}
	for text := range s.Texts {
		if run != nil && !slices.ContainsFunc(found, func(term []bool) bool { return !term[text] }) {
			found[0][text] = hasRun(s.read(s.Texts[text]), run)
		}
	}
	return found
}

func hasRun(text, run []byte) bool {
	for at := range text {
		if (at == 0 || text[at-1] < 0x80) && bytes.HasPrefix(text[at:], run) {
			return true
		}
	}
	return false
}

// erase writes the index again under a new key. A tombstone would leave the text's words to whoever later gets the old one.
func (s *sealed) erase(path string, gone int) *sealed {
	texts := make([][]byte, len(s.Texts))
	for i, e := range s.Texts {
		if i != gone {
			texts[i] = s.read(e)
		}
	}
	return write(path, s.Words, texts)
}
