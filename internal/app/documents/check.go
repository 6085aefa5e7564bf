package documents

import (
	"context"
	"io"

	"harborline/schema"
)

// CheckPut takes a file through the guard as [Service.Put] would, and writes nothing.
func (s *Service) CheckPut(ctx context.Context, doc schema.Doc, content io.Reader) error {
	in, err := s.Names.Scope(doc.Scope)
	if err == nil {
		_, err = s.Disclosure.Pass(ctx, in, doc, content, schema.Consent{})
	}
	return err
}
