package web

import (
	"context"

	"harborline/client"
)

func (s *Server) choose(ctx context.Context, req versionRequest) (client.Written, error) {
	return s.peer.Restore(ctx, req.Doc, req.Version, local())
}

func (s *Server) decline(ctx context.Context, req versionRequest) (client.Written, error) {
	return s.peer.Decline(ctx, req.Doc, req.Version, local())
}
