package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func mergeProse(t *testing.T, base, a, b string, with Options) Merged {
	t.Helper()
	m, ok := Prose("a.md", []byte(base), []byte(a), []byte(b), with)
	if !ok {
		t.Fatalf("%q and %q are not merged at all", a, b)
	}
	return m
}

func quoted(text []byte, spans []Span) (list []string) {
	for _, s := range spans {
		list = append(list, string(text[s.Start:s.End]))
	}
	return list
}

func TestEditsThatDoNotTouchMergeByPlace(t *testing.T) {
	for name, c := range map[string][4]string{ // base, each side, and the result. A bar is a blank line.
		"two words of a sentence":    {"The old ramp was unsafe.", "The new ramp was unsafe.", "The old ramp was sound.", "The new ramp was sound."},
		"a word that the other cut":  {"It is expected.|Ships wait.", "It is due.|Ships wait.", "It is expected.|Ships wait. They expected more.", "It is due.|Ships wait. They expected more."},
		"two names":                  {"Kim told Robin so.", "She told Robin so.", "Kim told him so.", "She told him so."},
		"two deletions that overlap": {"It was Robin Quill of Dover who rang.", "It was Robin who rang.", "It was Robin Quill who rang.", "It was Robin who rang."},
		"the last word and more":     {"It rained.|End.", "It snowed.|End.", "It rained. Ships waited.|End.", "It snowed. Ships waited.|End."},
		"after a deleted sentence":   {"One came. Two left.|End.", "One came.|End.", "One came. Two left. Three stayed.|End.", "One came. Three stayed.|End."},
		"a whole paragraph in two":   {"Top.|One came. Two left.|End.", "Top.|One came.|End.", "Top.|Two left.|End.", "Top.|End."},
		"a split paragraph":          {"One came. Two left early.", "One came.|Two left early.", "One came. Two left late.", "One came.|Two left late."},
		"a split and an addition":    {"One came. Two left.", "One came.|Two left.", "One came. He sat. Two left.", "One came. He sat.|Two left."},
		"joined paragraphs":          {"One came.|Two left early.", "One came. Two left early.", "One came.|Two left late.", "One came. Two left late."},
		"a split sentence":           {"The port paid twice and the mayor of Dover knew it.", "The port paid twice. The mayor of Dover knew it.", "The port paid twice and the mayor of Hull knew it.", "The port paid twice. The mayor of Hull knew it."},
		"lines that are rewrapped":   {"The port paid\ntwice for the old\nramp.", "The port paid twice\nfor the old ramp.", "The town paid\ntwice for the old\nramp.", "The town paid twice\nfor the old ramp."},
		"a moved paragraph":          {"Our source, Robin, saw it.|Two.|Three.", "Two.|Three.|Our source, Robin, saw it.", "Our source saw it. So did we.|Two.|Three.", "Two.|Three.|Our source saw it. So did we."},
		"moved, and deleted":         {"Robin saw it.|Two.|Three.", "Two.|Three.|Robin saw it.", "Two.|Three.", "Two.|Three."},
		"moved by both":              {"One came.|Two.|Three.|Four.", "Two.|Three.|Four.|One came.", "Two.|Three.|Four.|One came.|Five.", "Two.|Three.|Four.|One came.|Five."},
		"a moved sentence":           {"We met Robin at the quay. It rained.|Ships waited.", "It rained.|Ships waited. We met Robin at the quay.", "We met him at the quay. It rained.|Ships waited.", "It rained.|Ships waited. We met him at the quay."},
		"a moved section":            {"# A|A one.|A two.|# B|B one.|B two.|B three.", "# B|B one.|B two.|B three.|# A|A one.|A two.", "# A|A one.|A new.|A two.|# B|B one.|B two.|B three.", "# B|B one.|B two.|B three.|# A|A one.|A new.|A two."},
		"beside a similar paragraph": {"The port paid for the ramp.|Two.|Three.", "Two.|Three.|The port paid for the old ramp.", "The port paid for the ramp.|New words.|Two.|Three.", "New words.|Two.|Three.|The port paid for the old ramp."},
		"items of a list":            {"- milk\n- eggs|End.", "- milk\n- tea\n- eggs|End.", "- milk\n- eggs\n  - brown|End.", "- milk\n- tea\n- eggs\n  - brown|End."},
		"a paragraph that both add":  {"One.|End.", "One.|## Two|End.", "One.|Before it.|## Two|After it.|End.", "One.|Before it.|## Two|After it.|End."},
		"a sentence that both add":   {"One. End.", "One. We both typed this. End.", "One. Look. We both typed this. End.", "One. Look. We both typed this. End."},
		"typing that was seen":       {"One.", "One. The mayor", "One. The mayor left.", "One. The mayor left."},
		"sentences that begin alike": {"Mr. Lund left. Mr. Berg came.", "Mr. Berg came.", "Mr. Lund left. It rained. Mr. Berg came.", "It rained. Mr. Berg came."},
		"Chinese":                    {"市长昨天收了两万元。工人罢工。", "法官昨天收了两万元。工人罢工。", "市长昨天收了两万元。他否认。工人复工。", "法官昨天收了两万元。他否认。工人复工。"},
		"Thai":                       {"นายกรับเงินสามล้าน", "ตำรวจรับเงินสามล้าน", "นายกรับเงินห้าล้าน", "ตำรวจรับเงินห้าล้าน"},
		"French quotes":              {"« Il pleut. » Fin.", "« Il neige. » Fin.", "« Il pleut. » Elle rit. Fin.", "« Il neige. » Elle rit. Fin."},
	} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			text := func(i int) string { return strings.ReplaceAll(strings.ReplaceAll(c[i], "|", "\n\n")+"\n", "\n", end) }
			for _, sides := range [][2]int{{1, 2}, {2, 1}} {
				if got := mergeProse(t, text(0), text(sides[0]), text(sides[1]), Options{}); string(got.Text) != text(3) || got.Lost != [2]bool{} {
					t.Errorf("%s: got %q, lost %v, want %q", name, got.Text, got.Lost, text(3))
				}
			}
		}
	}
}

