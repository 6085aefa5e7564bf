package publishing

import (
	"harborline/internal/app/locate"
	"harborline/internal/sync/item"
)

// PublicContent is a public document as an outsider may read it.
type PublicContent struct {
	locate.Content
	Path string
}

// OpenPublic opens a public document that this peer hosts, if the gate would show it to an outsider.
func (s *Service) OpenPublic(resource item.ResourceID) (*PublicContent, bool) {
	public, err := s.Node.Public(resource)
	if err != nil || public.Deleted {
		return nil, false
	}
	return &PublicContent{locate.Content{ReadSeeker: public.NewReader(public), Resource: resource.String(), Version: public.Version.ID.String(), Size: public.Size()}, public.Path}, true
}
