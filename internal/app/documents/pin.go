package documents

import (
	"cmp"
	"context"
	"errors"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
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
	unsaved := s.Node.Sync(ctx)
	s.Pinned.Review(at.Scope.Space)
	doc, err := s.Stat(req.Doc)
	return doc, apitypes.DoneHere(cmp.Or(unsaved, err))
}

// MovePins passes on the pins of a space's documents that have moved.
func (s *Service) MovePins(_ context.Context, space authority.SpaceID) (pinned []vault.Trail, failed error) {
	for _, resource := range s.Node.Budget.Pins(space) {
		doc, held := s.Node.Latest.Document(space, resource)
		if !held {
			continue
		}
		trail := s.Vault.Trail(vault.Doc{Scope: vault.Scope{Space: space, ID: doc.Scope}, Resource: resource})
		if pinned = append(pinned, trail); len(trail.Docs) == 1 || trail.Fate != vault.FateListed && trail.Fate != vault.FateDeleted {
			continue
		}
		now := trail.Last()
		err := s.Node.Budget.Pin(now.Scope.Space, now.Resource, true)
		if errors.Is(err, replicate.ErrNotFound) { // Its history is on its way.
			err = trails.ErrTooEarly
		} else if err == nil {
			s.Pinned.Review(now.Scope.Space)
			err = s.Node.Budget.Pin(space, resource, false)
		}
		failed = errors.Join(failed, err)
	}
	return pinned, failed
}
