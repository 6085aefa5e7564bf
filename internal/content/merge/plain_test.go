package merge

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"harborline/internal/content/wordindex"
)

// The functions here read every text whole, and keep all of it. They are slow and plainly right, and the real ones must agree with them.

func plainWordRune(r rune) bool {
	return r == utf8.RuneError || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}

func plainInWord(r rune) bool {
	return r != longVowel && !unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana) && !unicode.In(r, unspacedAlphabets...) && plainWordRune(r)
}

func plainWords(text string) (tokens []string) {
	for text != "" {
		r, n := utf8.DecodeRuneInString(text)
		if strings.HasPrefix(text, "\r\n") {
			n = 2
		}
		for plainWordRune(r) && !plainInWord(r) && n < len(text) { // A character that stands alone keeps its marks.
			next, size := utf8.DecodeRuneInString(text[n:])
			if !unicode.IsMark(next) {
				break
			}
			n += size
		}
		for plainInWord(r) && n < len(text) {
			next, size := utf8.DecodeRuneInString(text[n:])
			if !plainInWord(next) && !inNumber(text, n) {
				break
			}
			n += size
		}
		tokens, text = append(tokens, text[:n]), text[n:]
	}
	return tokens
}

func formAt(tokens []string, i int) form {
	switch {
	case tokens[i] == strings.ToLower(tokens[i]):
		return noCapital
	case i >= 2 && len(tokens[i]) > 1 && tokens[i-1] == " " && isWord(tokens[i-2]):
		return asName
	}
	return opening
}

func wordsAmong(tokens []string) (all []word) {
	before := ""
	for i, token := range tokens {
		if isWord(token) {
			w := word{before: before, text: strings.ToLower(token), form: formAt(tokens, i), token: i}
			if before != "" {
				all[len(all)-1].after = w.text
			}
			all, before = append(all, w), w.text
		} else if strings.HasSuffix(token, "\n") {
			before = ""
		}
	}
	return all
}

func plainCutsOf(old, now []word, typed bool) Cuts {
	gain := map[string]int{}
	for _, w := range old {
		gain[w.text]--
	}
	for _, w := range now {
		gain[w.text]++
	}
	near := pairsOf(now) // neighbours that now have one new word between them, or none
	came := map[[2]string]word{}
	for _, w := range now {
		if gain[w.text] > 0 && w.form != asName {
			near[[2]string{w.before, w.after}], came[[2]string{w.before, w.after}] = true, w
		}
	}
	cuts, keys := Cuts{}, typing{}
	if typed {
		keys = typingOf(old, now)
	}
	for _, w := range old {
		if with, replaced := came[[2]string{w.before, w.after}]; gain[w.text] >= 0 || keys.wentInto(w) || replaced && with.respells(w) {
			continue
		}
		paraphrased := gain[w.before] >= 0 && gain[w.after] >= 0 && !near[[2]string{w.before, w.after}]
		for _, mark := range w.marksIfCut(new(markRoom), paraphrased) {
			cuts[mark] = nil
		}
		cuts.addStem(w)
	}
	for _, w := range now {
		cuts.spare(w)
	}
	return cuts
}

func pairsOf(text []word) phrases {
	pairs := phrases{}
	for _, w := range text {
		pairs[[2]string{w.before, w.text}], pairs[[2]string{w.text, w.after}] = true, true
	}
	return pairs
}

func plainDrops(merged, a, b string) bool {
	kept, ofB := VocabularyOf(merged), VocabularyOf(b)
	for word := range VocabularyOf(a) {
		if ofB.Has(word) && !kept.Has(word) {
			return true
		}
	}
	return false
}

// editedTexts returns a text and two edits of it. They have few words, in many scripts, and lines that repeat.
func editedTexts(seed uint64) (texts [3]string) {
	r := rand.New(rand.NewPCG(seed, 7))
	pieces := strings.Split("the|a|Kim|kim|Will|will|clerk|clrek|clerks|harbour|Ottoline|Varga|It|der|Hafen|und|Ольга|Ольгой|İz|김민수|山|田|ー|กี่|e\u0301|\xff|12345|4.2|7|x|@|.|,|\r|\r\n|\n", "|")
	piece := func() string {
		return pieces[r.IntN(len(pieces))] + []string{" ", " ", " ", " ", "", ". ", "  "}[r.IntN(7)]
	}
	base := [][]string{{piece()}}
	for range r.IntN(12) {
		line := slices.Clone(base[r.IntN(len(base))])
		for range r.IntN(3) * r.IntN(5) {
			line = slices.Insert(line, r.IntN(len(line)+1), piece())
		}
		base = append(base, line)
	}
	for i := range texts {
		lines := slices.Clone(base)
		for range min(i, 1) * r.IntN(4) {
			n := r.IntN(len(lines))
			line, at := slices.Clone(lines[n]), r.IntN(len(lines[n]))
			switch r.IntN(6) {
			case 0:
				lines = slices.Insert(lines, r.IntN(len(lines)), line)
			case 1:
				lines[n], lines[0] = lines[0], line
			case 2:
				lines[n] = slices.Insert(line, at, piece())
			case 3:
				lines[n] = slices.Replace(line, at, at+1, "")
			case 4:
				lines[n] = slices.Replace(line, at, at+1, "s"+line[at])
			default:
				lines[n] = slices.Replace(line, at, at+1, piece())
			}
		}
		for _, line := range lines {
			texts[i] += join(line) + "\n"
		}
		texts[i] = texts[i][:len(texts[i])-r.IntN(2)]
	}
	return texts
}

func TestReadingOnlyWhatDiffersGivesTheAnswersOfReadingEverything(t *testing.T) {
	cut, dropped, kept := 0, 0, 0
	for seed := range uint64(3000) {
		texts := editedTexts(seed)
		base, a, b := texts[0], texts[1], texts[2]
		agree := func(what string, got, want any) {
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, %s of %q: got %v, want %v", seed, what, texts, got, want)
			}
		}
		tokens, old := plainWords(a), wordsAmong(plainWords(base))
		now, at := wordsAmong(tokens), offsets(tokens)
		agree("the tokens", slices.Equal(words(a), tokens), true)
		agree("the words", slices.Equal(allWordsOf(a), now), true)
		for w, span := range wordsOf(a) {
			agree("a word's place", span, Span{at[w.token], at[w.token+1]})
		}
		for _, typed := range []bool{false, true} {
			agree("the cuts", CutsOf(base, a, typed), plainCutsOf(old, now, typed))
		}
		agree("the drops", Drops([]byte(base), []byte(a), []byte(b)), plainDrops(base, a, b))
		agree("the drops", Drops([]byte(a), []byte(base), []byte(b)), plainDrops(a, base, b))
		own, count := Unshared(base, a, b), wordindex.Count
		agree("the words that are back", count(own[2]).BringsBack(count(own[0]), count(own[1])), count(b).BringsBack(count(base), count(a)))
		if keepsEveryWord(base, a) {
			agree("the names that went", layOut(base).namesLostIn(layOut(a), base, a), []string(nil))
			kept++
		}
		if cut += min(1, len(CutsOf(base, a, false))); plainDrops(a, base, b) {
			dropped++
		}
	}
	if min(cut, dropped, kept) < 100 {
		t.Errorf("too few of the edits cut a word (%d), drop one (%d) or keep all (%d)", cut, dropped, kept)
	}
}
