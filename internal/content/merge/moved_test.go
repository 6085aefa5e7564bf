package merge

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestTypingSentencesAgainIsNoMove(t *testing.T) {
	sentences := []string{"The mayor said no. ", "The union will strike. ", "The union said so twice. ", "The port is shut for days. ", "Nora Pell has queued. "}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		r.Shuffle(len(sentences), func(i, j int) { sentences[i], sentences[j] = sentences[j], sentences[i] })
		base := slices.Clone(sentences[:4])
		text := slices.Clone(base)
		slip := r.IntN(len(base))
		base[slip] = base[slip][:9] + "xq"
		for range 3 {
			text = slices.Insert(text, r.IntN(len(text)+1), sentences[r.IntN(len(sentences))])
		}
		if before, after := strings.Join(base, ""), strings.Join(text, ""); Moves("a.md", []byte(before), []byte(after)) {
			t.Fatalf("seed %d: from %q to %q something has moved", seed, before, after)
		}
	}
	if swapped := sentences[0] + sentences[2] + sentences[1]; !Moves("a.md", []byte(strings.Join(sentences[:3], "")), []byte(swapped)) {
		t.Error("a sentence that has changed places has not moved")
	}
}
