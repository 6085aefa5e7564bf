package documents

import (
	"context"

	"harborline/internal/app/locate"
	"harborline/schema"
)

// Pin keeps a document on this device whatever its budget, or stops doing so. It does not wait for the content.
func (s *Service) Pin(ctx context.Context, req schema.PinRequest) (schema.Document, error) {
	at, err := s.Finder.Find(req.Doc)
	if err != nil {
		return schema.Document{}, err
	}
	if err := s.Node.Budget.Pin(at.Scope.Space, at.Resource, req.Pinned); err != nil {
		return schema.Document{}, locate.About(req.Doc, err)
	}
	if err := s.Node.Sync(ctx); err != nil {
		return schema.Document{}, err
	}
	return s.Stat(req.Doc)
}