func TestCellsAndTickBoxesMergeApartFromTheirNeighbours(t *testing.T) {
	check(t,
		example{"a.md", "| Ramp | 400 | yes |\n", "| Ramp | 450 | yes |\n", "| Ramp | 400 | partly |\n", "| Ramp | 450 | partly |\n"},
		example{"a.md", "- [ ] photos\n- [ ] map\n", "- [x] photos\n- [ ] map\n", "- [ ] new photos\n- [ ] map\n", "- [x] new photos\n- [ ] map\n"},
	)
}

func TestLineEndsAndTheEndOfTheFileMergeApartFromTheWords(t *testing.T) {
	check(t,
		example{"a.md", "One.\n\nTwo.\n", "First.\n\nTwo.", "One.\n\nTwo.\n\nThree.\n", "First.\n\nTwo.\n\nThree."},
		example{"a.md", "One.\n\nTwo.", "First.\n\nTwo.\n", "One.\n\nTwo.\n\nThree.", "First.\n\nTwo.\n\nThree.\n"},
		example{"a.md", "One.\n\nTwo.\n", "\uFEFFOne.\r\n\r\nTwo.\r\n", "One.\n\nTwo.\n\nThree.\n", "\uFEFFOne.\r\n\r\nTwo.\r\n\r\nThree.\r\n"},
		example{"a.md", "One.\r\n\nTwo.\n", "First.\r\n\nTwo.\n", "One.\r\n\nSecond.\n", "First.\r\n\nSecond.\n"},
	)
}

