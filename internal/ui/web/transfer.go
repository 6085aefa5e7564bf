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

// upload streams the request's body into a document, shows it to the guard, or imports it as a bundle. It replaces a document only if asked to.
func (s *Server) upload(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("bundle") {
		got, err := s.peer.ImportBundle(r.Context(), r.Body)
		reply(w, got, err)
		return
	}
	if err := client.CheckDocumentSize(r.ContentLength); err != nil {
		reply(w, client.Written{}, err)
		return
	}
	query := r.URL.Query()
	doc := client.Doc{Scope: query.Get("scope"), Path: query.Get("path")}
	if query.Has("check") {
		reply(w, client.Written{}, s.peer.CheckPut(r.Context(), doc, r.Body))
		return
	}
	opts := consenting(client.Consent{Confirmed: query.Get("confirmed") == "true", Answers: query.Get("answers"), KeepMetadata: query.Get("keep_metadata") == "true"})
	opts.Create, opts.Size = query.Get("replace") != "true", r.ContentLength
	written, err := s.peer.Put(r.Context(), doc, r.Body, opts)
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // a browser reads no answer until it has sent everything
	}
	written.Blobs = nil
	reply(w, written, err)
}

// unknownSize is that of content which is made as it is read.
const unknownSize = -1

// offer is a file that a ticket lets the browser itself stream to disk.
type offer struct {
	name string
	open func(context.Context) (*client.Content, error)
}

// offerVersion issues the ticket for a version of a document.
func (s *Server) offerVersion(ctx context.Context, req versionRequest) (ticket, error) {
	return s.offer(ctx, offer{path.Base(req.Path), func(ctx context.Context) (*client.Content, error) {
		return s.peer.Download(ctx, client.Doc{Scope: req.Scope, Resource: req.Resource}, req.Version)
	}})
}

// offerBundle issues the ticket for a bundle. Its name says nothing of the space or the person.
func (s *Server) offerBundle(ctx context.Context, req client.BundleRequest) (ticket, error) {
	return s.offer(ctx, offer{"harborline.bundle", func(ctx context.Context) (*client.Content, error) {
		made, err := s.peer.ExportBundle(ctx, req)
		return &client.Content{ReadCloser: made, Size: unknownSize}, err
	}})
}

// offerFollowed issues the ticket for the copy of a public document.
func (s *Server) offerFollowed(ctx context.Context, doc client.Doc) (ticket, error) {
	return s.offer(ctx, offer{path.Base(doc.Path), func(ctx context.Context) (*client.Content, error) {
		return s.peer.GetFollowed(ctx, doc.Resource)
	}})
}

// offer opens the file first, while the page can still explain a failure.
func (s *Server) offer(ctx context.Context, file offer) (ticket, error) {
	content, err := file.open(ctx)
	if err != nil {
		return ticket{}, err
	}
	defer content.Close()
	return ticket{s.downloads.issue(file)}, nil
}

// download sends a file to save. Should a browser show it
// nonetheless, the sandbox gives it an origin of its own and no scripts.
func (s *Server) download(w http.ResponseWriter, r *http.Request) {
	file, ok := s.downloads.redeem(r.PathValue("ticket"))
	if !ok {
		fail(w, errUnauthorized())
		return
	}
	content, err := file.open(r.Context())
	if err != nil {
		fail(w, err)
		return
	}
	defer content.Close()
	header := w.Header()
	header.Set("Content-Type", client.ContentBinary)
	header.Set("Content-Security-Policy", filePolicy)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.name}))
	if content.Size != unknownSize {
		header.Set("Content-Length", strconv.FormatInt(content.Size, 10))
	}
	if _, err := io.Copy(w, content); err != nil {
		panic(http.ErrAbortHandler) // so that the browser reports the download as failed
	}
}
