package documents

import (
	"context"
	"strings"

	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// getBlanked is [Service.get] for one of some [catalog.Blanks].
func (s *Service) getBlanked(at locate.Document, version item.ID, blanks catalog.Blanks, kept bool) (*locate.Content, error) {
	entry, err := s.Vault.Stat(at.Scope, at.Resource, version)
	if err != nil {
		return nil, err
	}
	text, err := blanks.Read(version)
	if err == nil {
		err = s.Handouts.Note(handouts.Origin{Doc: at.Doc(), Version: version, Inexact: true}, strings.NewReader(text))
	}
	if err == nil && kept {
		err = s.noteKept(entry)
	}
	if err != nil {
		return nil, err
	}
	return &locate.Content{ReadSeeker: strings.NewReader(text), Resource: at.Resource.String(), Version: version.String(), Size: int64(len(text))}, nil
}

// restoreBlanked makes current what the user reads of such a version.
func (s *Service) restoreBlanked(ctx context.Context, old vault.Entry, blanks catalog.Blanks) (vault.Entry, error) {
	text, err := blanks.Read(old.Version)
	if err != nil {
		return vault.Entry{}, err
	}
	current, err := s.Vault.Stat(old.Scope, old.Resource, item.ID{})
	if err != nil {
		return vault.Entry{}, err
	}
	w := vault.Write{Resource: old.Resource, Parents: []item.ID{current.Version}, Mode: old.Mode, Action: document.Restored}
	return s.Vault.Put(ctx, old.Scope, w, strings.NewReader(text))
}
