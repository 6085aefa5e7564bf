package revival

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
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
	// scanned is set if what could not be read is a picture.
	scanned bool
	// missed is set if some of it could not be read that is no picture or recording of its own.
	missed bool
	// opaque is set if it may say more than its words and details do, as any PDF may.
	opaque bool
	words  []string
	// source is what they were split from.
	source string
	// starts has where in those each sentence or line begins.
	starts []int
	// plain is the file, if it is no binary one.
	plain []byte
	// checksum is that of a binary one.
	checksum uint32
	// details are the sums of its [filetext.Details].
	details []uint64
	// names are the words that have a capital within a sentence, and the long numbers.
	names map[string]bool
	// shown are those of its words that a reader sees, if it has markup. The others are those of its source.
	shown []string
	layout
	// pictures are those of its words that stand for one, or for another file inside it, and carries has their sorts.
	pictures []string
	carries  []Sort
}

func textOf(ctx context.Context, content []byte) text { return textsOf(ctx, [][]byte{content})[0] }

// textsOf returns the text of each file. That of nil is not known.
func textsOf(ctx context.Context, files [][]byte) []text {
	texts := make([]text, len(files))
	var toParse [][]byte
	var into []*text
	for i, content := range files {
		if content != nil && bytes.IndexByte(content, 0) < 0 {
			texts[i] = splitSource(content)
		}
		if needsParser(content) {
			toParse, into = append(toParse, content), append(into, &texts[i])
		}
	}
	defer addDetails(ctx, toParse, into)
	for len(toParse) > 0 {
		read, err := filetext.Extract(ctx, toParse...)
		if err != nil {
			break
		}
		for i, one := range read {
			t := split(one.Words)
			if t.missed = one.Gap != "" && !one.OnlyMedia; into[i].known {
				into[i].addShown(t)
				continue
			}
			t.known, t.partial, t.blank = one.Words != "", one.Gap != "", one.Words == "" && one.Gap == ""
			t.scanned, t.opaque, t.checksum = one.Gap == filetext.NoText, true, crc32.ChecksumIEEE(toParse[i])
			t.addPictures(toParse[i])
			*into[i] = t
		}
		toParse, into = toParse[len(read):], into[len(read):]
	}
	return texts
}

func isZipped(content []byte) bool { return bytes.HasPrefix(content, []byte("PK\x03\x04")) }

// addDetails gives the texts of office files and archives theirs.
func addDetails(ctx context.Context, files [][]byte, texts []*text) {
	all := filetext.DetailsOf(ctx, slices.DeleteFunc(slices.Clone(files), func(file []byte) bool { return !isZipped(file) })...)
	for i, file := range files {
		if isZipped(file) {
			texts[i].details, texts[i].opaque, all = all[0].Sums, !all[0].Whole, all[1:]
		}
	}
}

func (t text) hasDetail(sum uint64) bool {
	_, has := slices.BinarySearch(t.details, sum)
	return has
}

func needsParser(content []byte) bool {
	if bytes.IndexByte(content, 0) < 0 {
		return filetext.IsMarkup(content)
	}
	_, gap, err := filetext.Load(bytes.NewReader(content), int64(len(content)))
	return gap == "" && err == nil
}

// splitSource returns the text of a file as it is written, with one name for each file that is embedded in it.
func splitSource(content []byte) text {
	var outside strings.Builder
	embedded, at := filetext.EmbeddedIn(content), 0
	for _, e := range embedded {
		outside.Write(content[at:e.Start])
		at = e.End
	}
	outside.Write(content[at:])
	t := split(outside.String())
	t.plain = content
	for _, e := range embedded {
		t.addFile(crc32.ChecksumIEEE(content[e.Start:e.End]), e.Media...)
	}
	return t
}

// addShown adds to the text of a file's source what a reader of it sees.
func (t *text) addShown(shown text) {
	if t.missed = shown.missed; len(shown.words) > 0 {
		for _, start := range shown.starts {
			t.starts = append(t.starts, len(t.words)+start)
		}
		t.words, t.shown = append(t.words, shown.words...), shown.words
		t.layout = layout{shown.sentences, shown.unwrapped, t.sentences}
		maps.Copy(t.names, shown.names)
	}
}

func (t *text) addFile(checksum uint32, media ...filetext.Medium) {
	name := fmt.Sprintf("(picture %08x)", checksum)
	t.words, t.pictures, t.names[name] = append(t.words, name), append(t.pictures, name), true
	for _, medium := range media {
		if medium != filetext.Writing && !slices.Contains(t.carries, Sort(medium)) {
			t.carries = append(t.carries, Sort(medium))
		}
	}
}

// addPictures counts each picture of an office file as a name. Office programs save a picture's bytes as they found them.
func (t *text) addPictures(file []byte) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return
	}
	for _, member := range archive.File {
		if folder := path.Base(path.Dir(member.Name)); member.UncompressedSize64 > 0 && (folder == "media" || folder == "Pictures") {
			t.addFile(member.CRC32, filetext.Picture)
		}
	}
}

