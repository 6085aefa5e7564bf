package documents

import (
	"bytes"
	"context"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/schema"
)

// PreviewPublic opens what a publication of a version would hold, or of the current one if version is empty. Nothing leaves the device.
func (s *Service) PreviewPublic(ctx context.Context, doc schema.Doc, version string) (*locate.Content, error) {
	at, id, err := s.Finder.FindVersion(doc, version)
	if err != nil {
		return nil, err
	}
	text, cleaned, err := s.Door.Preview(ctx, door.Exit{From: at.Doc(), Version: id, To: publication.ScopeOf(at.Scope.Space), Publishing: true})
	if err != nil {
		return nil, locate.About(doc, err)
	} else if !text.Cleaned {
		return s.Get(doc, version)
	}
	if err := s.Handouts.Note(handouts.Origin{Doc: at.Doc(), Version: text.Entry.Version, Inexact: true}, bytes.NewReader(cleaned)); err != nil {
		return nil, err
	}
	return &locate.Content{ReadSeeker: bytes.NewReader(cleaned), Resource: at.Resource.String(), Version: text.Entry.Version.String(), Size: int64(len(cleaned))}, nil
}
