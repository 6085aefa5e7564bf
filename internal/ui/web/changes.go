package web

import (
	"context"

	"harborline/client"
	"harborline/internal/app/merging/typing"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/ytext"
)

type changesRequest struct {
	versionRequest
	Text string `json:"text"`
	// To stands in for the version's text.
	To *string `json:"to"`
}

// changes returns the edits from a page's text to a version's. A version that the editor cannot hold changes nothing.
func (s *Server) changes(ctx context.Context, req changesRequest) ([]ytext.Change, error) {
	if req.To != nil {
		return ytext.Changes(req.Text, confined.Diff(ctx, req.Text, *req.To)), nil
	}
	content, err := s.readUpTo(ctx, req.Doc, req.Version, typing.MaxStored)
	text, ok := typing.ToEditor(content)
	if !ok || client.CodeOf(err) == client.CodeTooLarge {
		return []ytext.Change{}, nil
	} else if err != nil {
		return nil, err
	}
	return ytext.Changes(req.Text, confined.Diff(ctx, req.Text, string(text))), nil
}
