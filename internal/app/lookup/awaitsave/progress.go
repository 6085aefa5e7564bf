// Package awaitsave waits until a write is on the disk, saved or replicated.
package awaitsave

import (
	"cmp"
	"context"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/memshare"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Tracker follows writes on their way to other peers.
type Tracker struct {
	Counters *metrics.Counters
	Node     *replicate.Node

	Life  *lifetime.Lifetime
	Names *naming.Resolver
}

// wait is a checked choice of what to wait for after a write.
type wait struct {
	opts    schema.WriteOptions
	state   replicate.State
	started time.Time
}

// NewWait is called before the write, so that bad options write nothing.
func NewWait(opts schema.WriteOptions) (wait, error) {
	if opts.Timeout < 0 {
		return wait{}, schema.Errorf(schema.CodeInvalid, "the timeout %v is negative", opts.Timeout)
	}
	for _, state := range [...]replicate.State{replicate.Pending, replicate.Local, replicate.Saved, replicate.Replicated} {
		if apitypes.State(state) == cmp.Or(opts.Wait, schema.Saved) {
			return wait{opts, state, time.Now()}, nil
		}
	}
	return wait{}, schema.Errorf(schema.CodeInvalid, "cannot wait for %q", input.Clip(string(opts.Wait))).WithHint("use local, saved or replicated")
}

// leastPatience leaves a request that waits for no other peer the time for this device's own short writes to end.
const leastPatience = 5 * time.Second

// Patient returns a context in which a request waits for another write to its document no longer than its timeout.
func Patient(ctx context.Context, timeout time.Duration) context.Context {
	return await.WithPatience(ctx, max(cmp.Or(timeout, schema.DefaultTimeout), leastPatience))
}

// AwaitAll waits for some versions with one deadline, and gives each one's state to reached.
// It returns the first trouble other than the deadline.
func (t *Tracker) AwaitAll(ctx context.Context, space authority.SpaceID, w wait, versions []item.ID, reached func(int, schema.State)) (trouble error) {
	memshare.Release(ctx) // The content is in the store, and other peers may take long.
	bounded, cancel := t.Life.Bound(ctx, cmp.Or(w.opts.Timeout, schema.DefaultTimeout))
	defer cancel()
	for i, version := range versions {
		state, err := t.Node.Writes.Await(bounded, space, version, w.state)
		if err != nil && (bounded.Err() == nil || ctx.Err() != nil) {
			trouble = cmp.Or(trouble, err)
			cancel() // The rest are only looked at.
		}
		// However short the timeout, a write that is reported as timed out is on this disk, unless that has failed.
		if state == replicate.Pending && w.state > state {
			if err = t.Node.Sync(ctx); err == nil {
				state = max(replicate.Local, t.Node.Writes.State(space, version))
			}
			trouble = cmp.Or(trouble, err)
		}
		reached(i, apitypes.State(state))
	}
	return trouble
}

// Finish waits for a write and describes it.
func (t *Tracker) Finish(ctx context.Context, w wait, entry vault.Entry) (schema.Written, error) {
	out := apitypes.Written(entry)
	if err := t.AwaitAll(ctx, entry.Scope.Space, w, []item.ID{entry.Version}, func(_ int, s schema.State) { out.State = s }); err != nil {
		// The version has been made and may yet spread, so to report a failure would be false.
		out.Trouble = apitypes.Error(err).Message
	}
	if now := t.Node.Writes.Remade(replicate.Placed{Version: entry.Version}); now.Version != entry.Version {
		out.Resource, out.Version, out.Blobs = now.Resource.String(), now.Version.String(), out.Blobs[:0]
	}
	t.Counters.ObserveWrite(out.State, time.Since(w.started))
	return out, w.opts.Explain(out.State, out.Trouble)
}

// Await waits until a version has reached opts.Wait, and returns its state.
func (t *Tracker) Await(ctx context.Context, scope, version string, opts schema.WriteOptions) (state schema.State, err error) {
	w, err := NewWait(opts)
	if err != nil {
		return "", err
	}
	in, err := t.Names.Scope(scope)
	if err != nil {
		return "", err
	}
	id, err := input.ParseID[item.ID]("version ID", version)
	if err != nil {
		return "", err
	}
	now := t.Node.Writes.Remade(replicate.Placed{Space: in.Space, Version: id})
	if _, err := t.Node.Reader.Item(now.Space, now.Version); err != nil {
		return "", err
	}
	if err := t.AwaitAll(ctx, now.Space, w, []item.ID{now.Version}, func(_ int, s schema.State) { state = s }); err != nil {
		return "", err
	}
	return state, opts.Check(state)
}
