package document

import (
	"bytes"
	"testing"
)

// The buffer comes from a pool. If its size decided how much is cut at once, a simulation would not replay.
func TestOneWindowIsReadWhateverTheBuffer(t *testing.T) {
	for _, room := range []int{1, window, 2 * window} {
		input, last, err := fill(make([]byte, 0, room), bytes.NewReader(make([]byte, 3*window)))
		if len(input) != window || last || err != nil {
			t.Errorf("with room for %d bytes it read %d, and not %d: %v", room, len(input), window, err)
		}
	}
}
