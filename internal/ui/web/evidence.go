package web

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"path"

	"harborline/client"
	"harborline/internal/content/filetext"
	"harborline/internal/content/picture"
)

type viewRequest struct {
	readRequest
	// Seek are the words that a search matched.
	Seek string `json:"seek"`
}

type view struct {
	filetext.View
	// Next is where the messages of a mailbox go on, or zero.
	Next int64 `json:"next"`
}

// view takes a file apart, so that only text reaches the browser. The request's path is the name of what its trail leads to.
func (s *Server) view(ctx context.Context, req viewRequest) (out view, err error) {
	file, out, err := s.loadOuter(ctx, req.readRequest)
	if file != nil && err == nil {
		out.View, err = filetext.Show(ctx, filetext.Place{File: file, Trail: req.Trail, Name: req.Path, Seek: req.Seek})
	}
	return out, unshowable(err)
}

// loadOuter returns the file in which a trail starts, or a view that says why not. Of a mailbox it is one page of messages.
func (s *Server) loadOuter(ctx context.Context, req readRequest) (file []byte, out view, err error) {
	content, err := s.openWhole(ctx, req)
	if err != nil {
		return nil, out, err
	}
	defer content.Close()
	stream := bufio.NewReader(content)
	if head, _ := stream.Peek(8); picture.IsTIFF(head) && len(req.Trail) == 0 { // A failure comes again with the next read.
		out.Layout = filetext.AsPages
		return nil, out, nil
	} else if !filetext.IsMailbox(stream) {
		file, out.Gap, err = filetext.Load(stream, content.Size)
		return file, out, err
	}
	count := 0
	for m, err := range filetext.Messages(stream) {
		if count++; err != nil || count > messagesAtOnce || len(file)+len(m.Content) > filetext.MaxFile {
			return file, view{Next: req.Offset + m.Offset}, err
		}
		file = append(file, m.Content...)
	}
	return file, out, nil
}

// openWhole opens a version from the request's offset on.
func (s *Server) openWhole(ctx context.Context, req readRequest) (content *client.Content, err error) {
	switch doc := (client.Doc{Scope: req.Scope, Resource: req.Resource}); {
	case req.Followed:
		content, err = s.peer.GetFollowed(ctx, req.Resource)
	case req.AsPublic:
		content, err = s.peer.PreviewPublic(ctx, doc, req.Version)
	default:
		return s.peer.GetFrom(ctx, doc, req.Version, req.Offset)
	}
	if err == nil {
		skipped, _ := io.CopyN(io.Discard, content, req.Offset) // A failure comes again with the next read.
		content.Size -= skipped
	}
	return content, err
}

// openPart opens what a request's trail leads to.
func (s *Server) openPart(ctx context.Context, req readRequest) (*client.Content, error) {
	if len(req.Trail) == 0 {
		return s.openWhole(ctx, req)
	}
	file, _, err := s.loadOuter(ctx, req)
	if err == nil {
		file, err = filetext.Unpack(ctx, filetext.Place{File: file, Trail: req.Trail})
	}
	if err == nil {
		err = s.noteMadeOf(ctx, req, file)
	}
	if err != nil {
		return nil, unshowable(err)
	}
	return &client.Content{ReadCloser: io.NopCloser(bytes.NewReader(file)), Size: int64(len(file))}, nil
}

// noteMadeOf tells the guard of a file before the browser gets it, since the user can save it from there.
func (s *Server) noteMadeOf(ctx context.Context, req readRequest, file []byte) error {
	if req.Followed {
		return nil
	}
	return s.peer.NoteHandout(ctx, client.Handout{Doc: client.Doc{Scope: req.Scope, Resource: req.Resource}, Version: req.Version, Start: file})
}

type draftRequest struct {
	client.Doc
	Text string `json:"text"`
}

// noteDraft does so for a text that the page is about to save as a file.
func (s *Server) noteDraft(ctx context.Context, req draftRequest) (client.Done, error) {
	return client.Done{}, s.peer.NoteHandout(ctx, client.Handout{Doc: req.Doc, Start: []byte(req.Text)})
}

func (s *Server) offerPart(ctx context.Context, req readRequest) (ticket, error) {
	return s.offer(ctx, offer{path.Base(req.Path), func(ctx context.Context) (*client.Content, error) { return s.openPart(ctx, req) }})
}

// isMail keeps mail out of the editor whatever its name, since a Maildir's files have no extension.
func (s *Server) isMail(ctx context.Context, req readRequest) (bool, error) {
	content, err := s.openWhole(ctx, req)
	if err != nil {
		return false, err
	}
	defer content.Close()
	return filetext.IsMail(bufio.NewReader(content)), nil
}
