package web

import (
	"cmp"
	"context"
	"io"
	"path"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/content/merge"
	"harborline/internal/content/officetext"
)

// readUpTo returns a version's bytes, or an error of [client.CodeTooLarge].
func (s *Server) readUpTo(ctx context.Context, doc client.Doc, version string, limit int64) ([]byte, error) {
	content, err := s.peer.Get(ctx, doc, version)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	if content.Size > limit {
		return nil, client.Errorf(client.CodeTooLarge, "the document is larger than %d MiB", limit>>20)
	}
	return io.ReadAll(content)
}

// wording is the words of a version, to read, search and compare.
type wording struct {
	Text string `json:"text"`
	// Readable is false for a picture, a recording, a very large file and the like.
	Readable bool `json:"readable"`
}

func (s *Server) read(ctx context.Context, req versionRequest) (wording, error) {
	if isOpaque(req.Path) {
		return wording{}, nil
	}
	content, err := s.readUpTo(ctx, client.Doc{Scope: req.Scope, Resource: req.Resource}, req.Version, maxReadable)
	if client.CodeOf(err) == client.CodeTooLarge {
		return wording{}, nil
	}
	return wordsOf(ctx, content), cmp.Or(err, ctx.Err())
}

// isOpaque spares the reading of common files that have no words for [wordsOf] to find.
func isOpaque(name string) bool {
	return slices.Contains([]string{".pdf", ".jpg", ".jpeg", ".png", ".gif", ".webp", ".heic", ".mp3", ".m4a", ".wav", ".mp4", ".mov"},
		strings.ToLower(path.Ext(name)))
}

// wordsOf reads plain text, Word and OpenDocument files.
func wordsOf(ctx context.Context, content []byte) wording {
	if merge.IsText(content) {
		return wording{strings.ToValidUTF8(string(content), "\uFFFD"), true}
	}
	text, ok := officetext.Extract(ctx, content)
	return wording{text, ok}
}
