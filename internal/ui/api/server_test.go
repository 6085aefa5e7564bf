package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/tools/testnet"
)

func TestADeepHomeHasASocket(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep/", 40))
	made, err := peer.Init(dir, peer.InitOptions{Name: "Ana"})
	if err != nil {
		t.Fatal(err)
	}
	c := client.New(dir)
	defer c.Close()
	if _, err := c.Identity(t.Context()); client.CodeOf(err) != client.CodeNotRunning {
		t.Fatalf("before the start: %v", err)
	}
	// What a crash leaves behind.
	if err := os.WriteFile(filepath.Join(dir, client.SocketName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	p, err := peer.Start(t.Context(), peer.Config{Home: dir, Listen: peer.Off})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	server, err := api.Serve(p)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := c.Identity(t.Context()); err != nil || !reflect.DeepEqual(got, made.Identity) {
		t.Errorf("the identity is %+v, %v; want %+v", got, err, made.Identity)
	}
	events, err := c.Watch(t.Context(), client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	if err != nil {
		t.Fatal(err)
	}
	defer events.Close()
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := events.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestBadRequestsGetTypedErrors(t *testing.T) {
	ana := testnet.Device(t, "Ana")
	if _, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		method, target, body string
		status               int
	}{
		{"GET", "/v1/nothing", "", 404},
		{"PATCH", "/v1/spaces", "", 404},
		{"GET", "/v1/documents", "", 400},
		{"GET", "/v1/documents?scope=desk&prefx=a", "", 400},
		{"GET", "/v1/documents?scope=%zz", "", 400},
		{"GET", "/v1/documents?scope=elsewhere", "", 404},
		{"GET", "/v1/content?scope=desk&path=none", "", 404},
		{"GET", "/v1/content?scope=desk&resource=12", "", 400},
		{"POST", "/v1/spaces", `{"title":"x"}`, 400},
		{"POST", "/v1/spaces", `{"name":"x"} {}`, 400},
		{"POST", "/v1/spaces", `{"name":"desk"}`, 409},
		{"POST", "/v1/spaces", `{"name":"` + strings.Repeat("x", 5<<20) + `"}`, 413},
		{"POST", "/v1/join", `{"link":"hllink1aaaa"}`, 400},
		{"POST", "/v1/grants", `{"who":"nobody","scope":"desk","level":"read"}`, 404},
		{"POST", "/v1/grants", `{"who":"me","scope":"desk","level":"root"}`, 400},
		{"POST", "/v1/records", "not a record\n", 400},
		{"PUT", "/v1/content?scope=desk&path=../out", "x", 400},
		{"PUT", "/v1/content?scope=desk&path=a&wait=soon", "x", 400},
		{"PUT", "/v1/content?scope=desk&path=a&timeout=5", "x", 400},
		{"POST", "/v1/commit?scope=desk&path=a", `{"pieces":[{"from":3,"count":1}]}` + "\n", 400},
		{"POST", "/v1/import?scope=desk", `{"path":"a","size":9}` + "\nshort", 400},
	} {
		w := httptest.NewRecorder()
		api.Handler(ana.Running).ServeHTTP(w, httptest.NewRequest(c.method, c.target, strings.NewReader(c.body)))
		var failure client.Failure
		if err := json.Unmarshal(w.Body.Bytes(), &failure); err != nil || w.Code != c.status || failure.Error == nil || failure.Error.Message == "" {
			t.Errorf("%s %s: %d %.200s; want %d", c.method, c.target, w.Code, w.Body, c.status)
		}
	}
	if docs, err := ana.List(t.Context(), "desk", client.ListOptions{}); err != nil || len(docs) != 0 {
		t.Errorf("refused writes left %v, %v", docs, err)
	}
}

func TestALargeDocumentIsServedWholeOrInPart(t *testing.T) {
	ana, doc := desk(t)
	data := noise(3 << 20)
	put(t, ana, doc, bytes.NewReader(data))
	for part, want := range map[string][]byte{"": data, "bytes=1000000-1999999": data[1e6:2e6]} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/content?scope=desk&path="+doc.Path, nil)
		r.Header.Set("Range", part)
		api.Handler(ana.Running).ServeHTTP(w, r)
		if !bytes.Equal(w.Body.Bytes(), want) || w.Header().Get("Content-Length") != strconv.Itoa(len(want)) {
			t.Errorf("range %q: %d bytes, with %v", part, w.Body.Len(), w.Header())
		}
	}
}

func TestConditionsApplyToADocumentOfAnySize(t *testing.T) {
	ana, doc := desk(t)
	for _, size := range []int{100, 1 << 20} {
		put(t, ana, doc, bytes.NewReader(noise(size)))
		for _, c := range []struct {
			header, value string
			want          int
		}{{"If-None-Match", "*", http.StatusNotModified}, {"If-Match", `"other"`, http.StatusPreconditionFailed}} {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/content?scope=desk&path="+doc.Path, nil)
			r.Header.Set(c.header, c.value)
			if api.Handler(ana.Running).ServeHTTP(w, r); w.Code != c.want {
				t.Errorf("%d bytes with %s: got %d, want %d", size, c.header, w.Code, c.want)
			}
		}
	}
}

func TestTheTCPAddressServesOnlyMetricsAndHealth(t *testing.T) {
	ana := testnet.New(t, peer.InitOptions{Name: "Ana"})
	ana.Config.Metrics = "127.0.0.1:0"
	ana.Start()
	space, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "harbour-inquiry"})
	if err != nil {
		t.Fatal(err)
	}
	ana.Write("harbour-inquiry:draft.md", "text", client.Local)
	fetch := func(address net.Addr, path string) (int, []byte) {
		resp, err := http.Get("http://" + address.String() + path)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil {
			t.Fatal(err)
		}
		return resp.StatusCode, body
	}
	address := ana.Server.MetricsAddr()
	for path, want := range map[string]int{"/healthz": 200, "/v1/identity": 404, "/v1/status": 404} {
		if got, _ := fetch(address, path); got != want {
			t.Errorf("%s answers %d, want %d", path, got, want)
		}
	}
	_, metrics := fetch(address, "/metrics")
	for _, want := range []string{"harborline_unsaved_writes 1", "# TYPE harborline_unsaved_writes gauge",
		`harborline_write_seconds_count{state="local"} 1`, "# TYPE harborline_write_seconds histogram", "go_goroutines ",
		"# HELP harborline_write_seconds Time "} {
		if !bytes.Contains(metrics, []byte("\n"+want)) {
			t.Errorf("the metrics lack %q:\n%s", want, metrics)
		}
	}
	for _, secret := range []string{"harbour-inquiry", "draft.md", space.Space, ana.Self.Person, "GOROOT"} {
		if bytes.Contains(metrics, []byte(secret)) {
			t.Errorf("the metrics contain %q", secret)
		}
	}
}
