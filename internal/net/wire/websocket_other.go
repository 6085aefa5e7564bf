//go:build !js

package wire

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"
)

func (e *Endpoint) dialWebSocket(ctx context.Context, address string) (net.Conn, error) {
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		// A Transport's own context for the dial would outlive the request.
		DialContext:         func(_ context.Context, _, addr string) (net.Conn, error) { return e.config.Network.Dial(ctx, addr) },
		TLSClientConfig:     &tls.Config{RootCAs: e.config.BridgeAuthorities},
		TLSHandshakeTimeout: maxPatience,
		OnProxyConnectResponse: func(_ context.Context, _ *url.URL, _ *http.Request, answer *http.Response) error {
			if answer.StatusCode != http.StatusOK {
				return HTTPProxyError(answer.StatusCode)
			}
			return nil
		},
	}
	defer transport.CloseIdleConnections()
	if e.config.HTTPProxy != nil || e.config.NoHTTPProxy {
		transport.Proxy = http.ProxyURL(e.config.HTTPProxy)
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	socket, _, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	return newWebStream(socket), nil
}
