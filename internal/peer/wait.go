package peer

import (
	"cmp"
	"context"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// wait is a checked choice of what to wait for after a write.
type wait struct {
	opts    client.WriteOptions
	state   replicate.State
	started time.Time
}

// newWait is called before the write, so that bad options write nothing.
func newWait(opts client.WriteOptions) (wait, error) {
	if opts.Timeout < 0 {
		return wait{}, client.Errorf(client.CodeInvalid, "the timeout %v is negative", opts.Timeout)
	}
	for _, state := range [...]replicate.State{replicate.Pending, replicate.Local, replicate.Saved, replicate.Replicated} {
		if stateName(state) == cmp.Or(opts.Wait, client.Saved) {
			return wait{opts, state, time.Now()}, nil
		}
	}
	return wait{}, client.Errorf(client.CodeInvalid, "cannot wait for %q", clip(string(opts.Wait))).WithHint("use local, saved or replicated")
}

// await waits for some versions with one deadline, and gives each one's state to reached.
func (p *Peer) await(ctx context.Context, space authority.SpaceID, w wait, versions []item.ID, reached func(int, client.State)) error {
	bounded, cancel := p.bound(ctx, cmp.Or(w.opts.Timeout, client.DefaultTimeout))
	defer cancel()
	for i, version := range versions {
		state, err := p.node.Await(bounded, space, version, w.state)
		if err != nil && (bounded.Err() == nil || ctx.Err() != nil) {
			return err
		}
		// However short the timeout, a write that is reported as timed out is on this disk.
		if state == replicate.Pending && w.state > state {
			if err := p.node.Sync(ctx); err != nil {
				return err
			}
			state = p.node.State(space, version)
		}
		reached(i, stateName(state))
	}
	return nil
}

// finish waits for a write and describes it.
func (p *Peer) finish(ctx context.Context, w wait, entry vault.Entry) (client.Written, error) {
	out := describeWritten(entry)
	if err := p.await(ctx, entry.Scope.Space, w, []item.ID{entry.Version}, func(_ int, s client.State) { out.State = s }); err != nil {
		// The version has been made and may yet spread, so to report a failure would be false.
		out.State, out.Trouble = stateName(p.node.State(entry.Scope.Space, entry.Version)), Explain(err).Message
	}
	p.metrics.observeWrite(out.State, time.Since(w.started))
	return out, w.opts.Explain(out.State, out.Trouble)
}

func describeWritten(entry vault.Entry) client.Written {
	return client.Written{Resource: entry.Resource.String(), Version: entry.Version.String(), Blobs: hexes(entry.Blobs), Path: entry.Path}
}

// Await waits until a version has reached opts.Wait, and returns its state.
func (p *Peer) Await(ctx context.Context, scope, version string, opts client.WriteOptions) (state client.State, err error) {
	w, err := newWait(opts)
	if err != nil {
		return "", err
	}
	in, err := p.resolveScope(scope)
	if err != nil {
		return "", err
	}
	id, err := parseID[item.ID]("version ID", version)
	if err != nil {
		return "", err
	}
	if _, err := p.node.Item(in.Space, id); err != nil {
		return "", err
	}
	if err := p.await(ctx, in.Space, w, []item.ID{id}, func(_ int, s client.State) { state = s }); err != nil {
		return "", err
	}
	return state, opts.Check(state)
}
