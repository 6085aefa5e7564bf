package revival

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff/lcs"

	"harborline/internal/content/filetext"
)

// text is the words of a file, in order.
type text struct {
	// known is false if the file has none that can be read, and partial is set if some of it could not be, such as a scanned page.
	known, partial bool
	// blank is set if it was read whole and has none, like a new Word file or a drawing.
	blank bool
	words []string
	// names are the words that have a capital within a sentence, and the long numbers.
	names map[string]bool
	// sentences has the length of each sentence or line: its words in six bits, and their bytes in ten.
	sentences []uint16
	// pictures are those of its words that stand for one.
	pictures []string
}

func textOf(ctx context.Context, content []byte) text { return textsOf(ctx, [][]byte{content})[0] }

// textsOf returns the text of each file. That of nil is not known.
func textsOf(ctx context.Context, files [][]byte) []text {
	texts := make([]text, len(files))
	var toParse [][]byte
	var into []*text
	for i, content := range files {
		if content == nil {
			continue
		} else if bytes.IndexByte(content, 0) < 0 {
			texts[i] = split(string(content))
		} else if _, gap, err := filetext.Load(bytes.NewReader(content), int64(len(content))); gap == "" && err == nil {
			toParse, into = append(toParse, content), append(into, &texts[i])
		}
	}
	for len(toParse) > 0 {
		read, err := filetext.Extract(ctx, toParse...)
		if err != nil {
			break
		}
		for i, one := range read {
			t := split(one.Words)
			t.known, t.partial, t.blank = one.Words != "", one.Gap != "", one.Words == "" && one.Gap == ""
			t.addPictures(toParse[i])
			*into[i] = t
		}
		toParse, into = toParse[len(read):], into[len(read):]
	}
	return texts
}

// addPictures counts each picture of an office file as a name. Office programs save a picture's bytes as they found them.
func (t *text) addPictures(file []byte) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return
	}
	for _, member := range archive.File {
		if folder := path.Base(path.Dir(member.Name)); member.UncompressedSize64 > 0 && (folder == "media" || folder == "Pictures") {
			name := fmt.Sprintf("(picture %08x)", member.CRC32)
			t.words, t.pictures, t.names[name] = append(t.words, name), append(t.pictures, name), true
		}
	}
}

// standsAlone reports whether a letter is of a script that has no spaces. Each then counts as a word.
func standsAlone(r rune) bool {
	return r >= 0xe00 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

func split(s string) text {
	t := text{known: true, names: map[string]bool{}}
	start, within, letters := -1, 0, 0
	stop := func() {
		if within > 0 {
			t.sentences = append(t.sentences, uint16(within<<10|letters%(1<<10)))
		}
		within, letters = 0, 0
	}
	end := func(at int) {
		if start < 0 {
			return
		}
		word := s[start:at]
		if first, size := utf8.DecodeRuneInString(word); within > 0 && size < len(word) && unicode.IsUpper(first) || unicode.IsDigit(first) && len(word) >= minNumber {
			t.names[word] = true
		}
		t.words, start, within, letters = append(t.words, word), -1, within+1, letters+len(word)
	}
	for at, r := range s {
		switch {
		case standsAlone(r):
			end(at)
			start = at
			end(at + utf8.RuneLen(r))
		case !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r):
			if end(at); strings.ContainsRune(".!?\n。！？", r) {
				stop()
			}
		case start < 0:
			start = at
		}
	}
	end(len(s))
	stop()
	return t
}

// phrase is three words in a row. Beyond the ends of a text they are empty.
type phrase [3]string

// around returns the phrase whose middle is at i.
func (t text) around(i int) (p phrase) {
	for j := range p {
		if at := i + j - 1; at >= 0 && at < len(t.words) {
			p[j] = t.words[at]
		}
	}
	return p
}

// tally counts each word and each phrase of a text.
type tally struct {
	words   map[string]int
	phrases map[phrase]int
}

// count tallies the words that are wanted, and the phrases that have one.
func (t text) count(wanted func(word string) bool) tally {
	all, next := tally{map[string]int{}, map[phrase]int{}}, -1
	for i, word := range t.words {
		if !wanted(word) {
			continue
		}
		all.words[word]++
		for next = max(next, i-1); next <= i+1; next++ {
			all.phrases[t.around(next)]++
		}
	}
	return all
}

