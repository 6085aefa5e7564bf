package merge

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// longStory returns a story of so many paragraphs, and two edits of it that each add a sentence.
func longStory(paragraphs int) (base, a, b string) {
	r := rand.New(rand.NewPCG(1, 2))
	vocabulary := make([]string, 5000)
	for i := range vocabulary {
		for range 3 + r.IntN(7) {
			vocabulary[i] += string('a' + r.Int32N(26))
		}
	}
	list := make([]string, paragraphs)
	for i := range list {
		var words []string
		for range 5 {
			words = append(words, "Then")
			for range 11 {
				words = append(words, vocabulary[r.IntN(len(vocabulary))])
			}
			words[len(words)-1] += "."
		}
		list[i] = strings.Join(words, " ")
	}
	edited := func(sentence string, places ...int) string {
		edit := slices.Clone(list)
		for _, at := range places {
			edit[at] += sentence
		}
		return strings.Join(edit, "\n\n") + "\n"
	}
	return edited(""), edited(" Ann adds this.", 0, paragraphs/2), edited(" Bob has more.", paragraphs/4, paragraphs-1)
}

func bytesAllocated(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// A join compares each pair of its versions several times, so what it builds for the lines that nobody changed decides its cost.
func TestASmallEditOfALongTextTakesLittleMemoryToCompare(t *testing.T) {
	for _, paragraphs := range []int{200, 800} {
		story, a, b := longStory(paragraphs)
		named := story + "Ottoline Varga paid.\n"
		for what, c := range map[string]struct {
			timesTheText int
			work         func()
		}{
			"the cuts of an addition": {2, func() { CutsOf(story, a, true) }},
			"the cuts of a deletion":  {2, func() { CutsOf(named, a, true) }},
			"looking for them":        {2, func() { c := CutsOf(named, a, false); c.In(b); c.ToAsk(b, a); c.ExposureIn(b); c.Spare(b) }},
			"new names":               {2, func() { NewNames(story, a, b) }},
			"dropped words":           {10, func() { Drops([]byte(a), []byte(a), []byte(b)) }},
		} {
			if times := bytesAllocated(c.work) / len(story); times > c.timesTheText {
				t.Errorf("with %d paragraphs, %s took %d times the text's size", paragraphs, what, times)
			}
		}
	}
}

func BenchmarkProseOfALongStory(b *testing.B) {
	base, ours, theirs := longStory(4700)
	for b.Loop() {
		Prose("book.md", []byte(base), []byte(ours), []byte(theirs), Options{})
	}
}
