package merge

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// claim is a sentence of a made-up story. Its subject is in no other, and each side that rewords it changes its own end of it.
type claim struct {
	subject, shape int
	verb, figure   string
}

var shapes = []string{
	"The clerk of ward%d %s that the port paid %s million.",
	"Auditors of firm%d %s to the Calif. Senate that %s invoices were missing.",
	"“Our tug%d was idle,” the skipper %s after %s days.",
	"Witness%d %s on Yahoo! Finance that Dr. Lund had met %s bidders.",
	"It was councillor%d who %s that the vote had %s abstentions.",
}

func (c claim) String() string { return fmt.Sprintf(shapes[c.shape], c.subject, c.verb, c.figure) }

// story is paragraphs of claims.
type story [][]claim

func (s story) bytes() []byte {
	var paragraphs []string
	for _, paragraph := range s {
		var texts []string
		for _, c := range paragraph {
			texts = append(texts, c.String())
		}
		if len(texts) > 0 {
			paragraphs = append(paragraphs, strings.Join(texts, " "))
		}
	}
	return []byte("# Harbour board under fire\n\n" + strings.Join(paragraphs, "\n\n") + "\n")
}

func (s story) find(subject int) (claim, bool) {
	all := slices.Concat(s...)
	if i := slices.IndexFunc(all, func(c claim) bool { return c.subject == subject }); i >= 0 {
		return all[i], true
	}
	return claim{}, false
}

// edit makes a few changes as one side, whose added claims are numbered from firstNew.
func (s story) edit(r *rand.Rand, firstNew int, reword func(*claim)) (edited story) {
	for _, paragraph := range s {
		edited = append(edited, slices.Clone(paragraph))
	}
	for n := range 1 + r.IntN(3) {
		p := r.IntN(len(edited))
		added := claim{firstNew + n, r.IntN(len(shapes)), "added", fmt.Sprint(firstNew + n)}
		switch kind, length := r.IntN(8), len(edited[p]); {
		case kind == 0 || length == 0:
			edited = slices.Insert(edited, r.IntN(len(edited)+1), []claim{added})
		case kind == 1:
			edited[p] = slices.Insert(edited[p], r.IntN(length+1), added)
		case kind == 2:
			at := r.IntN(length)
			edited[p] = slices.Delete(edited[p], at, at+1)
		case kind == 3:
			edited[p] = nil
		case kind == 4:
			moved := edited[p]
			edited[p] = nil
			edited = slices.Insert(edited, r.IntN(len(edited)+1), moved)
		default:
			reword(&edited[p][r.IntN(length)])
		}
	}
	return edited
}

// checkClash calls fail if a merge in which a won a clash doubles a sentence, loses one that both have, or brings back one that either cut.
// Only the winner's passage may keep what the loser cut. That is then reported as spared, so that the writers are asked, and a strict merge leaves it out.
func checkClash(base, a, b story, m Merged, fail func(why string, c any)) {
	choices := Choices("a.md", base.bytes(), a.bytes(), m.Text, b.bytes(), m.Text)
	if len(choices) == 0 {
		fail("there is nothing to choose", nil)
	}
	texts := []string{string(m.Text)}
	for _, c := range choices {
		texts = append(texts, string(m.Text[:c.Start])+c.Text+string(m.Text[c.End:]))
	}
	checkSentences(base, a, b, texts, fail)
	spared := strings.Join(quoted(m.Text, m.Spared), " ")
	strict, _ := Prose("a.md", base.bytes(), a.bytes(), b.bytes(), Options{Firm: true, Strict: true})
	for _, c := range slices.Concat(slices.Concat(base...), slices.Concat(a...), slices.Concat(b...)) {
		old, inBase := base.find(c.subject)
		ofA, inA := a.find(c.subject)
		ofB, _ := b.find(c.subject)
		switch n := strings.Count(string(m.Text), c.String()); {
		case n > 1:
			fail("it is there twice", c)
		case ofA == ofB && inA && n == 0:
			fail("both have it, and it is missing", c)
		case inBase && !inA && n > 0:
			fail("the winner cut it, and it is back", c)
		case c == old && (ofA != old || ofB != old):
			isSpared := ofA == old && strings.Contains(spared, old.figure)
			if n > 0 && !isSpared || strings.Contains(string(strict.Text), c.String()) {
				fail("it was cut or reworded, and is back", c)
			}
		}
	}
}

