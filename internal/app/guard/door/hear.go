package door

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// request is when a request began, and how long it waits for word of a scope.
type request struct {
	began    time.Time
	patience time.Duration
}

// Begin marks the start of a request, unless ctx is that of one already. All its documents then share one exchange with the hosts.
// With no patience it waits the usual time.
func Begin(ctx context.Context, patience time.Duration) context.Context {
	if ctx.Value(request{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, request{}, request{time.Now(), cmp.Or(patience, awaitsync.JoinWait)})
}

// unheard is a refusal under the first rule.
type unheard struct{ error }

func (u unheard) Unwrap() error { return u.error }

// IsUnheard reports whether a refusal is only for want of word from the hosts.
func IsUnheard(err error) bool {
	_, is := errors.AsType[unheard](err)
	return is
}

// Hosts asks those of a device's spaces.
type Hosts struct{ *awaitsync.Waiter }

// Hear applies the first rule to a scope.
func (h Hosts) Hear(ctx context.Context, in vault.Scope) error {
	r, _ := Begin(ctx, 0).Value(request{}).(request)
	waiting, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	isFull := func(r freshness.Report) bool { return r.State == freshness.Full }
	if isFull(h.Node.Freshness(in.Space, in.ID)) {
		return unheard{h.ErrBehind(in.Space, freshness.Full)}
	}
	silence := h.Node.AwaitNews(waiting, in.Space, in.ID, time.Since(r.began))
	state := h.Node.AwaitFreshness(waiting, in.Space, in.ID, func(r freshness.Report) bool { return r.State.UpToDate() || isFull(r) }).State
	if err := ctx.Err(); err != nil || silence == nil && state.UpToDate() {
		return err
	}
	reason := awaitsync.Reasons[state]
	if state.UpToDate() {
		reason = "most of its hosts have not answered"
	}
	return unheard{schema.Errorf(schema.CodeUnavailable, "this peer may have missed a colleague's changes in %s: %s", h.Catalog.ScopePath(in), reason).
		WithHint("nothing was done; try again when `harborline status` shows the space in sync")}
}
