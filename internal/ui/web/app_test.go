package web

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// app is the web app of a real peer.
type app struct {
	*Server
	t    testing.TB
	peer *testnet.Peer
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func serve(t testing.TB, p *testnet.Peer) app {
	t.Helper()
	s := must(Listen(p.Client, 0))(t)
	t.Cleanup(func() { _ = s.Close() })
	return app{s, t, p}
}

// alone is the app of a person with a space called desk, and no network.
func alone(t testing.TB) app {
	t.Helper()
	p := testnet.Device(t, "Editor")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	return serve(t, p)
}

// write stores a document of desk, and returns how a page names it.
func (a app) write(path, text string) client.Doc {
	a.t.Helper()
	return client.Doc{Scope: "desk", Resource: a.peer.Write("desk:"+path, text, client.Local).Resource}
}

type answer struct {
	status int
	header http.Header
	body   string
}

// request sends what the app's own page would, but for the given header names and values.
func (a app) request(method, path string, in any, headers ...string) answer {
	a.t.Helper()
	req := must(http.NewRequestWithContext(a.t.Context(), method, "http://"+a.host+path, bytes.NewReader(must(json.Marshal(in))(a.t))))(a.t)
	headers = append([]string{"Authorization", "Bearer " + a.token, "Origin", "http://" + a.host, "Sec-Fetch-Site", "same-origin", "Host", a.host}, headers...)
	for ; len(headers) > 0; headers = headers[2:] {
		req.Header.Set(headers[0], headers[1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		a.t.Fatal(err)
	}
	defer resp.Body.Close()
	return answer{resp.StatusCode, resp.Header, string(must(io.ReadAll(resp.Body))(a.t))}
}
