package awaitsave

import (
	"cmp"
	"context"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Batch waits for the versions of one request, with one deadline.
type Batch struct {
	opts     schema.WriteOptions
	deadline time.Time
	// Trouble is the first thing that kept one from its state, if more than time did.
	Trouble string
}

// NewBatch starts the time. The options have been checked.
func NewBatch(opts schema.WriteOptions) *Batch {
	return &Batch{opts: opts, deadline: time.Now().Add(cmp.Or(opts.Timeout, schema.DefaultTimeout))}
}

// Options returns the request's, with the time that is left.
func (b *Batch) Options() schema.WriteOptions {
	opts := b.opts
	opts.Timeout = max(time.Until(b.deadline), time.Nanosecond)
	return opts
}

// Note keeps the first trouble.
func (b *Batch) Note(trouble error) {
	if trouble != nil && b.Trouble == "" {
		b.Trouble = apitypes.Error(trouble).Message
	}
}

// Await returns the state that a version has reached, once that is enough or the time is up.
func (b *Batch) Await(ctx context.Context, t *Tracker, space authority.SpaceID, version item.ID) schema.State {
	state := schema.Pending
	w, err := NewWait(b.Options())
	if err == nil {
		err = t.AwaitAll(ctx, space, w, []item.ID{version}, func(_ int, s schema.State) { state = s })
	}
	b.Note(err)
	return state
}

// Weaker returns the lesser of two states.
func Weaker(a, b schema.State) schema.State {
	if a.Reached(b) {
		return b
	}
	return a
}
