package documents

import (
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// listed returns what a listing shows for a current version. A writer is shown the version itself, which can be built on, and is about to be joined.
func (s *Service) listed(current vault.Entry) vault.Entry {
	if !current.UndoesCuts || s.mayJoin(current.Scope) {
		return current
	}
	shown, _ := s.Vault.ForReading(current) // A failure is for whoever reads the text to meet.
	return shown
}

func (s *Service) mayJoin(in vault.Scope) bool {
	level, _ := s.Catalog.LevelIn(in)
	return level >= authority.Write
}

// joinWait is how long a writer's read waits for a join that is due. It outlasts a pause in typing and every device's turn.
const joinWait = 9 * time.Second

// withoutCuts replaces a current version that undoes cuts: on a writer's device with the join, or else with an interim text.
// One that is out of touch makes the join now. A put that names no base then builds on the text that was last read, whichever that is.
func (s *Service) withoutCuts(current *vault.Reader) (_ *vault.Reader, err error) {
	if in, resource := current.Entry.Scope, current.Entry.Resource; current.Entry.UndoesCuts && s.mayJoin(in) {
		if s.Node.Freshness(in.Space, in.ID).State.Current() {
			s.Life.Poll(s.Life.Ctx, joinWait, func() bool {
				now, _ := s.Vault.Stat(in, resource, item.ID{}) // Open meets its failure.
				return !now.UndoesCuts
			})
		} else {
			_ = s.Settler().JoinDue(vault.WatchReads(s.Life.Ctx, s.Vault), vault.Doc{Scope: in, Resource: resource}) // Without it there is the interim text.
		}
		if current, err = s.Vault.Open(in, resource, item.ID{}); err != nil {
			return nil, err
		}
	}
	shown, err := s.Vault.ForReading(current.Entry)
	if err != nil || shown.Version == current.Entry.Version {
		return current, err
	}
	return s.Vault.Open(shown.Scope, shown.Resource, shown.Version)
}

// joinOf returns the version that an interim text stood for, so that an edit of that text can build on it. It makes the join if need be.
func (s *Service) joinOf(current vault.Entry, interim item.ID) (vault.Entry, error) {
	of := vault.Doc{Scope: current.Scope, Resource: current.Resource}
	if read, err := s.Vault.Stat(of.Scope, of.Resource, interim); err == nil && s.Settler().JoinDue(s.Life.Ctx, of) == nil {
		for r := range ancestry.Of(&s.Node.Reader, of.Scope.Space, of.Resource).NewestFirst() {
			if !slices.Contains(r.Parents, read.Parents[0]) {
				continue
			} else if join, err := s.Vault.Stat(of.Scope, of.Resource, r.ID); err == nil && s.Settler().SameBytes(s.Life.Ctx, join, read) {
				return join, nil
			}
		}
	}
	return vault.Entry{}, s.Conflict(current, changedSince)
}
