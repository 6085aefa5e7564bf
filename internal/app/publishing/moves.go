package publishing

import (
	"context"
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Moved passes a document's public copy, if it has one, to the document that a move has made of it.
// A copy can go with its original only while someone who may withdraw it can see that end.
// If the move has put it out of their sight, the copy is withdrawn now, and the result is not nil.
func (s *Service) Moved(ctx context.Context, from, to vault.Doc) (*schema.Takedown, error) {
	if err := s.Publications().Carry(from, to); err != nil {
		return nil, err
	}
	if public, ok := s.Publications().Claimed(from); ok {
		if public.Scope == from.Scope || s.adminReads(public.Scope, to.Scope) {
			return nil, nil
		}
		return s.takeDownCopy(ctx, locate.Document(from))
	}
	// The copy's admins are not known here, but were among those who read it until now.
	link, remote := s.Publications().Remote(from)
	if !remote || !s.Disclosure.Guard().Gain(to.Scope, from.Scope).Any() {
		return nil, nil
	}
	moved, err := s.Vault.Stat(to.Scope, to.Resource, item.ID{})
	if err != nil {
		return nil, err
	}
	return &schema.Takedown{Resource: link.Public.String(), Path: moved.Path}, s.Publications().AskToWithdraw(from, link.Public, link.Version)
}

// adminReads reports whether some admin of a public scope can read another scope.
func (s *Service) adminReads(public, other vault.Scope) (reads bool) {
	if public.Space == other.Space {
		return true
	}
	var members []authority.Access
	_ = s.Node.Graph(public.Space, func(g *authority.Graph) { members = g.Who(public.ID) }) // an unknown space has none
	_ = s.Node.Graph(other.Space, func(g *authority.Graph) {
		reads = slices.ContainsFunc(members, func(m authority.Access) bool {
			return m.Level == authority.Admin && g.Level(m.Person, other.ID) >= authority.Read
		})
	})
	return reads
}

// MovedForFolder is Moved for a synced folder, which waits for no confirmation. It reports whether a copy comes down.
func (s *Service) MovedForFolder(from, to vault.Doc) bool {
	holder := s.Holder(from.Scope.Space)
	takedown, err := holder.Moved(holder.Life.Ctx, from, to)
	s.Life.LogFailure("passing on a public copy", err)
	return takedown != nil
}
