package mesh

import (
	"context"
	"sync"
	"time"

	"harborline/internal/base/await"
)

// tasks owns every goroutine of a Mesh. Work started before run waits for it; work started after
// its end is dropped.
type tasks struct {
	mu      sync.Mutex
	ctx     context.Context // nil until run
	early   []func(context.Context)
	running sync.WaitGroup
}

func (t *tasks) start(work func(context.Context)) { t.try(work) }

// try is start, and reports false if the work was dropped.
func (t *tasks) try(work func(context.Context)) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ctx == nil:
		t.early = append(t.early, work)
	case t.ctx.Err() == nil:
		t.running.Go(func() { work(t.ctx) })
	default:
		return false
	}
	return true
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
		if await.Sleep(ctx, j.rest) != nil {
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
