package joining

import (
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/net/mesh"
)

// LearnSpace ignores a deletion: only a space's own records take it away.
func (s *Service) LearnSpace(value []byte) error {
	if value == nil {
		return nil
	}
	link, err := links.Unmarshal(value)
	if err != nil {
		return err
	}
	if link.Member != nil {
		return s.Follow(link)
	}
	// Upkeep remembers it when it has arrived, in one write with the others.
	return s.fetchSpace(link)
}

// RememberSpaces brings the links to some spaces up to date, at home and in the list.
func (s *Service) RememberSpaces(spaces []authority.SpaceID) error {
	current := map[authority.SpaceID]links.Link{}
	for _, space := range spaces {
		switch s.Catalog.Membership(space) {
		case authority.Member:
			link := s.Reach.HostsLink(space)
			if len(link.Hosts) == 0 {
				old, _ := s.Joined.Lookup(space)
				link.Member = old.Member
			}
			current[space] = link
			if link.Member == nil && len(link.Hosts) == 0 {
				link = s.Reach.LinkTo(space)
			}
			_ = s.Node.Graph(space, func(g *authority.Graph) { // A member has the records.
				if owners := g.Owners(); len(owners) > 0 {
					link.Owner = new(owners[0])
				}
			})
			s.OwnList.Publish(ownlist.SpaceEntry, space, link)
		case authority.Former:
			if !s.Catalog.PersonHasAccess(space) && s.Role != mesh.RoleSource && !s.Reach.Self.IsAlias { // Nothing else would tell those that it is lost.
				s.OwnList.Publish(ownlist.SpaceEntry, space, nil)
			}
		case authority.Stranger: // still on its way
		}
	}
	for space, link := range current {
		if old, ok := s.Joined.Lookup(space); ok && string(codec.Marshal(old)) == string(codec.Marshal(link)) {
			delete(current, space)
		}
	}
	if len(current) == 0 {
		return nil
	}
	return s.Joined.Edit(func(joined map[authority.SpaceID]links.Link) error {
		for space, link := range current {
			joined[space] = link
		}
		return nil
	})
}
