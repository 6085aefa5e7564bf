package publishing

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/base/osfile"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A publication stands only once its request has succeeded. Until then a file, its intent, says what it is about to write,
// and a peer that finds one as it starts undoes that. Success deletes the file, which works on a full disk too.

const (
	intentsDir = home.StoreDir + "/publishing"
	undoing    = "undoing a publication"
)

// intended is one of the versions that a publication is about to write.
type intended struct {
	// Doc has no resource if it is a new one.
	Doc     vault.Doc
	Path    string
	Parents []item.ID
	Before  *publication.Link
}

// linkBefore returns the link of the version that a write replaces, if that has one.
func linkBefore(register publication.Register, w vault.Write) *publication.Link {
	if !w.New {
		if link, ok := register.OriginalOf(w.Resource); ok {
			return &link
		}
	}
	return nil
}

// intentFiles names an intent's file, and then its sequels. Those are empty, and count only while that file is there.
type intentFiles []string

// intend stores an intent.
func (s *Service) intend(public vault.Scope, places []vault.Write) (intentFiles, error) {
	var all []intended
	register := s.Publications()
	for _, w := range places {
		all = append(all, intended{vault.Doc{Scope: public, Resource: w.Resource}, w.Path, w.Parents, linkBefore(register, w)})
	}
	text, err := json.Marshal(all)
	if err != nil {
		return nil, err
	}
	files, intent := s.Home.Files(), fileNames(s.marker().name(text, all))
	for _, sequel := range intent[1:] {
		if err := files.WriteFile(s.Home.Path(intentsDir, sequel), nil, osfile.Durable); err != nil {
			return intent, err
		}
	}
	return intent, files.WriteFile(s.Home.Path(intentsDir, intent[0]), text, osfile.Durable)
}

func (s *Service) dropSequels(intent intentFiles) {
	for _, sequel := range intent[1:] {
		_ = s.Home.Files().Remove(s.Home.Path(intentsDir, sequel)) // The next start tries again.
	}
}

// answer deletes an intent, if there is one. What was written under it then stays as it is.
func (s *Service) answer(intent intentFiles, made []edition) error {
	if intent == nil {
		return nil
	}
	if err := cmp.Or(s.Home.Files().Remove(s.Home.Path(intentsDir, intent[0])), osfile.SyncDir(s.Home.Path(intentsDir))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.dropSequels(intent)
	for _, e := range made {
		s.unanswered.Delete(e.Version)
	}
	return nil
}

// undo takes back what a publication wrote, and reports whether all of that is done and durable.
func (s *Service) undo(intent intentFiles, made []edition) (undone bool) {
	left := made
	err := s.Life.Insist(undoing, func() error {
		for ; len(left) > 0; left = left[1:] {
			if err := s.unpublish(context.WithoutCancel(s.Life.Ctx), left[0]); err != nil {
				return err
			}
		}
		return s.answer(intent, made)
	})
	s.Life.LogFailure(undoing, err)
	return err == nil
}

// undoUnanswered acts on the intents from before this start. It must come before this start's first publication.
func (s *Service) undoUnanswered() {
	files, dir := s.Home.Files(), s.Home.Path(intentsDir)
	names, err := files.List(dir)
	s.Life.LogFailure(undoing, err)
	for _, intent := range byIntent(names) {
		if intent[0] == "" {
			s.dropSequels(intent)
			continue
		}
		var all []intended
		var made []edition
		name := strings.Join(intent, sequelSign)
		text, err := files.ReadFile(s.Home.Path(intentsDir, intent[0]))
		whole := err == nil && s.marker().isIn(name, text) && json.Unmarshal(text, &all) == nil
		err = s.Vault.WithEveryRead(func() {
			if !whole {
				all = s.namedBy(name)
			}
			made = s.writtenAs(all)
		})
		if s.Life.LogFailure(undoing, err); err == nil {
			s.undo(intent, made)
		}
	}
}

// writtenAs returns those of some intended versions that were written, and are still current.
func (s *Service) writtenAs(all []intended) (made []edition) {
	for _, w := range all {
		current, err := s.Vault.Stat(w.Doc.Scope, w.Doc.Resource, item.ID{})
		if len(w.Parents) == 0 {
			current, err = s.Vault.Lookup(w.Doc.Scope, w.Path)
		}
		if err == nil && !current.Deleted && current.Author == s.Catalog.Device.ID() && slices.Equal(current.Parents, w.Parents) {
			made = append(made, edition{current, w.Before})
			s.unanswered.Store(current.Version, true)
		}
	}
	return made
}

// unpublish undoes a publication that was cancelled or failed after it was written, unless another has followed, and erases it.
func (s *Service) unpublish(ctx context.Context, written edition) error {
	unlock, err := s.LockPublic(ctx, written.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	register := s.Publications()
	current, err := s.Vault.Stat(written.Scope, written.Resource, item.ID{})
	switch {
	case err != nil || current.Version != written.Version:
	case len(written.Parents) == 0:
		_, err = s.Vault.Remove(ctx, written.Scope, written.Resource)
	default:
		current, err = s.putBack(ctx, current, written.Parents[0])
		if err == nil {
			err = inherit(register, written.Parents[0], written.before, current)
		}
	}
	if fate, _ := s.Node.Eraser.Fate(written.Scope.Space, written.Scope.ID, written.Resource, written.Version); err == nil && fate != replicate.Erased {
		_, err = s.Vault.EraseVersions(ctx, written.Scope, written.Resource, []item.ID{written.Version})
	}
	return cmp.Or(err, s.Node.Sync(ctx))
}

// putBack makes an earlier version of a public document current again, under the name that it had.
func (s *Service) putBack(ctx context.Context, current vault.Entry, version item.ID) (vault.Entry, error) {
	if old, err := s.Vault.Open(current.Scope, current.Resource, version); err == nil && !old.Entry.Deleted && old.Entry.Path != current.Path {
		return s.Vault.Put(ctx, current.Scope, onTopOf(current, old.Entry.Path), old)
	}
	return s.Vault.Restore(ctx, current.Scope, current.Resource, version)
}

// inherit gives a public version the mark and the link of an earlier one, whose content it repeats.
func inherit(register publication.Register, earlier item.ID, link *publication.Link, public vault.Entry) (err error) {
	if cleaner := register.CleanerOf(public.Scope.Space, earlier); cleaner != 0 {
		err = register.MarkCopy(public.Scope.Space, public.Version, cleaner)
	}
	if err == nil && link != nil {
		err = register.Renew(*link, public)
	}
	return err
}
