// Package redactpages finds names on the pages of a PDF or a scan, and writes a copy of it with boxes blacked out.
package redactpages

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"harborline/internal/app/documents"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/authority"
	"harborline/internal/base/sandbox"
	"harborline/internal/content/blackout"
	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Service keeps nothing, so no list of the names is left anywhere.
type Service struct {
	Documents *documents.Service
}

// Find says where some names stand.
func (s Service) Find(ctx context.Context, req schema.FindOnPagesRequest) (out schema.FoundOnPages, _ error) {
	names, err := parseNames(req.Names)
	if err != nil {
		return out, err
	}
	partsFrom := []int{len(names)}
	for _, words := range req.Names {
		names = append(names, blackout.PartsOf(words)...)
		partsFrom = append(partsFrom, len(names))
	}
	file, version, err := s.load(req.Doc, req.Version)
	if err != nil {
		return out, err
	}
	scanner, err := filetext.UsersScanner(ctx)
	s.Documents.Life.LogFailure("looking for Tesseract", err) // The answer lists the pages that needed it.
	found, err := blackout.Find(ctx, file, names, scanner)
	if err != nil {
		return out, explain(err)
	}
	out = schema.FoundOnPages{Version: version, Pages: found.Pages}
	for _, m := range found.Marks {
		out.Marks = append(out.Marks, schema.Mark{Box: schema.Box{Page: m.Page + 1, Left: m.Left, Top: m.Top, Width: m.Width, Height: m.Height}, Text: m.Text})
	}
	for i, name := range req.Names {
		if parts := found.Shown[partsFrom[i]:partsFrom[i+1]]; !found.Shown[i] && (len(parts) == 0 || slices.Contains(parts, false)) {
			out.Missing = append(out.Missing, name)
		}
	}
	for _, index := range found.Unread {
		out.Unread = append(out.Unread, index+1)
	}
	return out, nil
}

func parseNames(typed []string) (names []blackout.Name, _ error) {
	if len(typed) == 0 || len(typed) > maxNames {
		return nil, schema.Errorf(schema.CodeInvalid, "give 1 to %d names", maxNames)
	}
	for i, words := range typed {
		name := blackout.NewName(words)
		if name.String() == "" || len(words) > maxNameSize {
			return nil, schema.Errorf(schema.CodeInvalid, "name %d needs a letter or a digit, and at most %d bytes", i+1, maxNameSize)
		}
		names = append(names, name)
	}
	return names, nil
}

// Redact writes the copy. It has the original's readers, and no link to it.
func (s Service) Redact(ctx context.Context, req schema.RedactPagesRequest) (out schema.Written, _ error) {
	opts := schema.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout), Create: true}
	boxes, err := parseBoxes(req.Boxes)
	if err != nil {
		return out, err
	} else if _, err := awaitsave.NewWait(opts); err != nil {
		return out, err
	}
	to, err := s.placeOfCopy(req)
	if err != nil {
		return out, err
	}
	file, _, err := s.load(req.Doc, req.Version)
	if err != nil {
		return out, err
	}
	redacted, err := blackout.Make(ctx, file, boxes)
	if err != nil {
		return out, explain(err)
	}
	opts.Size = 0 // It is no file of the user's, and so is not taken for an old download.
	return s.Documents.Put(ctx, to, bytes.NewReader(redacted), opts)
}

func parseBoxes(given []schema.Box) (boxes []blackout.Box, _ error) {
	if len(given) > maxBoxes {
		return nil, schema.Errorf(schema.CodeTooLarge, "a redaction has at most %d boxes", maxBoxes)
	}
	for i, b := range given {
		isOnPage := b.Page >= 1 && b.Left >= 0 && b.Left < 1 && b.Top >= 0 && b.Top < 1 && b.Width > 0 && b.Width <= 1 && b.Height > 0 && b.Height <= 1
		if !isOnPage {
			return nil, schema.Errorf(schema.CodeInvalid, "box %d is empty, or is not on a page", i+1).
				WithHint("pages count from 1, and a box is measured in shares of its page, from the top left corner")
		}
		boxes = append(boxes, blackout.Box{Page: b.Page - 1, Left: b.Left, Top: b.Top, Width: b.Width, Height: b.Height})
	}
	return boxes, nil
}

// placeOfCopy refuses what the write would, before the pages are drawn. The original's own name may have what is being taken out.
func (s Service) placeOfCopy(req schema.RedactPagesRequest) (schema.Doc, error) {
	to := schema.Doc{Scope: req.Doc.Scope, Path: req.As}
	in, err := s.Documents.Names.ReadableScope(to.Scope)
	if err != nil {
		return to, err
	} else if err := s.Documents.Names.Require(in, authority.Write); err != nil {
		return to, err
	} else if to.Path != "" && s.isTaken(in, to.Path) {
		return to, schema.Errorf(schema.CodeConflict, "there is already a document called %q", input.Clip(to.Path)).WithHint("give the copy another name")
	} else if to.Path != "" {
		return to, nil
	}
	original, err := s.Documents.Stat(req.Doc)
	folder, _ := path.Split(original.Path)
	to.Path = folder + "Redacted copy.pdf"
	for number := 2; s.isTaken(in, to.Path); number++ {
		to.Path = fmt.Sprintf("%sRedacted copy %d.pdf", folder, number)
	}
	return to, err
}

func (s Service) isTaken(in vault.Scope, path string) bool {
	return len(s.Documents.Vault.Namesakes(in, path)) > 0
}

func (s Service) load(doc schema.Doc, version string) (file []byte, loaded string, _ error) {
	content, err := s.Documents.Get(doc, version)
	if err != nil {
		return nil, "", err
	} else if content.Size > filetext.MaxFile {
		return nil, "", schema.Errorf(schema.CodeTooLarge, "a file of over %d MiB cannot be redacted", filetext.MaxFile>>20)
	}
	file, err = io.ReadAll(content)
	return file, content.Version, err
}

// explain names the failures that a file can cause.
func explain(err error) error {
	if _, isUnusable := errors.AsType[blackout.UnusableError](err); isUnusable || errors.Is(err, sandbox.ErrTime) || errors.Is(err, sandbox.ErrMemory) || errors.Is(err, sandbox.ErrCrashed) {
		return schema.Errorf(schema.CodeInvalid, "this file cannot be redacted: %v", err)
	}
	return err
}
