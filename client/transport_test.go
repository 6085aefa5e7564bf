package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// stub is a server on the socket of a home.
type stub struct {
	*http.Server
	conns atomic.Int32
}

func serveStub(t *testing.T, home string, handle http.HandlerFunc) *stub {
	t.Helper()
	s := &stub{}
	s.Server = &http.Server{Handler: handle, ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
		s.conns.Add(1)
		return ctx
	}}
	if err := WithSocketPath(home, func(path string) error {
		listener, err := net.Listen("unix", path)
		if err == nil {
			go func() { _ = s.Serve(listener) }()
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func stubbed(t *testing.T, handle http.HandlerFunc) (*Client, *stub) {
	t.Helper()
	home := t.TempDir()
	c := New(home)
	t.Cleanup(c.Close)
	return c, serveStub(t, home, handle)
}

func echoSaved(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	_, _ = io.WriteString(w, `{"state":"saved","path":"`+string(body)+`"}`)
}

func TestCallsShareAConnection(t *testing.T) {
	c, server := stubbed(t, echoSaved)
	for _, text := range []string{"a", "", strings.Repeat("b", maxDirectBody), "c"} {
		if w, err := c.Put(t.Context(), Doc{}, strings.NewReader(text), WriteOptions{}); err != nil || w.Path != text {
			t.Fatalf("%d bytes came back as %d, %v", len(text), len(w.Path), err)
		}
	}
	if n := server.conns.Load(); n != 1 {
		t.Errorf("four calls made %d connections", n)
	}
}

func TestAWriteReachesAPeerThatHasRestarted(t *testing.T) {
	home := t.TempDir()
	c := New(home)
	defer c.Close()
	for _, text := range []string{"before", "after"} {
		server := serveStub(t, home, echoSaved)
		if w, err := c.Put(t.Context(), Doc{}, strings.NewReader(text), WriteOptions{}); err != nil || w.Path != text {
			t.Fatalf("%s: %+v, %v", text, w, err)
		}
		if err := server.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := c.Stat(t.Context(), Doc{}); CodeOf(err) != CodeNotRunning {
		t.Errorf("with the peer stopped: %v", err)
	}
}

func TestAWriteThatWasReceivedIsNotRepeated(t *testing.T) {
	var writes atomic.Int32
	c, _ := stubbed(t, func(w http.ResponseWriter, r *http.Request) {
		if writes.Add(1) > 1 {
			panic(http.ErrAbortHandler)
		}
		echoSaved(w, r)
	})
	_, first := c.Put(t.Context(), Doc{}, strings.NewReader("a"), WriteOptions{})
	_, second := c.Put(t.Context(), Doc{}, strings.NewReader("b"), WriteOptions{})
	if first != nil || second == nil || writes.Load() != 2 {
		t.Errorf("got %v and %v, after %d writes", first, second, writes.Load())
	}
}

func TestARefusalIsHeardWhateverTheSizeOfTheBody(t *testing.T) {
	c, _ := stubbed(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(w, `{"error":{"code":"forbidden"}}`)
	})
	for _, size := range []int{1, maxDirectBody, 8 << 20} {
		if _, err := c.Put(t.Context(), Doc{}, bytes.NewReader(make([]byte, size)), WriteOptions{}); CodeOf(err) != CodeForbidden {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestAWaitEndsWithItsContextOrItsStream(t *testing.T) {
	asked := make(chan struct{})
	c, _ := stubbed(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/events" {
			_, _ = io.WriteString(w, `{"kind":"ready"}`+"\n")
			_ = http.NewResponseController(w).Flush()
		} else {
			close(asked)
		}
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelled, err := c.Watch(ctx, WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	closed, err := c.Watch(t.Context(), WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		<-asked
		cancel()
		_ = closed.Close()
	}()
	if _, err := c.Stat(ctx, Doc{}); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v", err)
	}
	if _, err := cancelled.Next(); !errors.Is(err, context.Canceled) {
		t.Errorf("the cancelled stream ended with %v", err)
	}
	if _, err := closed.Next(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the closed stream ended with %v", err)
	}
}

func TestContentThatIsLeftOrCutShortSpoilsNoOtherCall(t *testing.T) {
	c, _ := stubbed(t, func(w http.ResponseWriter, r *http.Request) {
		text := r.URL.Query().Get("path")
		if r.Header.Get("Range") == "bytes=5-" {
			http.Error(w, `{"error": {"code": "damaged", "message": "a chunk is damaged"}}`, http.StatusServiceUnavailable)
			return
		} else if text == "short" {
			w.Header().Set("Content-Length", "100")
		}
		_, _ = io.WriteString(w, text)
	})
	left, err := c.Get(t.Context(), Doc{Path: "left"}, "")
	if err != nil || left.Close() != nil {
		t.Fatal(err)
	}
	short, err := c.Get(t.Context(), Doc{Path: "short"}, "")
	if err != nil {
		t.Fatal(err)
	}
	defer short.Close()
	for range 2 {
		if _, err := io.ReadAll(short); CodeOf(err) != CodeDamaged {
			t.Errorf("content that stops short ends with %v", err)
		}
	}
	if got, err := c.ReadAll(t.Context(), Doc{Path: "whole"}, ""); err != nil || string(got) != "whole" {
		t.Errorf("the next call got %q, %v", got, err)
	}
}
