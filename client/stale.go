package client

import (
	"context"
	"encoding/json"
	"net/http"
)

type staleKey struct{}

// OnStale returns a context whose requests call tell if their answer, or their refusal, is
// from a copy that is not current: when the peer is offline, for one. It is called before the request returns.
func OnStale(ctx context.Context, tell func(Freshness)) context.Context {
	return context.WithValue(ctx, staleKey{}, tell)
}

func tellIfStale(ctx context.Context, header http.Header) {
	var f Freshness
	if tell, ok := ctx.Value(staleKey{}).(func(Freshness)); ok && json.Unmarshal([]byte(header.Get(HeaderFreshness)), &f) == nil {
		tell(f)
	}
}