func TestOnlyThePassageWhereEditsTouchClashes(t *testing.T) {
	for name, c := range map[string]struct {
		base, a, b, want string
		lost             [2]bool
		spared           []string
	}{
		"one word":                {"It cost four million. It ends in May.", "It cost five million. It ends in May.", "It cost six million. It ends in June.", "It cost five million. It ends in June.", [2]bool{false, true}, nil},
		"one sentence":            {"It cost four million in May.", "It cost five million in May.", "It cost six million in June.", "It cost six million in June.", [2]bool{true, false}, nil},
		"neighbours":              {"It cost 4 million.", "It cost 40 million.", "It cost 4 billion.", "It cost 40 million.", [2]bool{false, true}, []string{"million"}},
		"beside a name":           {"We met Robin twice.", "We met Robin once.", "We met him twice.", "We met him twice.", [2]bool{true, false}, []string{"twice"}},
		"two names":               {"We met Robin Quill.", "We met Mr Quill.", "We met Robin X.", "We met Mr X.", [2]bool{true, true}, nil},
		"a deleted sentence":      {"One. The clerk saw it.", "One. The clerk saw all.", "One.", "One.", [2]bool{true, false}, nil},
		"a deleted paragraph":     {"One.\n\nThe clerk saw it.", "One.\n\nThe clerk saw it. She rang.", "One.", "One.", [2]bool{true, false}, nil},
		"sentences run on":        {"It rained. Ships waited.", "It rained unless Ships waited.", "It rained. We left. Ships waited.", "It rained unless Ships waited.", [2]bool{false, true}, nil},
		"a heading that both add": {"One.", "One.\n\nMine.\n\n## Two", "One.\n\nYours.\n\n## Two", "One.\n\nMine.\n\n## Two", [2]bool{false, true}, nil},
		"two states of a text":    {"One.", "One. We both typed this. So.", "One. No. We both typed this.", "One. We both typed this. So.", [2]bool{false, true}, nil},
	} {
		got := mergeProse(t, c.base, c.a, c.b, Options{})
		if string(got.Text) != c.want || got.Lost != c.lost || !slices.Equal(quoted(got.Text, got.Spared), c.spared) {
			t.Errorf("%s: got %q, lost %v, spared %q", name, got.Text, got.Lost, quoted(got.Text, got.Spared))
		}
		if strict := mergeProse(t, c.base, c.a, c.b, Options{Strict: true}); len(strict.Spared) > 0 {
			t.Errorf("%s: a strict merge gives %q", name, strict.Text)
		}
	}
}

func TestPassagesThatEachMovedIntoTheOtherAreNotLost(t *testing.T) {
	text := func(order string) string {
		var parts []string
		for _, letter := range order {
			parts = append(parts, fmt.Sprintf("Paragraph%c ends%c.", letter, letter))
		}
		return strings.Join(parts, "\n\n")
	}
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 2))
		move := func() string {
			start := r.IntN(8)
			end := start + 1 + r.IntN(min(3, 9-start))
			rest := "abcdefghi"[:start] + "abcdefghi"[end:]
			to := r.IntN(len(rest) + 1)
			return rest[:to] + "abcdefghi"[start:end] + rest[to:]
		}
		a, b := move(), move()
		got := mergeProse(t, text("abcdefghi"), text(a), text(b), Options{})
		if sorted := slices.Sorted(strings.SplitSeq(string(got.Text), "\n\n")); strings.Join(sorted, "\n\n") != text("abcdefghi") {
			t.Fatalf("%s and %s give %q", a, b, got.Text)
		}
	}
}

func TestAPassageThatIsHeldIsLeftOutWhole(t *testing.T) {
	const base, a = "Robin rang.\n\nOur source left. End.\n", "A clerk rang.\n\nOur source left. End.\n"
	for b, want := range map[string]string{
		"Robin rang.\n\nOur source left. We wrote to Robin. Fin.\n": "A clerk rang.\n\nOur source left. [...].\n",
		"Robin rang.\n\nAsk Robin.\n\nOur source left. Fin.\n":      "A clerk rang.\n\nOur source left. Fin.\n",
		"Robin rang.\n\nRobin left. End.\n":                         "A clerk rang.\n\n[...] left. End.\n",
	} {
		var with Options
		first := mergeProse(t, base, a, b, with)
		for _, typed := range first.Typed {
			if strings.Contains(string(first.Text[typed.Start:typed.End]), "Robin") && typed.Side == 1 {
				with.Hold = append(with.Hold, typed.ID)
			}
		}
		if got := mergeProse(t, base, a, b, with); string(got.Text) != want || got.Lost != [2]bool{false, true} {
			t.Errorf("%q gives %q, lost %v", b, got.Text, got.Lost)
		}
	}
}

