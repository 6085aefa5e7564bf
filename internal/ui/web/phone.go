package web

import (
	"context"
	"io/fs"
	"net/http"
	"slices"

	"harborline/client"
)

// notOnPhones are the operations that need a computer's files, or that would show the recovery code or a source to whoever serves the app.
var notOnPhones = []string{"directory", "folder/add", "recover", "device/renew", "source"}

// ForPhone returns the app of a peer that runs inside the browser. It has no port, and takes its requests through ServeHTTP.
func ForPhone(peer *client.Client, more Operations) *Server {
	s := newServer(peer, "")
	refused := Operations{"device/keep-off": call(s.keepOffAnother)}
	for _, name := range notOnPhones {
		refused[name] = func(w http.ResponseWriter, _ *http.Request) {
			fail(w, client.Errorf(client.CodeForbidden, "a phone cannot do that").WithHint("use Harborline on a computer"))
		}
	}
	routes := s.routes(append(s.operations(), more, refused))
	s.http = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", "Bearer "+s.token) // Only the page that started a worker can reach it.
		routes.ServeHTTP(w, r)
	})}
	return s
}

// keepOffAnother takes no space off the phone itself, since getting it back takes the recovery code.
func (s *Server) keepOffAnother(ctx context.Context, req client.KeepOffRequest) (client.KeptOff, error) {
	trial := req
	trial.DryRun = true
	plan, err := s.peer.KeepOff(ctx, trial)
	if err != nil {
		return client.KeptOff{}, err
	}
	if slices.ContainsFunc(plan.Devices, func(d client.Device) bool { return d.This }) {
		return client.KeptOff{}, client.Errorf(client.CodeForbidden, "this phone would lose the space, and a phone cannot get one back").WithHint("use Harborline on a computer")
	}
	return s.peer.KeepOff(ctx, req)
}

// ServeHTTP answers one request of a page.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.http.Handler.ServeHTTP(w, r) }

// Pages returns the app's files.
func Pages() fs.FS {
	pages, _ := fs.Sub(static, "static") // the name is valid
	return pages
}
