package web

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/merge"
	"harborline/internal/safexml"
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
	return wordsOf(content), err
}

// isOpaque spares the reading of common files that have no words for [wordsOf] to find.
func isOpaque(name string) bool {
	return slices.Contains([]string{".pdf", ".jpg", ".jpeg", ".png", ".gif", ".webp", ".heic", ".mp3", ".m4a", ".wav", ".mp4", ".mov"},
		strings.ToLower(path.Ext(name)))
}

// wordsOf reads plain text, Word and OpenDocument files.
func wordsOf(content []byte) wording {
	if merge.IsText(content) {
		return wording{strings.ToValidUTF8(string(content), "\uFFFD"), true}
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return wording{}
	}
	for _, name := range []string{"word/document.xml", "content.xml"} {
		if body, err := archive.Open(name); err == nil {
			text, err := officeText(io.LimitReader(body, maxOfficeXML))
			_ = body.Close()
			return wording{text, err == nil}
		}
	}
	return wording{}
}

// officeText returns the paragraphs of a document body. The two formats use
// the same names for little, but none of them for different things.
func officeText(body io.Reader) (string, error) {
	var text strings.Builder
	decoder := safexml.NewDecoder(body)
	for depth := 0; text.Len() <= maxReadable; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return text.String(), nil
		} else if err != nil {
			return "", err
		}
		switch t := token.(type) {
		case xml.StartElement:
			switch t.Name.Local {
			case "p", "h":
				depth++
			case "s", "tab", "br", "line-break":
				text.WriteByte(' ')
			case "instrText", "delText", "tracked-changes", "pPr": // field codes, deleted words and layout
				if err := decoder.Skip(); err != nil {
					return "", err
				}
			}
		case xml.EndElement:
			if t.Name.Local == "p" || t.Name.Local == "h" {
				depth--
				text.WriteString("\n\n")
			}
		case xml.CharData:
			if depth > 0 {
				text.Write(t)
			}
		}
	}
	return "", errors.New("the text is too long")
}
