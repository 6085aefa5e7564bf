package mesh

import (
	"context"
	"slices"

	"harborline/internal/base/await"
)

// lookOut keeps a second link, to another of the person's home peers, which only brings notices.
// A home peer that freezes is noticed after some seconds, and a grant should not wait for that.
func (r *resident) lookOut(ctx context.Context) {
	m := r.mesh
	// It starts late, so that it adds nothing to a wave of reconnects.
	for await.Sleep(ctx, jitter(m.timing.retry)) == nil {
		first := r.current()
		if first == nil {
			continue
		}
		window := m.directory.view().window(m.person())
		others := slices.DeleteFunc(window[:min(len(window), homeCount)], func(s Seed) bool { return s.Key == first.home.Key })
		if l, err := r.attach(ctx, others, false); err == nil {
			r.keepLookout(ctx, l)
		} else if await.Sleep(ctx, m.timing.ping) != nil {
			return
		}
	}
}

// keepLookout uses a second link until it fails, or the first one has come to share its peer.
func (r *resident) keepLookout(ctx context.Context, l *link) {
	m := r.mesh
	defer l.close()
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	l.noticesOnly = true
	m.tasks.start(func(ctx context.Context) { defer ended(); l.read(ctx) })
	for await.Sleep(ctx, lookoutPings*m.timing.ping) == nil && l.ping(ctx) == nil {
		if first := r.current(); first != nil && first.home.Key == l.home.Key || l.hasOutlivedCover() {
			return
		}
	}
}
