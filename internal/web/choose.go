package web

import (
	"context"

	"harborline/client"
)

func (s *Server) choose(ctx context.Context, req versionRequest) (client.Written, error) {
	return s.peer.Restore(ctx, req.Doc, req.Version, local())
}
