package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"harborline/client"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/peer"
)

// change is a route that changes authority. Once the change is made it cannot be
// taken back, so from then on the answer is 202 with the result, and never a failure.
func change[In, Out any](path, summary string, op func(*peer.Peer, context.Context, In) (Out, error)) route {
	r := post(path, summary, func(p *peer.Peer, ctx context.Context, in In) (Out, error) {
		out, err := op(p, ctx, in)
		if client.CodeOf(err) == client.CodeTimeout {
			err = pendingError{apitypes.Error(err), out}
		}
		return out, err
	})
	handle := r.handle
	r.waits, r.handle = true, func(c *call) error {
		err := handle(c)
		if made, ok := errors.AsType[pendingError](err); ok {
			c.w.Header().Set(client.HeaderPending, url.Values{"message": {made.reason.Message}, "hint": {made.reason.Hint}}.Encode())
			c.send(http.StatusAccepted, made.result)
			return nil
		}
		return err
	}
	return r
}

// pendingError carries the result of a change that is not yet confirmed.
type pendingError struct {
	reason *client.Error
	result any
}

func (e pendingError) Error() string { return e.reason.Message }
