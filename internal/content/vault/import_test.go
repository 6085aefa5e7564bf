package vault

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestFilesWithOnePathAreImportedInTurn(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		texts, reported := []string{"Ines told us.", "A clerk told us.", "We were told."}, make(chan Entry, 3)
		r.check(r.owner.Import(t.Context(), r.root, func(yield func(File, error) bool) {
			for i, text := range texts {
				open := func() (io.ReadCloser, error) {
					time.Sleep(time.Second) // of virtual time, so all else that can run does
					return io.NopCloser(strings.NewReader(text)), nil
				}
				if !yield(File{Path: "story", Open: open, Streamed: i == 2, Done: func(written Entry) { reported <- written }}, nil) {
					return
				} else if len(reported) < i {
					t.Errorf("file %d is begun when %d are done", i, len(reported))
				}
			}
		}))
		r.owner.expect(r.root, "story", texts[2])
	})
}