// standsAlone reports whether a letter is of a script that has no spaces. Each then counts as a word.
func standsAlone(r rune) bool {
	return r >= 0xe00 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

func split(s string) text {
	t := text{known: true, source: s, names: map[string]bool{}}
	start, line, sentence := -1, measure{}, measure{}
	end := func(at int) {
		if start < 0 {
			return
		}
		word := s[start:at]
		if first, size := utf8.DecodeRuneInString(word); line.words > 0 && size < len(word) && unicode.IsUpper(first) || unicode.IsDigit(first) && len(word) >= minNumber {
			t.names[word] = true
		}
		if line.words == 0 {
			t.starts = append(t.starts, len(t.words))
		}
		t.words, start = append(t.words, word), -1
		line.add(word)
		sentence.add(word)
	}
	for at, r := range s {
		switch {
		case standsAlone(r):
			end(at)
			start = at
			end(at + utf8.RuneLen(r))
		case !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r):
			if end(at); r == '\n' {
				line.stop()
			} else if strings.ContainsRune(".!?。！？", r) {
				line.stop()
				sentence.stop()
			}
		case start < 0:
			start = at
		}
	}
	end(len(s))
	line.stop()
	sentence.stop()
	if t.sentences = line.all; len(sentence.all) < len(line.all) {
		t.unwrapped = sentence.all
	}
	return t
}

// measure takes the lengths of sentences.
type measure struct {
	words, letters int
	all            lengths
}

func (m *measure) add(word string) { m.words, m.letters = m.words+1, m.letters+len(word) }

func (m *measure) stop() {
	if m.words > 0 {
		*m = measure{all: append(m.all, uint16(m.words<<10|m.letters%(1<<10)))}
	}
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
	start, end := sharedEnds(t.words, other.words)
	for _, word := range other.words[start : len(other.words)-end] {
		counts[word]++
	}
	for _, word := range t.words[start : len(t.words)-end] {
		if counts[word]--; counts[word] < 0 {
			more[word] = true
		}
	}
	return more
}

// sharedEnds counts the words that two texts both start with, and those of the rest that they both end with.
func sharedEnds(a, b []string) (start, end int) {
	shorter := min(len(a), len(b))
	for start < shorter && a[start] == b[start] {
		start++
	}
	for start+end < shorter && a[len(a)-1-end] == b[len(b)-1-end] {
		end++
	}
	return start, end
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

// hasMostOf reports whether a text has three quarters of another's pairs of words, or of those that it shows.
func (t text) hasMostOf(other text) bool {
	if len(other.shown) > 0 && t.hasMostOf(text{words: other.shown}) {
		return true
	} else if len(other.words) < 2 {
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
	// details are those that only the file has.
	details []uint64
	// align returns an alignment that still lacks its older text.
	align func() alignment
}

// addedTo compares a file with the text that it replaces. What cut lacks of an older text has been taken out.
func (t text) addedTo(over, cut text) addition {
	a := addition{file: t, words: t.inserted(over)}
	a.mine, a.over, a.cut = t.count(a.has), over.count(a.has), cut.count(a.has)
	a.details = slices.DeleteFunc(slices.DeleteFunc(slices.Clone(t.details), over.hasDetail), cut.hasDetail)
	a.align = sync.OnceValue(func() alignment { return alignment{file: t, over: over, inFile: t.places(), inOver: over.places()} })
	return a
}

func (a addition) has(word string) bool { return a.words[word] }

func (a addition) hasDetailOf(older text) bool {
	return slices.ContainsFunc(a.details, older.hasDetail)
}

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

// returnedFrom quotes words that were taken out of an older text and that the file has again, or returns "".
// It picks those that tell most: the first run with a name, or else the longest.
func (a addition) returnedFrom(older text) string {
	old := older.count(a.has)
	aligned := sync.OnceValue(func() alignment {
		all := a.align()
		all.old, all.inOld = older, older.places()
		return all
	})
	byChance := func(middle int) bool { return aligned().byChance(middle) }
	var longest string
	for end := 0; end < len(a.file.words); end++ {
		start := end
		for end < len(a.file.words) && a.returns(end, old, older.names, byChance) {
			end++
		}
		run := a.file.words[start:end]
		if name := slices.IndexFunc(run, func(word string) bool { return a.file.names[word] || older.names[word] }); name >= 0 {
			run = run[max(0, min(name, len(run)-maxQuoted)):]
			return strings.Join(run[:min(len(run), maxQuoted)], " ")
		} else if quoted := strings.Join(run[:min(len(run), maxQuoted)], " "); len(quoted) > len(longest) {
			longest = quoted
		}
	}
	return longest
}

// excuse takes what an older text had for never having been taken out.
func (a *addition) excuse(older text) {
	a.details = slices.DeleteFunc(a.details, older.hasDetail)
	old := older.count(a.has)
	for word, n := range old.words {
		a.cut.words[word] = max(a.cut.words[word], n)
	}
	for p, n := range old.phrases {
		a.cut.phrases[p] = max(a.cut.phrases[p], n)
	}
}
