package merge

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// section is a heading, or a table's header, and what stands under it.
type section struct {
	head  string
	items []string
}

// notes is a story with headings, a table and footnotes.
type notes struct {
	sections  []section
	footnotes []string
}

func (n notes) clone() notes {
	n.sections, n.footnotes = slices.Clone(n.sections), slices.Clone(n.footnotes)
	for i := range n.sections {
		n.sections[i].items = slices.Clone(n.sections[i].items)
	}
	return n
}

func (n notes) String() string {
	parts := []string{"# The ferry"}
	for _, s := range n.sections {
		gap := "\n\n"
		if strings.Contains(s.head, "|") {
			gap = "\n"
		}
		parts = append(parts, strings.Join(append([]string{s.head}, s.items...), gap))
	}
	return strings.Join(append(parts, "## Notes", strings.Join(n.footnotes, "\n")), "\n\n") + "\n"
}

var ferry = notes{[]section{
	{"## On the record", []string{"The mayor, Kari Nilsen, declined to comment.[^1]", "Residents of Tromso have complained about the noise."}},
	{"## Off the record", []string{"A driver saw Per Olson take an envelope on Friday.", "Officials in Bodo were never told."}},
	{"## Money\n\n| Firm | Owed | Paid |\n|---|---|---|", []string{"| Acme | 100 | 50 |", "| Delta | 70 | 20 |"}},
	{"## Background", []string{"The ramp was built by Hansen Brothers in 1961.", "Engineers warned twice that salt had reached its steel."}},
}, []string{"[^1]: Her office, by mail."}}

// Each of rewordings respells a name, or changes the words beside one. The first of each three is in the story.
var rewordings = [][3]string{
	{"Kari Nilsen", "Kari Nielsen", "Karin Nilsen"},
	{"Residents of Tromso have complained", "Residents of Tromsø have complained", "People in Tromso have been complaining"},
	{"saw Per Olson take", "saw Per Olsen take", "watched Peer Olson accept"},
	{"Officials in Bodo were never", "Officials in Bodø were never", "Nobody at Bodo was ever"},
	{"by Hansen Brothers in", "by Hanssen Brothers in", "by Hansen Builders in"},
}

// TestRateOfClashingPairs measures pairs of edits that are chosen to meet. With -v it prints the counts.
func TestRateOfClashingPairs(t *testing.T) {
	slow.Test(t)
	const pairs = 2000
	additions := [2][3]string{{"His wife keeps a ledger.", "| Bolt | 900 | 0 |", "Bank records."}, {"Lawyers expect an appeal.", "| Crane | 5 | 4 |", "A court filing."}}
	var clashes, marks, holds, needlessMarks int
	for seed := range uint64(pairs) {
		r := rand.New(rand.NewPCG(seed, 4))
		near, reworded := r.IntN(len(ferry.sections)), rewordings[r.IntN(len(rewordings))]
		// wanted has, for what a side has added, what it must stand under or cite.
		wanted, onlyAdds := map[string]string{}, true
		edit := func(side int) string {
			n := ferry.clone()
			s := &n.sections[near]
			switch kind := r.IntN(9); {
			case kind <= 1:
				added := additions[side][strings.Count(s.head, "Firm")]
				s.items, wanted[added] = slices.Insert(s.items, r.IntN(len(s.items)+1), added), s.head
				return n.String()
			case kind == 2:
				cited := &n.sections[3].items[side]
				*cited, n.footnotes = *cited+"[^2]", append(n.footnotes, "[^2]: "+additions[side][2])
				wanted[*cited] = additions[side][2]
			case kind == 3:
				moved := *s
				n.sections = slices.Delete(n.sections, near, near+1)
				n.sections = slices.Insert(n.sections, r.IntN(len(n.sections)+1), moved)
			case kind == 4:
				n.sections = slices.Delete(n.sections, near, near+1)
			case kind == 5:
				n.sections = slices.Insert(n.sections, near+1, section{[]string{"## To do", "## Later"}[side], []string{[]string{"Ring both unions.", "Visit that quay again."}[side]}})
			case kind == 6:
				n.sections[2] = section{"## Money\n\n| Firm | Paid |\n|---|---|", []string{"| Acme | 50 |", "| Delta | 20 |"}}
			default:
				onlyAdds = false
				return strings.Replace(n.String(), reworded[0], reworded[1+side], 1)
			}
			onlyAdds = false
			return n.String()
		}
		a, b := edit(0), edit(1)
		got := mergeProse(t, ferry.String(), a, b, Options{})
		text, clashed, marked := string(got.Text), got.Lost != [2]bool{}, strings.Join(quoted(got.Text, got.Shared), "\n")
		fail := func(why string) { t.Fatalf("seed %d: %s\na:\n%s\nb:\n%s\nresult:\n%s", seed, why, a, b, text) }
		if strings.Contains(text, Blank) {
			fail("it has a placeholder")
		}
		for added, place := range wanted {
			before, _, there := strings.Cut(text, added)
			isRight := there && strings.HasPrefix(before[strings.LastIndex(before, "\n## ")+1:], place)
			if strings.HasSuffix(added, "[^2]") {
				isRight = strings.Count(text, "[^2]:") == 1 && strings.Contains(text, "[^2]: "+place)
			}
			if !isRight && !strings.Contains(marked, added) && (there || !clashed) && !strings.Contains(marked, "[^2]") {
				fail(added + " is silently wrong")
			}
		}
		for count, is := range map[*int]bool{&clashes: clashed, &marks: marked != "", &holds: len(got.Spared) > 0, &needlessMarks: onlyAdds && (clashed || marked != "")} {
			if is {
				*count++
			}
		}
	}
	t.Logf("of %d pairs, %d clash, %d are marked and %d are held for words that a clash kept", pairs, clashes, marks, holds)
	if needlessMarks > 0 || holds > pairs/100 {
		t.Errorf("%d pairs of additions are marked or clash, and %d pairs are held", needlessMarks, holds)
	}
}
