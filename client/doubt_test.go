package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline/client"
)

func TestAChangeThatAwaitsTheHostsIsInDoubtIfItsAnswerIsLost(t *testing.T) {
	crashing := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		panic(http.ErrAbortHandler)
	}))
	defer crashing.Close()
	c := client.Over(&http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", crashing.Listener.Addr().String())
	}})
	_, revoking := c.Revoke(t.Context(), client.RevokeRequest{})
	_, erasing := c.Erase(t.Context(), client.EraseRequest{})
	for _, err := range []error{revoking, erasing} {
		if client.CodeOf(err) != client.CodeInDoubt {
			t.Errorf("got %v", err)
		}
	}
}
