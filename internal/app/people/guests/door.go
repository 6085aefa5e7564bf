package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
)

// tended returns those of a document's shares whose copies this device keeps in step.
func (s *Service) tended(doc vault.Doc) []link {
	return slices.DeleteFunc(s.linksOf(locate.Document(doc)), func(l link) bool { return !s.mayTend(l.team) || s.hasNoCopy(l) })
}

func (s *Service) hasNoCopy(l link) bool {
	return s.Catalog.Deleted(l.group) || s.Node.Eraser.WasErased(l.team.Space, l.group.ID, l.copyID())
}

// GroupsToTakeIn returns the groups in which guests may have written something that a document lacks.
func (s *Service) GroupsToTakeIn(doc vault.Doc) (groups []vault.Scope) {
	for _, l := range s.tended(doc) {
		groups = append(groups, l.group)
	}
	return groups
}

// TakeIn gives a document all that its guests have written, without waiting for a pause in their typing.
func (s *Service) TakeIn(ctx context.Context, doc vault.Doc) error {
	if err := s.turns.Lock(ctx, doc.Resource); err != nil {
		return err
	}
	defer s.turns.Unlock(doc.Resource)
	for _, l := range s.tended(doc) {
		r := s.newRound(ctx, l, new(sums))
		if err := r.load(); errors.Is(err, vault.ErrNotFound) { // The copy is from before this admin came.
			continue
		} else if err != nil {
			return err
		}
		settled, err := r.settled()
		if err == nil {
			err = r.takeIn(settled)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
