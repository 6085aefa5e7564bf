package passage

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/internal/content/merge"
)

// marked returns a text without its brackets, and the span that they were around.
func marked(text string) (string, Span) {
	return strings.NewReplacer("[", "", "]", "").Replace(text), Span{strings.Index(text, "["), strings.Index(text, "]") - 1}
}

func check(t *testing.T, cases ...[2]string) {
	t.Helper()
	for _, c := range cases {
		before, at := marked(c[0])
		after, want := marked(c[1])
		if got, found := Between(before, after, merge.Diff).Follow(at); found != (want.Start >= 0) || found && got != want {
			t.Errorf("from %q to %q: got %q at %d", c[0], c[1], got.of(after), got.Start)
		}
	}
}

func TestAPassageFollowsEditsInAndAroundIt(t *testing.T) {
	check(t, [][2]string{
		{"[Nora] Pell has queued ever since.", "[Norah] Pell has queued ever since."},
		{"Since March, [the council] has said nothing.", "[the council] has said nothing since March."},
		{"One.\n\n[Nora Pell] has queued ever since.\n\nTwo.", "One.\n\nFor weeks now [Nora Pell] was late.\n\nTwo."},
		{"The ramp was unsafe, and the repair would take [a month] or more.", "The ramp was unsafe. The repair would take [a month] or more."},
		{"The ramp was unsafe and old and rusty. It takes [a month].", "The ramp was unsafe and old and rusty, and it takes [a month]."},
		{"It was late. [It was wet. It was cold.] We left.", "It was late. [It was wet. So they say. It was very cold.] We left."},
		{"Smith was held. He was not charged.\n\nJones was held. He was [not] charged.", "Smith was held. He was not charged.\n\nJones was held. He was [not] yet charged."},
		{"市议会说旧坡道不安全。维修需要[一个月]的时间。", "市议会表示旧坡道不安全。这次维修大约需要[一个月]的时间。"},
		{"สภากล่าวว่าทางลาดเก่า[ไม่ปลอดภัย]และต้องซ่อม", "สภาเมืองกล่าวว่าทางลาดเก่า[ไม่ปลอดภัย]และต้องซ่อมทันที"},
		{"قال المجلس إن [الجسر القديم] غير آمن.", "وقال المجلس أمس إن [الجسر القديم] غير آمن."},
	}...)
}

func TestAPassageGoesWithItsSentence(t *testing.T) {
	check(t, [][2]string{
		{"It rained. [The] ferry stopped.\n\nThe council met.", "It rained.\n\nThe council met. [The] ferry stopped."},
		{"Intro.\n\n[He] denies it. Smith left.\n\nHe denies it. Jones stayed.", "Intro.\n\nHe denies it. Jones stayed.\n\n[He] denies it. Smith left."},
		{"Smith was held. He was [not] charged.\n\nJones was held. He was not charged.\n\nEnd.", "Jones was held today. He was not charged.\n\nSmith was held today. He was [not] charged.\n\nEnd."},
		{"A lead.\n\n[The ferry stopped in March.\n\nIt rained.]\n\nAn end.", "It rained.\n\nA lead.\n\n[The ferry stopped in March.]\n\nAn end."},
		{"One.\n\nThe [ferry] stopped.\n\nTwo.", "One.\n\nThe [ferry] stopped.\n\nTwo.\n\nThe ferry stopped."},
	}...)
}

func TestAPassageLandsOnNoOtherWords(t *testing.T) {
	check(t, [][2]string{
		{"One.\n\nNora Pell has queued for a [small launch] ever since.\n\nTwo.", "One.\n\nThe mayor has asked for a full report by Friday.\n\nTwo."},
		{"One.\n\n[The operator has not answered our questions.]\n\nTwo.", "One.\n\nThe school has not opened its doors.\n\nTwo."},
		{"One.\n\nThe ramp of [the] ferry is old.\n\nTwo.", "One.\n\nNobody at the bank knew the sum.\n\nTwo."},
		{"It stopped [in March].\n\nTwo.\n\nThree.", "Two.\n\nPrices rose sharply everywhere in March.\n\nThree."},
		{"The council said that the old ramp was [unsafe and rusty].", "The council said that the old ramp cost nothing at all."},
		{"Intro.\n\n[He] denies it. Smith left.\n\nHe denies it. Jones stayed.", "Intro.\n\nHe denies it. Jones stayed."},
		{"Smith was [not] charged.\n\nJones was not charged.", "Jones was not charged today."},
		{"We like [art] here.", "A party began."},
		{"市议会说旧坡道[不安全]。", "今天的天气非常好。"},
	}...)
}

func TestEveryWordStaysWithItsParagraphThroughAnyOrderAndRewording(t *testing.T) {
	paragraphs := []string{
		"The ferry to the island stopped running on a wet morning in March. The council did not comment.",
		"The council said that the old ramp was unsafe and would take a month to repair.",
		"Nora Pell has queued for a small launch ever since, and has lost 4,000 pounds. She is angry.",
		"The operator has not answered our questions about the contract. The council did not comment.",
		"A report on the ramp is expected before the summer.",
	}
	before, random := strings.Join(paragraphs, "\n\n"), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		// Each paragraph gets a new word, at a space.
		order, added, edited := random.Perm(len(paragraphs)), map[int]int{}, make([]string, len(paragraphs))
		for place, p := range order {
			words := strings.SplitAfter(paragraphs[p], " ")
			n := random.IntN(len(words))
			added[p], edited[place] = len(strings.Join(words[:n], "")), strings.Join(slices.Insert(words, n, "now "), "")
		}
		after := strings.Join(edited, "\n\n")
		m := Between(before, after, merge.Diff)
		for place, p := range order {
			at := 0
			for _, word := range strings.Split(paragraphs[p], " ") {
				s := Span{at, at + len(word)}
				want := s.shifted(strings.Index(after, edited[place]))
				if at >= added[p] {
					want = want.shifted(len("now "))
				}
				if got, _ := m.Follow(s.shifted(strings.Index(before, paragraphs[p]))); got != want {
					t.Fatalf("%q of paragraph %d went to %v, not %v, in %q", word, p, got, want, after)
				}
				at += len(word) + 1
			}
		}
	}
}
