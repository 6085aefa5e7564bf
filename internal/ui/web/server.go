// Package web is the app that `harborline` serves to the user's own browser.
//
// It reaches the peer through the client package only. The pages are the plain
// modules in static/, and call the operations listed in routes.go. guard.go
// decides who may call them.
//
// The pages have no build step. A feature is a module that adds itself to the lists
// in registry.js, and has JSDoc types. Only libraries.js is generated, and it is
// committed so that a build needs only Go. To change a library, run
// "npm install NAME@VERSION && node build.js" in libraries/. .ci/web checks the
// bundle and the types.
package web

import (
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"path"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/client"
)

//go:embed static/*.html static/*.css static/*.js static/*.svg static/*.txt
var static embed.FS

// Server is a running web app.
type Server struct {
	peer *client.Client
	// host is the only Host header that is answered.
	host  string
	token string
	http  *http.Server
	// ctx ends with the server.
	ctx  context.Context
	stop context.CancelFunc

	logins    tickets[struct{}]
	downloads tickets[offer]
	// recordings are kept by their tickets, which a player uses many times.
	recordings *lru.Cache[string, recording]
}

func newServer(peer *client.Client, host string) *Server {
	s := &Server{peer: peer, host: host, token: rand.Text()}
	s.recordings, _ = lru.New[string, recording](maxRecordings) // The size is positive.
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Listen starts the app for a peer on a loopback port, or on a free one if port is 0. The peer need not be running yet.
func Listen(peer *client.Client, port uint16, more ...Operations) (*Server, error) {
	return listen(peer, port, func(s *Server) []Operations { return append(s.operations(), more...) })
}

// ListenForSource starts an app that offers a source their conversation, and nothing that would write to their machine.
func ListenForSource(peer *client.Client, more Operations) (*Server, error) {
	return listen(peer, 0, func(s *Server) []Operations { return []Operations{s.conversationOperations(), more} })
}

func listen(peer *client.Client, port uint16, operations func(*Server) []Operations) (*Server, error) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port).String())
	if err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "cannot serve the web app: %v", err).
			WithHint("pick another port with --port, or leave it out")
	}
	s := newServer(peer, listener.Addr().String())
	s.http = &http.Server{Handler: s.guard(s.routes(operations(s))), ReadHeaderTimeout: headerTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = s.http.Serve(listener) }() // ends with Close
	return s, nil
}

// URL opens the app for as long as the server runs. It is a secret.
func (s *Server) URL() string { return fmt.Sprintf("http://%s/#token=%s", s.host, s.token) }

// OneTimeURL opens the app once. It is for a browser's command line, which other users of the machine can read.
func (s *Server) OneTimeURL() string {
	return fmt.Sprintf("http://%s/#ticket=%s", s.host, s.logins.issue(struct{}{}))
}

// Close stops the server and ends its connections. An answer that is on its way, as to the request that stopped the app, gets a moment to leave.
func (s *Server) Close() error {
	s.stop()
	ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	_ = s.http.Shutdown(ctx) // an event stream outlasts it
	if err := s.http.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// TypeOf returns the type of the app's files with an extension. They are spelled out because the system's table can be wrong.
func TypeOf(extension string) string {
	if text, ok := map[string]string{
		".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml", ".txt": "text/plain", ".json": "application/json",
	}[extension]; ok {
		return text + "; charset=utf-8"
	}
	return client.ContentBinary
}

// serveStatic sends a file of the app.
func serveStatic(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	if name == "" {
		name = "index.html"
	}
	content, err := static.ReadFile("static/" + name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", TypeOf(path.Ext(name)))
	_, _ = w.Write(content) // fails only if the browser has gone
}
