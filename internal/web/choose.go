package web

import (
	"context"

	"harborline/client"
)

// choose ends concurrent versions that cannot be merged, by writing one of them anew on top of all.
func (s *Server) choose(ctx context.Context, req versionRequest) (client.Written, error) {
	current, err := s.peer.Stat(ctx, req.Doc)
	if err != nil {
		return client.Written{}, err
	}
	return s.rewrite(ctx, current, req.Version, current.Concurrent)
}

// decline ends the review of a set-aside version, by writing the current content anew on top of it.
func (s *Server) decline(ctx context.Context, req versionRequest) (client.Written, error) {
	current, err := s.peer.Stat(ctx, req.Doc)
	if err != nil {
		return client.Written{}, err
	}
	return s.rewrite(ctx, current, current.Version, []string{req.Version})
}

// rewrite makes the content of a version the successor of the current one and of others.
func (s *Server) rewrite(ctx context.Context, current client.Document, version string, others []string) (client.Written, error) {
	doc := client.Doc{Scope: current.Scope, Resource: current.Resource}
	content, err := s.peer.Get(ctx, doc, version)
	if err != nil {
		return client.Written{}, err
	}
	defer content.Close()
	opts := local()
	opts.Base, opts.Merge, opts.Executable = current.Version, others, current.Executable
	return s.peer.Put(ctx, doc, content, opts)
}
