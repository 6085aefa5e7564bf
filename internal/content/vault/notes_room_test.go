package vault

import (
	"fmt"
	"testing"

	"harborline/internal/authority"
)

func TestWritersAndAdminsAlwaysHaveRoomForANote(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		writer := r.hire(authority.Write)
		r.settle()
		for _, m := range []*member{writer, r.owner} {
			for i := range 1500 {
				ok(m.SetNote(r.root, fmt.Sprint(i), make([]byte, 3000)))
			}
			ok(m.SetNote(r.root, "recall", []byte{1}))
		}
		r.settle()
		if notes := ok(r.owner.Notes(r.root, "recall")); len(notes) != 2 {
			t.Errorf("%d of the last notes count", len(notes))
		}
	})
}