// script says how a made-up language is written.
type script struct {
	letters     []rune
	space, stop string
}

// sentence is words, and its number.
type sentence struct {
	id    int
	words []string
}

func (s script) word(r *rand.Rand) string {
	letters := make([]rune, 2+r.IntN(3))
	for i := range letters {
		letters[i] = s.letters[r.IntN(len(s.letters))]
	}
	return string(letters)
}

func (s script) write(story [][]sentence) string {
	var paragraphs []string
	for _, p := range story {
		var sentences []string
		for _, one := range p {
			sentences = append(sentences, strings.Join(one.words, s.space)+s.stop)
		}
		paragraphs = append(paragraphs, strings.TrimSpace(strings.Join(sentences, s.space)))
	}
	return strings.Join(paragraphs, "\n\n") + "\n"
}

func TestSmallEditsInAnyScriptComeOutAsAnEditorWouldHaveThem(t *testing.T) {
	span := func(first rune, n int) (letters []rune) {
		for i := range n {
			letters = append(letters, first+rune(i))
		}
		return letters
	}
	for name, s := range map[string]script{
		"Latin": {span('a', 26), " ", "."}, "Arabic": {span('ب', 18), " ", "."}, "Devanagari": {span('क', 30), " ", "।"},
		"Han": {span('一', 300), "", "。"}, "kana": {span('あ', 70), "", "。"}, "Thai": {span('ก', 44), "", " "},
	} {
		for seed := range uint64(400) {
			r := rand.New(rand.NewPCG(seed, 3))
			vocabulary, next := make([]string, 60), 0
			for i := range vocabulary {
				vocabulary[i] = s.word(r)
			}
			newSentence := func() (one sentence) {
				for range 5 + r.IntN(9) {
					one.words = append(one.words, vocabulary[r.IntN(1+r.IntN(len(vocabulary)))])
				}
				next++
				return sentence{next, one.words}
			}
			base := make([][]sentence, 5)
			for p := range base {
				for range 3 + r.IntN(2) {
					base[p] = append(base[p], newSentence())
				}
			}
			// Each side edits its own sentence, or its own end of one. Only the first moves anything.
			draw := func(side int) (edit func([][]sentence) [][]sentence, id, kind int) {
				all := slices.Concat(base...)
				id, kind = all[r.IntN(len(all))].id, r.IntN(4-side)
				added, with, to := newSentence(), s.word(r), r.IntN(len(base))
				return func(story [][]sentence) (out [][]sentence) {
					for _, p := range story {
						out = append(out, slices.Clone(p))
					}
					is := func(one sentence) bool { return one.id == id }
					p := slices.IndexFunc(out, func(p []sentence) bool { return slices.ContainsFunc(p, is) })
					switch n := slices.IndexFunc(out[p], is); kind {
					case 0:
						out[p][n].words = slices.Clone(out[p][n].words)
						out[p][n].words[side*(len(out[p][n].words)-1)] = with
					case 1:
						out[p] = slices.Insert(out[p], n+1, added)
					case 2:
						out[p] = slices.Delete(out[p], n, n+1)
					default:
						moved := out[p]
						out = slices.Insert(slices.Delete(out, p, p+1), to, moved)
					}
					return out
				}, id, kind
			}
			first, x, kindX := draw(0)
			second, y, kindY := draw(1)
			if x == y && (kindX == 2 || kindY == 2 || kindX == 1 && kindY == 1) {
				continue
			}
			got := mergeProse(t, s.write(base), s.write(first(base)), s.write(second(base)), Options{})
			if want := s.write(first(second(base))); string(got.Text) != want || got.Lost != [2]bool{} {
				t.Fatalf("%s, seed %d, kinds %d and %d: lost %v\n%s\nwant:\n%s", name, seed, kindX, kindY, got.Lost, got.Text, want)
			}
		}
	}
}