// checkSentences is for a merge, and for what each choice alone makes of it. Each of them has only sentences that a side wrote or that have
// the changes of both, none twice, and all that both sides have. Every sentence that a side wrote is in one of them.
func checkSentences(base, a, b story, texts []string, fail func(why string, c any)) {
	rests, seen := slices.Clone(texts), map[int]bool{}
	for _, c := range slices.Concat(slices.Concat(a...), slices.Concat(b...)) {
		if seen[c.subject] {
			continue
		}
		seen[c.subject] = true
		old, _ := base.find(c.subject)
		ofA, inA := a.find(c.subject)
		ofB, inB := b.find(c.subject)
		wordings, both := []claim{c}, claim{c.subject, c.shape, ofA.verb, ofB.figure}
		if inA && inB {
			wordings = []claim{ofA, ofB, both}
		}
		isThere := func(c claim) bool { return strings.Contains(strings.Join(texts, "\n"), c.String()) }
		for _, own := range wordings {
			if own != old && !isThere(own) && !isThere(both) {
				fail("it is neither in the text nor offered whole", own)
			}
		}
		for i := range rests {
			n := 0
			for _, wording := range wordings {
				n += strings.Count(rests[i], wording.String())
				rests[i] = strings.ReplaceAll(rests[i], wording.String(), "")
			}
			if n > 1 || n == 0 && inA && inB {
				fail(fmt.Sprintf("text %d has it %d times", i, n), c)
			}
		}
	}
	for i, rest := range rests {
		if strings.TrimSpace(rest) != "# Harbour board under fire" {
			fail(fmt.Sprintf("nobody wrote this of text %d", i), rest)
		}
	}
}

func TestAMergeOfProseKeepsWhatEachSideDid(t *testing.T) {
	slow.Test(t)
	merges := 0
	const seeds = 2000
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		var base story
		for p := range 3 + r.IntN(5) {
			base = append(base, nil)
			for i := range 1 + r.IntN(3) {
				base[p] = append(base[p], claim{100 + 10*p + i, r.IntN(len(shapes)), "said", fmt.Sprint(500 + 10*p + i)})
			}
		}
		a, b := base.edit(r, 200, func(c *claim) { c.verb = "denied" }), base.edit(r, 300, func(c *claim) { c.figure = fmt.Sprint("under ", c.subject) })
		m, _ := Prose("a.md", base.bytes(), a.bytes(), b.bytes(), Options{Firm: true, Verbatim: true})
		text, clean := string(m.Text), m.Lost == [2]bool{}
		fail := func(why string, c any) {
			t.Fatalf("seed %d, clean %v: %s: %v\nbase:\n%s\na:\n%s\nb:\n%s\nresult:\n%s", seed, clean, why, c, base.bytes(), a.bytes(), b.bytes(), text)
		}
		if !clean {
			checkClash(base, a, b, m, fail)
			continue
		}
		merges++
		rest, seen := text, map[int]bool{}
		for _, c := range slices.Concat(slices.Concat(a...), slices.Concat(b...)) {
			_, inBase := base.find(c.subject)
			ofA, inA := a.find(c.subject)
			ofB, inB := b.find(c.subject)
			if seen[c.subject] || inBase && (!inA || !inB) {
				continue
			} else if seen[c.subject] = true; inBase {
				c.verb, c.figure = ofA.verb, ofB.figure
			}
			if !strings.Contains(rest, c.String()) {
				fail("it is missing", c)
			} else if inBase && c != ofA && c != ofB && !strings.Contains(strings.Join(quoted(m.Text, m.Shared), "|"), c.String()) {
				fail("both changed it, and it is not marked", c)
			}
			rest = strings.Replace(rest, c.String(), "", 1)
		}
		if strings.TrimSpace(rest) != "# Harbour board under fire" {
			fail("this was cut, is doubled, or is nobody's", rest)
		}
	}
	if merges < seeds*3/4 {
		t.Errorf("only %d of %d merged", merges, seeds)
	}
}

type source struct {
	Consent string `json:"may_be_named"`
	Met     string `json:"met"`
	Name    string `json:"name"`
}

