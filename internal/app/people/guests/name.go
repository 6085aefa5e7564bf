package guests

import (
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
)

// tellOfName passes on to the team what a guest calls themselves. The name that an admin has given a contact is private.
func (s *Service) tellOfName(l link) error {
	if !s.mayTend(l.team) || len(s.grantsOf(l)) == 0 || s.Catalog.GuestName(l.team, l.group.ID) != "" {
		return nil
	}
	name, members := "", s.Catalog.MembersOf(l.team.Space)
	err := s.Node.Graph(l.team.Space, func(g *authority.Graph) {
		for device, member := range members {
			if person, _ := g.PersonOf(device); person == l.Person {
				name = max(name, member.Name)
			}
		}
	})
	if err == nil && name != "" {
		_, err = s.Vault.SetNote(l.team, note.GuestTopic+l.group.ID.String(), codec.Marshal(name))
	}
	return err
}
