package mesh

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// tasks owns every goroutine of a Mesh. Work started before run waits for it; work started after
// its end is dropped.
type tasks struct {
	mu      sync.Mutex
	ctx     context.Context // nil until run
	early   []func(context.Context)
	running sync.WaitGroup
}

func (t *tasks) start(work func(context.Context)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ctx == nil:
		t.early = append(t.early, work)
	case t.ctx.Err() == nil:
		t.running.Go(func() { work(t.ctx) })
	}
}

// run lets work proceed until ctx ends, and then waits for all of it.
func (t *tasks) run(ctx context.Context) {
	t.mu.Lock()
	t.ctx = ctx
	for _, work := range t.early {
		t.running.Go(func() { work(ctx) })
	}
	t.early = nil
	t.mu.Unlock()

	<-ctx.Done()
	t.mu.Lock() // any start that saw a live context has now been counted
	t.early = nil
	t.mu.Unlock()
	t.running.Wait()
}

// job is work that has a goroutine only while there is something to do. Kicks that come during a
// pass cause one more pass, at least rest later.
type job struct {
	tasks *tasks
	work  func(context.Context)
	rest  time.Duration

	mu             sync.Mutex
	active, wanted bool
}

func (j *job) kick() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.wanted = true
	if !j.active {
		j.active = true
		j.tasks.start(j.loop)
	}
}

func (j *job) loop(ctx context.Context) {
	for j.claim() {
		j.work(ctx)
		if !sleep(ctx, j.rest) {
			return
		}
	}
}

func (j *job) claim() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.active, j.wanted = j.wanted, false
	return j.active
}

// bell wakes one loop. Rings are not counted.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait returns after a ring or after d, and reports whether ctx is still live.
func (b bell) wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func sleep(ctx context.Context, d time.Duration) bool { return bell(nil).wait(ctx, d) }

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }

// backoff doubles a pause up to a ceiling that itself rises with the age of the failure. So a
// partition of a minute is seen to heal within seconds, and a laptop in flight dials twice a minute.
type backoff struct {
	ceiling time.Duration
	since   time.Time
	pause   time.Duration
}

func (b *backoff) next() time.Duration {
	if b.since.IsZero() {
		b.since, b.pause = time.Now(), b.ceiling/32
	}
	b.pause = min(2*b.pause, max(b.ceiling, min(time.Since(b.since)/30, 30*time.Second)))
	return jitter(b.pause)
}

func (b *backoff) reset() { b.since = time.Time{} }
