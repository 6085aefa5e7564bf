package vault

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

func TestAPathTakesAComparisonOfWordsOnlyIfTheHeadsDifferInIt(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, compared := r.owner, new(atomic.Bool)
		base := o.put(r.root, "story", "text")
		r.settle()
		o.config.Harm = func(Doc, item.ID, item.ID) (Harm, error) {
			compared.Store(true)
			return Harmless, errNotCompared // So no result is remembered.
		}
		for _, path := range []string{"story", "story", "renamed"} {
			ok(o.Put(t.Context(), r.root, Write{Resource: base.Resource, Parents: []item.ID{base.Version}, Path: path}, strings.NewReader("edited")))
			r.settle()
			want := ok(o.Stat(r.root, base.Resource, item.ID{})).Path
			compared.Store(false)
			if got := ok(o.PathOf(Doc{r.root, base.Resource})); got != want || compared.Load() != (path == "renamed") {
				t.Errorf("with a head at %q the path is %q, and words were compared: %t", path, got, compared.Load())
			}
		}
	})
}

func TestADeviceThatHidesItsFilesDatesKeepsThatOfAGuestsSave(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		r.owner.config.HideFileTimes = true
		date := time.Unix(1, 0)
		own := ok(r.owner.Put(t.Context(), r.root, Write{Path: "own", Time: date}, strings.NewReader("text")))
		guests := ok(r.owner.Put(t.Context(), r.root, Write{Resource: own.Resource, Time: date, Action: document.Mirrored}, strings.NewReader("text")))
		if own.Time.Equal(date) || !guests.Time.Equal(date) {
			t.Errorf("its own file is dated %v, and the guest's %v", own.Time, guests.Time)
		}
	})
}
