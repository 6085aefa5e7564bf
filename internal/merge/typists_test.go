package merge

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var seeds = flag.Uint64("seeds", 2, "how many sessions of each kind the typists have")

// session has people type into one document. Each saves once in every tick, on
// top of the merge of all that has reached them, and sees the others' saves up to lag ticks late.
type session struct {
	typists, ticks, lag int
}

// keyboard returns what someone saves, given the merge of what has reached them.
type keyboard func(random *rand.Rand, who, tick int, merged string) string

// run returns the text once every save has reached everyone.
func (s session) run(t *testing.T, seed uint64, save keyboard) string {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	texts := map[string]string{"start": opening}
	h := History{Parents: map[string][]string{}, Read: func(v string) ([]byte, error) { return []byte(texts[v]), nil }}
	merged := func(known []string) ([]string, string) {
		heads := h.Bases(known, known)
		result, err := h.Merge(heads)
		if err != nil {
			t.Fatal(err)
		}
		return heads, string(result.Text)
	}
	saves, seen := make([][]string, s.typists), make([][]int, s.typists)
	for who := range saves {
		saves[who], seen[who] = []string{"start"}, make([]int, s.typists)
	}
	var latest []string
	for tick := range s.ticks {
		latest = nil
		for who := range s.typists {
			known := []string{saves[who][tick]}
			for other := range saves {
				seen[who][other] = max(seen[who][other], tick-random.IntN(s.lag+1))
				known = append(known, saves[other][seen[who][other]])
			}
			heads, text := merged(known)
			id := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, seed, who, tick)))[:8]
			texts[id], h.Parents[id], saves[who], latest = save(random, who, tick, text), heads, append(saves[who], id), append(latest, id)
		}
	}
	_, text := merged(latest)
	return text
}

const opening = "One two three. Four five six. Seven eight nine. End"

// placer picks the word before which someone types, given the text's words and the last one that they typed.
type placer func(random *rand.Rand, who int, words []string, last string) int

// insert has each save add one word. It returns how many of them the final text lacks, and how many it has more than once.
func (s session) insert(t *testing.T, seed uint64, place placer) (lost, repeated int) {
	t.Helper()
	word := func(who, tick int) string { return fmt.Sprintf("w%dx%dx ", who, tick) }
	text := s.run(t, seed, func(random *rand.Rand, who, tick int, merged string) string {
		words := strings.SplitAfter(merged, " ")
		return join(slices.Insert(words, place(random, who, words, word(who, tick-1)), word(who, tick)))
	})
	for i := range s.typists * s.ticks {
		n := strings.Count(text, word(i%s.typists, i/s.typists))
		lost, repeated = lost+max(0, 1-n), repeated+max(0, n-1)
	}
	return lost, repeated
}

func TestTypistsWhoNeverCatchUp(t *testing.T) {
	from := func(start func(who int) string) placer {
		return func(_ *rand.Rand, who int, words []string, last string) int {
			if at := slices.Index(words, last); at >= 0 {
				return at + 1
			}
			return slices.Index(words, start(who))
		}
	}
	for name, place := range map[string]placer{
		"apart":    from(func(who int) string { return []string{"Four ", "Seven ", "End"}[who] }),
		"together": from(func(int) string { return "End" }),
		"anywhere": func(random *rand.Rand, _ int, words []string, _ string) int { return random.IntN(len(words)) },
	} {
		for _, typists := range []int{2, 3} {
			var lost, repeated int
			for seed := range *seeds {
				l, r := session{typists, 30, 2}.insert(t, seed, place)
				lost, repeated = lost+l, repeated+r
			}
			t.Logf("%s, %d typists: of %d words, %d lost and %d repeated", name, typists, 30*typists*int(*seeds), lost, repeated)
			if lost+repeated > 0 {
				t.Fail()
			}
		}
	}
}
