package merge_test

import (
	"math"
	"slices"
	"testing"

	"harborline/internal/content/merge"
)

func TestARemnantIsTheSameWhateverWasErased(t *testing.T) {
	const left = "The tip came from a clerk at noon."
	for _, name := range []string{"Kim", "Petrov Quill of the port"} {
		if got := merge.RemnantOf("The tip came from "+name+" at noon.", left); !slices.Equal(got, merge.Remnant{4, 2, 2}) {
			t.Errorf("with %q it is %v", name, got)
		}
	}
}

func TestARemnantThatIsTooLongEndsWithItsText(t *testing.T) {
	const left = "The tip came from robinquill."
	if got := (merge.Remnant{math.MaxUint, 7, 7}).CutBy(left, "The tip came from him.").Blanked(left); got != "The tip came from [...]." {
		t.Errorf("the text becomes %q", got)
	}
}
