package mesh

import (
	"context"
	"testing"
	"time"
)

// A Mesh that is stopping starts no reader for a link that has just been made.
func TestACallEndsWithItsContextThoughNobodyReadsTheLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, steady)
	home := w.host()
	l := must(w.device(newDevice()).attach(t.Context(), home.seed(), nil, false))(t)
	defer l.close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := l.ping(ctx); err == nil {
		t.Fatalf("a call that nobody could answer gave %v", err)
	}
}
