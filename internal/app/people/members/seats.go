package members

import (
	"context"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/schema"
)

// CheckNotSuspended refuses a new owner who is suspended from a space. Hosts would end a grant to them, and cannot end a seat.
// So a device that has joined no list borrows the one that the space follows.
func (s *Service) CheckNotSuspended(ctx context.Context, space authority.SpaceID, person identity.PersonID) error {
	if _, err := s.Access.LiftsIn(ctx, space, person, false); err != nil || s.Membership.Get() != nil || !s.Self.IsEveryday() {
		return err
	}
	var list memberlist.ID
	if err := s.Node.Graph(space, func(g *authority.Graph) { list = g.Following() }); err != nil || list == (memberlist.ID{}) || s.Mesh.BorrowMemberList(list) != list {
		return err
	}
	bounded, cancel := s.Life.Bound(ctx, listWait)
	defer cancel()
	_ = s.Mesh.AwaitMembers(bounded, time.Now()) // With no home peer in reach it goes by what it has.
	var number uint64
	if s.Mesh.SuspensionList(func(l *memberlist.List) { number = l.Suspensions(person) }); number == 0 {
		return nil
	} else if listed, err := s.isListedInBorrowed(ctx, person); listed && err == nil {
		return nil
	}
	return schema.Errorf(schema.CodeForbidden, "the keepers have suspended %.12s, and this device has not seen them listed again", person).
		WithHint("once a keeper has run `harborline members add --again`, propose it on a device that has the list of members")
}
