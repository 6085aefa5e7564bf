package phrases

import (
	"reflect"
	"testing"
)

func TestAPhraseIsReadOffItsPlaceJustAsItWasNamed(t *testing.T) {
	var all List
	for _, typed := range []string{"Ilse Marrow", "Marrow", "Ilse-Marie", "5550134", "田中"} {
		p, _ := Parse(typed)
		all = append(all, p)
	}
	for _, text := range []string{
		"ÍLSE MARROW, or Ilse-Marie, of 555 0134 and 田中さん.",
		"ilsemarrow@example.org, Marrow, ilsemarie, 5550134, 田中",
		"/Ilse%20Marrow/Ilse%2DMarie/555%200134/%E7%94%B0%E4%B8%AD",
	} {
		for _, texts := range [][]string{{text, "story.md"}, {"Nothing.", text}} {
			got := At(all.Places(texts...), texts...)
			for _, want := range all {
				found := 0
				for _, p := range got {
					if reflect.DeepEqual(p, want) {
						found++
					}
				}
				if found != 1 || len(got) != len(all) {
					t.Errorf("%q gives %v, and %v is wanted once", texts, got, want)
				}
			}
		}
	}
}

func TestAPlaceThatDoesNotFitGivesNoPhrase(t *testing.T) {
	for _, at := range []Place{{}, {Text: 3, End: 4, Ends: []int{4}}, {Start: -1, End: 99, Ends: []int{99}}, {End: 4, Ends: []int{3, 1}}, {End: 4, Ends: []int{-1}}, {End: 4}} {
		if got := At([]Place{at}, "Ilse Marrow"); len(got) > 0 {
			t.Errorf("%+v gives %v", at, got)
		}
	}
}
