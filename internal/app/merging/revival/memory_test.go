package revival

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/internal/sync/item"
)

// editedWords changes a stretch of a text. It has few distinct words, so that its ends often match by chance.
func editedWords(random *rand.Rand, words []string) []string {
	from := random.IntN(len(words) + 1)
	added := make([]string, random.IntN(5))
	for i := range added {
		added[i] = string(rune('a' + random.IntN(4)))
	}
	return slices.Concat(words[:from], added, words[min(len(words), from+random.IntN(6)):])
}

func TestCountingOnlyWhatChangedGivesTheCountsOfWholeTexts(t *testing.T) {
	for seed := range uint64(200) {
		random, known := rand.New(rand.NewPCG(seed, 1)), new(Memory).borrow(item.ResourceID{})
		adder, want, last := known.adder(), map[uint32]int32{}, text{}
		for version := range 30 {
			next := split(strings.Join(editedWords(random, last.words), " "))
			adder.add(item.ID{byte(version)}, next)
			counts, more := map[uint32]int32{}, map[string]bool{}
			for i := -1; i <= len(next.words); i++ {
				counts[hashOf(wordSeed, next.around(i))]++
			}
			for _, word := range next.words {
				counts[hashOf(wordSeed, word)]++
				if strings.Count(next.source, word) > strings.Count(last.source, word) {
					more[word] = true
				}
			}
			for hash, n := range counts {
				want[hash] = max(want[hash], n)
			}
			if !maps.Equal(known.most, want) || !maps.Equal(next.surplus(last), more) {
				t.Fatalf("seed %d: %q after %q is miscounted", seed, next.source, last.source)
			}
			last = next
		}
	}
}
