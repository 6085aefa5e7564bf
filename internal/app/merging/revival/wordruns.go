package revival

import (
	"slices"
	"strings"
)

// A change to every other sentence leaves none of an outline's runs. The lengths of a few words in a row outlast that.

// wordsInRun is how many words such a run has. wordRun sets it apart from one of sentences.
const wordsInRun, wordRun = 5, Run(1) << 63

// WordRuns are those of a plain text, in order.
type WordRuns []Run

// WordRunsOf returns them all.
func WordRunsOf(text string) (runs WordRuns) {
	var last Run
	for i, word := range strings.Fields(text) {
		if last = (last<<8 | Run(min(len(word), 0xff))) & (1<<(8*wordsInRun) - 1); i >= wordsInRun-1 {
			runs = append(runs, wordRun|last)
		}
	}
	return runs
}

// Outline returns one that only [WordRuns.MayComeFrom] matches.
func (runs WordRuns) Outline() Outline { return OutlineOfWords(1, runs) }

// HasWordRuns reports whether it is such a one.
func (o Outline) HasWordRuns() bool { return len(o.Runs) > 0 && o.Runs[0]&wordRun != 0 }

// MayComeFrom reports whether the text has a quarter of such an outline.
func (runs WordRuns) MayComeFrom(o Outline) bool {
	shared := 0
	for _, run := range o.Runs {
		if o.HasWordRuns() && slices.Contains(runs, run) {
			shared++
		}
	}
	return shared > 0 && 4*shared >= len(o.Runs)
}