func TestNoMergeGivesOneRecordsChangeToAnother(t *testing.T) {
	slow.Test(t)
	interview := func(s source) string {
		return fmt.Sprintf("## Interview\n\nMay be named: %s.\n\nMet %s.\n\nSpoke with %s.\n\n", s.Consent, s.Met, s.Name)
	}
	formats := map[string]struct {
		write func([]source) []byte
		named func(text []byte) []string
	}{
		"a.json": {func(list []source) []byte { text, _ := json.MarshalIndent(list, "", " "); return text }, func(text []byte) (names []string) {
			var list []source
			_ = json.Unmarshal(text, &list)
			for _, s := range list {
				if s.Consent == "yes" {
					names = append(names, s.Name)
				}
			}
			return names
		}},
		"a.md": {func(list []source) (text []byte) {
			for _, s := range list {
				text = append(text, interview(s)...)
			}
			return text
		}, func(text []byte) (names []string) {
			for record := range strings.SplitSeq(string(text), "## ") {
				if _, name, found := strings.Cut(record, "Spoke with "); found && strings.Contains(record, "yes") {
					names = append(names, strings.Trim(name, ".\n"))
				}
			}
			return names
		}},
	}
	merges := 0
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		record := func(name string) source { return source{"never", []string{"in person", "by phone"}[r.IntN(2)], name} }
		var base []source
		for _, name := range []string{"Kim", "Robin", "Sam", "Alex", "Noor", "Ida"}[:2+r.IntN(5)] {
			base = append(base, record(name))
		}
		a, b, agreed := slices.Clone(base), slices.Clone(base), r.IntN(len(base))
		b[agreed].Consent = "yes"
		for n := range 1 + r.IntN(2) {
			switch i, j := r.IntN(len(a)), r.IntN(len(a)); r.IntN(4) {
			case 0:
				a = slices.Insert(a, r.IntN(len(a)+1), source{"never", "in writing", fmt.Sprint("Newcomer", n)})
			case 1:
				a[i] = source{"never", "in writing", fmt.Sprint("Successor", n)}
			case 2:
				a[i], a[j] = a[j], a[i]
			default:
				if len(a) > 1 {
					a = slices.Delete(a, i, i+1)
				}
			}
		}
		for name, f := range formats {
			old, ofA, ofB := f.write(base), f.write(a), f.write(b)
			text, clean := Files(name, old, ofA, ofB)
			if clean {
				merges++
			}
			for _, text := range [][]byte{text, favouring(name, old, ofA, ofB), favouring(name, old, ofB, ofA)} {
				if named := f.named(text); len(named) > 1 || len(named) == 1 && named[0] != base[agreed].Name {
					t.Fatalf("seed %d, %s, clean %v: %q may be named, from %v, %v and %v:\n%s", seed, name, clean, named, base, a, b, text)
				}
			}
		}
	}
	if merges < 1000 {
		t.Errorf("only %d merged", merges)
	}
}

func TestAClashCostsOnlyItsOwnParagraph(t *testing.T) {
	const first = "The port paid 3 million for the dredging. The mayor denied any role in it.\n\n"
	const base = "# Harbour board under fire\n\n" + first + "A source named Karl Berg handed us the invoices last week.\n\nThe audit is due in May. Councillors will vote after the summer.\n"
	edit := func(text string, pairs ...string) string { return strings.NewReplacer(pairs...).Replace(text) }
	winner := edit(base, "3 million", "5 million", "May", "June")
	for what, pairs := range map[string][]string{
		"a redaction":               {"named Karl Berg", "in the port"},
		"a headline":                {"Harbour board under fire", "Who paid for the dredging?"},
		"a new paragraph":           {"last week.", "last week.\n\nNobody has checked them."},
		"a later sentence is cut":   {" last week.", "."},
		"the next paragraph is cut": {"A source named Karl Berg handed us the invoices last week.\n\n", ""},
	} {
		loser := edit(edit(base, pairs...), "3 million", "4 million")
		got := favouring("a.md", []byte(base), []byte(winner), []byte(loser))
		if want := edit(winner, pairs...); string(got) != want {
			t.Errorf("%s: got %q, want %q", what, got, want)
		}
		if choices := Choices("a.md", []byte(base), []byte(winner), got, []byte(loser), got); len(choices) != 1 || choices[0].Text != "The port paid 4 million for the dredging. The mayor denied any role in it." {
			t.Errorf("%s: the choices are %+v", what, choices)
		}
	}
	moved := func(text string) string { return edit(text, first, "") + "\n" + strings.TrimSuffix(first, "\n") }
	reworded, want := []byte(edit(base, "denied", "admitted")), edit(moved(base), "denied", "admitted")
	for _, sides := range [][2][]byte{{reworded, []byte(moved(base))}, {[]byte(moved(base)), reworded}} {
		got := favouring("a.md", []byte(base), sides[0], sides[1])
		if choices := Choices("a.md", []byte(base), sides[0], got, sides[1], got); string(got) != want || len(choices) > 0 {
			t.Errorf("a moved paragraph gives %q, and the choices %+v", got, choices)
		}
	}
}
