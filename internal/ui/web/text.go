package web

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/sandbox"
	"harborline/internal/content/filetext"
	"harborline/internal/content/merge"
	"harborline/internal/content/pdf"
	"harborline/internal/content/picture"
)

// readRequest picks a version of a document, or with Followed the copy of the public document that has the resource ID.
type readRequest struct {
	versionRequest
	Followed bool `json:"followed"`
	// AsPublic picks what publishing the version would give the public.
	AsPublic bool `json:"as_public"`
	// Offset is where in a mailbox to begin, and Trail leads to a part of what is there: see [filetext.Place].
	Offset int64 `json:"offset"`
	Trail  []int `json:"trail"`
}

// openUpTo opens a version, or fails with [client.CodeTooLarge].
func (s *Server) openUpTo(ctx context.Context, req readRequest, limit int64) (content *client.Content, err error) {
	if req.Followed {
		content, err = s.peer.GetFollowed(ctx, req.Resource)
	} else {
		content, err = s.peer.Get(ctx, req.Doc, req.Version)
	}
	if err == nil && content.Size > limit {
		_ = content.Close()
		return nil, errLargerThan(limit)
	}
	return content, err
}

// readUpTo returns a version's bytes, or an error of [client.CodeTooLarge].
func (s *Server) readUpTo(ctx context.Context, doc client.Doc, version string, limit int64) ([]byte, error) {
	content, err := s.openUpTo(ctx, readRequest{versionRequest: versionRequest{doc, version}}, limit)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

// wording is the words of a version, to read and compare.
type wording struct {
	Text string `json:"text"`
	// Readable is false for a picture, a recording, a very large file and the like.
	Readable bool `json:"readable"`
	// Partial is set if some of the file could not be read.
	Partial bool `json:"partial"`
}

func (s *Server) read(ctx context.Context, req readRequest) (wording, error) {
	req.Path = "" // An old version may have had another.
	content, err := s.openUpTo(ctx, req, filetext.MaxFile)
	if client.CodeOf(err) == client.CodeTooLarge {
		return wording{}, nil
	} else if err != nil {
		return wording{}, err
	}
	defer content.Close()
	file, _, err := filetext.Load(content, content.Size)
	if file == nil || err != nil {
		return wording{}, err
	}
	if merge.IsText(file) && len(file) <= maxReadable && filetext.IsSource(file) {
		return wording{Text: filetext.AsUTF8(file), Readable: true}, nil
	}
	texts, err := filetext.Extract(ctx, file)
	if err != nil || texts[0].Words == "" {
		return wording{}, err
	}
	return wording{texts[0].Words, true, texts[0].Gap != ""}, nil
}

type drawRequest struct {
	readRequest
	// First counts from zero.
	First uint32 `json:"first"`
}

// drawPages gives pictures of some pages of a PDF or a picture, so that no part of the file itself reaches the browser.
func (s *Server) drawPages(ctx context.Context, req drawRequest) (pdf.Drawing, error) {
	drawing, err := s.draw(ctx, req)
	var noting errgroup.Group // so that they share a sync
	for _, page := range drawing.Pages {
		noting.Go(func() error { return s.noteMadeOf(ctx, req.readRequest, page.JPEG) })
	}
	return drawing, cmp.Or(err, noting.Wait())
}

func (s *Server) draw(ctx context.Context, req drawRequest) (drawing pdf.Drawing, _ error) {
	content, err := s.openPart(ctx, req.readRequest)
	if err != nil {
		return drawing, err
	}
	defer content.Close()
	stream := bufio.NewReader(content)
	if content.Size > filetext.MaxFile {
		return drawing, errLargerThan(filetext.MaxFile)
	} else if head, _ := stream.Peek(512); !filetext.IsPicture(head) {
		drawing, err = pdf.Draw(ctx, stream, req.First)
		return drawing, unshowable(err)
	}
	pages, err := picture.Draw(ctx, stream, req.First)
	for _, page := range pages.JPEGs {
		drawing.Pages = append(drawing.Pages, pdf.Page{JPEG: page})
	}
	drawing.Total = pages.Total
	return drawing, unshowable(err)
}

func errLargerThan(limit int64) error {
	return client.Errorf(client.CodeTooLarge, "the document is larger than %d MiB", limit>>20)
}

// unshowable explains the failures that a file can cause.
func unshowable(err error) error {
	for _, cause := range []error{filetext.ErrNoPart, pdf.ErrPassword, pdf.ErrDamaged, sandbox.ErrTime, sandbox.ErrMemory, sandbox.ErrCrashed} {
		if errors.Is(err, cause) {
			return client.Errorf(client.CodeInvalid, "this cannot be shown here: %v", cause)
		}
	}
	return err
}
