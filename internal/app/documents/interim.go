package documents

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/merge"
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

// withoutCuts replaces a current version that undoes cuts: with the join if this device is about to make it, or else with an interim text.
func (s *Service) withoutCuts(current *vault.Reader) (_ *vault.Reader, err error) {
	if in, resource := current.Entry.Scope, current.Entry.Resource; current.Entry.UndoesCuts && s.mayJoin(in) && s.Node.Freshness(in.Space, in.ID).State.Current() {
		s.Life.Poll(s.Life.Ctx, joinWait, func() bool {
			now, _ := s.Vault.Stat(in, resource, item.ID{}) // Open meets its failure.
			return !now.UndoesCuts
		})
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

// joinBeforePut makes the join whose interim text a writer who is out of touch has been reading. A write that names no base is an
// edit of that text, and on top of only one head it would seem to have kept what it took out of the other.
// But a writer's listing names one head, and an edit of that would undo the other on top of the join. It returns the content, still unread.
func (s *Service) joinBeforePut(ctx context.Context, in vault.Scope, w vault.Write, content io.Reader) (io.Reader, error) {
	if len(w.Parents) > 0 || w.New || s.Node.Freshness(in.Space, in.ID).State.Current() {
		return content, nil
	}
	current, _ := s.Finder.Current(in, w) // The write meets its failure.
	if !current.UndoesCuts {
		return content, nil
	}
	start, err := io.ReadAll(io.LimitReader(content, merge.MaxText))
	if err != nil {
		return nil, err
	}
	content = io.MultiReader(bytes.NewReader(start), content)
	if ofHead, err := s.isEditOfHead(current, string(start)); ofHead || err != nil {
		return content, err
	} else if err := s.Settler().JoinDue(ctx, vault.Doc{Scope: in, Resource: current.Resource}); !errors.Is(err, resolve.ErrJoinDue) {
		return content, err
	}
	return content, nil
}

// isEditOfHead reports whether a text has more of the words that only a current version has than of those that only its interim text has.
func (s *Service) isEditOfHead(current vault.Entry, text string) (bool, error) {
	shown, err := s.Vault.ForReading(current)
	if err != nil || shown.Version == current.Version {
		return false, err
	}
	var head, interim strings.Builder
	for version, to := range map[item.ID]io.Writer{current.Version: &head, shown.Version: &interim} {
		if content, err := s.Vault.Open(current.Scope, current.Resource, version); err != nil {
			return false, err
		} else if _, err := content.WriteTo(to); err != nil {
			return false, err
		}
	}
	return merge.CutsOf(head.String(), interim.String(), false).In(text) > merge.CutsOf(interim.String(), head.String(), false).In(text), nil
}
