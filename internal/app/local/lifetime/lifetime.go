// Package lifetime ties background work and waits to one run of a peer.
package lifetime

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/base/await"
	"harborline/schema"
)

// Lifetime is one run of a peer, from its start to [Lifetime.StopTasks].
type Lifetime struct {
	Log *slog.Logger

	Started time.Time
	Ctx     context.Context
	stop    context.CancelFunc
	tasksMu sync.Mutex
	tasks   sync.WaitGroup
}

// Poll waits until done reports true, or the timeout.
func (l *Lifetime) Poll(ctx context.Context, timeout time.Duration, done func() bool) {
	ctx, cancel := l.Bound(ctx, timeout)
	defer cancel()
	for pause := time.Millisecond; !done() && ctx.Err() == nil; pause = min(2*pause, 50*time.Millisecond) {
		_ = await.Sleep(ctx, pause) // the loop ends with ctx
	}
}

// WaitWhile returns once waiting reports false, or ctx ends.
func (l *Lifetime) WaitWhile(ctx context.Context, waiting func() bool) {
	for looked := time.Now(); waiting(); looked = time.Now() {
		if Pause(ctx, looked) != nil {
			return
		}
	}
}

// Pause sleeps after a look that began at some time. A costly look must not hold up what it waits for, so it is followed by a longer pause.
func Pause(ctx context.Context, looked time.Time) error {
	return await.Sleep(ctx, min(max(ArrivalPoll, 4*time.Since(looked)), maxArrivalPoll))
}

// IsCancel reports whether the caller has given up, as opposed to a deadline passing or the peer stopping.
func IsCancel(ctx context.Context) bool { return errors.Is(context.Cause(ctx), context.Canceled) }

// Go runs task in the background. Its context ends when the peer closes, and
// Close waits for it. After Close it does nothing.
func (l *Lifetime) Go(task func(context.Context)) {
	l.tasksMu.Lock()
	defer l.tasksMu.Unlock()
	if l.Ctx.Err() == nil {
		l.tasks.Go(func() { task(l.Ctx) })
	}
}

// Insist runs a step that a change must not be left without, and returns its error.
// If that is a full disk, it repeats the step in the background until there is room.
func (l *Lifetime) Insist(doing string, step func() error) error {
	lacksRoom := func(err error) bool { return err != nil && apitypes.Error(err).Code == schema.CodeFull }
	first := step()
	if lacksRoom(first) {
		l.Go(func(ctx context.Context) {
			err := first
			for lacksRoom(err) && await.Sleep(ctx, roomPoll) == nil {
				err = step()
			}
			l.LogFailure(doing, err)
		})
	}
	return first
}

// Bound returns a context that also ends after timeout, or when the peer closes.
func (l *Lifetime) Bound(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	forget := context.AfterFunc(l.Ctx, cancel)
	return ctx, func() {
		forget()
		cancel()
	}
}

// LogFailure records a background failure by its code alone, since a message
// may hold a name or a path.
func (l *Lifetime) LogFailure(doing string, err error) {
	if err != nil && l.Ctx.Err() == nil {
		l.Log.Warn("background work failed", "doing", doing, "code", apitypes.Error(err).Code)
	}
}

// StopTasks ends the context, and waits for the tasks.
func (l *Lifetime) StopTasks() {
	l.tasksMu.Lock()
	l.stop()
	l.tasksMu.Unlock()
	l.tasks.Wait()
}

// Begin starts a lifetime, which has the values of ctx but does not end with it.
func Begin(ctx context.Context, log *slog.Logger) *Lifetime {
	l := &Lifetime{Log: log, Started: time.Now()}
	l.Ctx, l.stop = context.WithCancel(await.WithBeat(context.WithoutCancel(ctx)))
	return l
}