// surplus returns the words that a text has more often than another.
func (t text) surplus(other text) map[string]bool {
	counts, more := map[string]int{}, map[string]bool{}
	for _, word := range other.words {
		counts[word]++
	}
	for _, word := range t.words {
		if counts[word]--; counts[word] < 0 {
			more[word] = true
		}
	}
	return more
}

// inserted returns the words that a text has where another has not, though that may have as many elsewhere.
func (t text) inserted(other text) map[string]bool {
	words, left := map[string]bool{}, t.words
	for _, word := range other.words {
		if len(left) > 0 && left[0] == word {
			left = left[1:]
		}
	}
	if len(left) == 0 { // It only deletes. The diff of a large change is rough, and would not show that.
		return words
	}
	for _, change := range lcs.DiffLines(other.words, t.words) {
		for _, word := range t.words[change.ReplStart:change.ReplEnd] {
			words[word] = true
		}
	}
	return words
}

func (t text) exceeds(other text) bool { return len(t.surplus(other)) > 0 }

// hasMostOf reports whether a text has three quarters of another's pairs of words.
func (t text) hasMostOf(other text) bool {
	if len(other.words) < 2 {
		return slices.Equal(t.words, other.words)
	}
	pairs, shared := map[[2]string]bool{}, 0
	for i := 1; i < len(t.words); i++ {
		pairs[[2]string(t.words[i-1:])] = true
	}
	for i := 1; i < len(other.words); i++ {
		if pairs[[2]string(other.words[i-1:])] {
			shared++
		}
	}
	return 4*shared >= 3*(len(other.words)-1)
}

// addition is what a file has, and the text that it replaces has not.
type addition struct {
	file text
	// words are those that the file has more often, or in a new place. The tallies count only them.
	words           map[string]bool
	mine, over, cut tally
	// align returns an alignment that still lacks its older text.
	align func() alignment
}

// addedTo compares a file with the text that it replaces. What cut lacks of an older text has been taken out.
func (t text) addedTo(over, cut text) addition {
	a := addition{file: t, words: t.inserted(over)}
	a.mine, a.over, a.cut = t.count(a.has), over.count(a.has), cut.count(a.has)
	a.align = sync.OnceValue(func() alignment { return alignment{file: t, over: over, inFile: t.places(), inOver: over.places()} })
	return a
}

func (a addition) has(word string) bool { return a.words[word] }

// returns reports whether the file's word at i was taken out of a text with some tally and names. Common words come and go by chance.
// So a word counts only in a phrase that went with it, or if it is a name that is gone altogether.
func (a addition) returns(i int, old tally, names map[string]bool, byChance func(middle int) bool) bool {
	word := a.file.words[i]
	if old.words[word] <= a.cut.words[word] {
		return false
	}
	for middle := i - 1; middle <= i+1; middle++ {
		if p := a.file.around(middle); old.phrases[p] > a.cut.phrases[p] && a.mine.phrases[p] > a.over.phrases[p] && !byChance(middle) {
			return true
		}
	}
	return (a.file.names[word] || names[word]) && a.cut.words[word]+a.over.words[word] == 0
}

// returnedFrom quotes the first words that were taken out of an older text and that the file has again, or returns "".
func (a addition) returnedFrom(older text) string {
	old := older.count(a.has)
	aligned := sync.OnceValue(func() alignment {
		all := a.align()
		all.old, all.inOld = older, older.places()
		return all
	})
	byChance := func(middle int) bool { return aligned().byChance(middle) }
	var quoted []string
	for i := 0; i < len(a.file.words) && len(quoted) < maxQuoted; i++ {
		if a.returns(i, old, older.names, byChance) {
			quoted = append(quoted, a.file.words[i])
		} else if len(quoted) > 0 {
			break
		}
	}
	return strings.Join(quoted, " ")
}

// excuse takes what an older text had for never having been taken out.
func (a addition) excuse(older text) {
	old := older.count(a.has)
	for word, n := range old.words {
		a.cut.words[word] = max(a.cut.words[word], n)
	}
	for p, n := range old.phrases {
		a.cut.phrases[p] = max(a.cut.phrases[p], n)
	}
}
