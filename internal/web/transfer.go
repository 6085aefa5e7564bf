package web

import (
	"context"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"

	"harborline/client"
)

// upload streams the request's body into a document. It replaces one only if asked to.
func (s *Server) upload(w http.ResponseWriter, r *http.Request) {
	query, opts := r.URL.Query(), local()
	opts.Create = query.Get("replace") != "true"
	written, err := s.peer.Put(r.Context(), client.Doc{Scope: query.Get("scope"), Path: query.Get("path")}, r.Body, opts)
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // a browser reads no answer until it has sent everything
	}
	written.Blobs = nil
	reply(w, written, err)
}

// offerDownload issues the ticket with which the browser itself streams a version to disk.
func (s *Server) offerDownload(ctx context.Context, req versionRequest) (ticket, error) {
	content, err := s.peer.Get(ctx, client.Doc{Scope: req.Scope, Resource: req.Resource}, req.Version)
	if err != nil {
		return ticket{}, err
	}
	defer content.Close()
	req.Version = content.Version
	return ticket{s.downloads.issue(req)}, nil
}

// download sends a version as a file to save. Should a browser show it
// nonetheless, the sandbox gives it an origin of its own and no scripts.
func (s *Server) download(w http.ResponseWriter, r *http.Request) {
	req, ok := s.downloads.redeem(r.PathValue("ticket"))
	if !ok {
		fail(w, errUnauthorized())
		return
	}
	content, err := s.peer.Get(r.Context(), client.Doc{Scope: req.Scope, Resource: req.Resource}, req.Version)
	if err != nil {
		fail(w, err)
		return
	}
	defer content.Close()
	header := w.Header()
	header.Set("Content-Type", client.ContentBinary)
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(req.Path)}))
	header.Set("Content-Length", strconv.FormatInt(content.Size, 10))
	_, _ = io.Copy(w, content) // the browser reports a body that stops short of its length
}
