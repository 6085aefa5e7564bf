package redacted

import (
	"testing"

	"harborline/internal/content/phrases"
)

func TestABoxOpensOnlyWithItsVersionAndShowsNoLength(t *testing.T) {
	sizes := map[int]bool{}
	for _, name := range []string{"Li Wu", "Maximiliane Wojciechowska"} {
		p, _ := phrases.Parse(name)
		held := Held{key: [32]byte{1}, text: "They came from " + name + "."}
		box := held.Seal(phrases.List{p})
		if words, ok := held.open(box); !ok || !words.In("Ring "+name) {
			t.Errorf("its own version gives %v", words)
		}
		guess := Held{key: [32]byte{2}, text: held.text}
		if _, ok := guess.open(box); ok {
			t.Error("the text alone opens it, so a guess could be confirmed")
		}
		sizes[len(box)], sizes[len(held.Seal(nil))] = true, true
	}
	if len(sizes) != 1 {
		t.Errorf("the boxes have the sizes %v", sizes)
	}
}
