package revival

import (
	"errors"
	"testing"

	"harborline/internal/sync/item"
)

func TestAHistoryIsReadWholeOrSaidToBeTooLong(t *testing.T) {
	const fit = 3 * batchVersions
	for versions, want := range map[int]error{fit: nil, fit + 1: errTooLong} {
		read := 0
		var last error
		for old, err := range readAll(t.Context(), make([]item.ID, versions), fit*len("word"), func(item.ID) ([]byte, error) { return []byte("word"), nil }) {
			read, last = read+len(old.words), err
		}
		if read != fit || !errors.Is(last, want) {
			t.Errorf("of %d versions it read %d, and ended with %v", versions, read, last)
		}
	}
}
