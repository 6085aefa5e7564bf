package web

import (
	"context"
	"slices"

	"harborline/client"
)

// catalog is the documents of all the scopes that this device may read, without their public copies.
type catalog struct {
	Documents []client.Document `json:"documents"`
	LeftOut   []leftOut         `json:"left_out"`
}

// leftOut is a scope that could not be listed just now.
type leftOut struct {
	Scope string `json:"scope"`
	// Reason is empty if the scope is catching up.
	Reason string `json:"reason,omitempty"`
}

// everyDocument lists what it can, so that one space that is catching up holds up no other.
func (s *Server) everyDocument(ctx context.Context) (catalog, error) {
	all := catalog{[]client.Document{}, []leftOut{}}
	scopes, err := s.peer.Scopes(ctx, "")
	if err != nil {
		return all, err
	}
	status, err := s.peer.Status(ctx)
	if err != nil {
		return all, err
	}
	briefly, stop := context.WithTimeout(ctx, catchUpPatience)
	defer stop()
	for _, scope := range scopes {
		if scope.Public || scope.Level == client.None || scope.Level == client.Hold {
			continue
		}
		within := ctx
		if slices.ContainsFunc(status.Spaces, func(space client.SpaceStatus) bool {
			return space.Space == scope.Space && (space.State == client.Behind || space.State == client.Comparing)
		}) {
			within = briefly
		}
		listed, err := s.peer.List(within, scope.Scope, client.ListOptions{Partial: true})
		switch {
		case err == nil:
			all.Documents = append(all.Documents, listed...)
		case client.CodeOf(err) == client.CodeForbidden: // lost a moment ago
		case within.Err() != nil:
			all.LeftOut = append(all.LeftOut, leftOut{Scope: scope.Scope})
		default:
			all.LeftOut = append(all.LeftOut, leftOut{scope.Scope, err.Error()})
		}
	}
	return all, ctx.Err()
}

// recent returns the documents that changed last, by their authors' clocks.
func (s *Server) recent(ctx context.Context, _ client.Done) (catalog, error) {
	all, err := s.everyDocument(ctx)
	slices.SortStableFunc(all.Documents, newestFirst)
	all.Documents = all.Documents[:min(len(all.Documents), maxRecent)]
	return all, err
}

func newestFirst(a, b client.Document) int { return b.Written.Compare(a.Written) }
