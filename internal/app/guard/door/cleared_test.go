package door

import (
	"errors"
	"io"
	"testing"
)

func TestATextThatTheDoorDidNotClearGoesNowhere(t *testing.T) {
	forged := Cleared{Examined: Examined{Size: 1}}
	_, read := io.ReadAll(forged)
	_, _, summed := forged.Sum()
	_, _, copied := new(Door).Copy(t.Context(), forged)
	for way, err := range map[string]error{"read": read, "summed": summed, "copied": copied} {
		if !errors.Is(err, errNotCleared) {
			t.Errorf("it was %s: %v", way, err)
		}
	}
}
