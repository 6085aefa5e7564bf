package foldersync

import (
	"cmp"
	"errors"
	"io"
	"path"
	"slices"
	"sync"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Every save is put to package revival, whatever program made it. The folder adds only what it knows for a fact: which version
// the file last equalled, and which versions the user saved in this very file. What they took out there, they may put back.

// reversal is the document that a held file would bring something back from. Whatever is made from that file is compared with it too.
type reversal struct {
	_        struct{} `cbor:",toarray"`
	Resource item.ResourceID
	// Version is not read, and keeps the stored form.
	Version item.ID
}

func (f *folder) revival() revival.Scope { return f.revivalIn(f.scope) }

func (f *folder) revivalIn(scope vault.Scope) revival.Scope {
	holder := f.Holder(scope.Space)
	return revival.Scope{In: scope, Vault: holder.Vault, Node: holder.Node, Memory: &f.histories}
}

// scopeOf returns that of the folder which syncs a document, or else this one's.
func (f *folder) scopeOf(resource item.ResourceID) vault.Scope {
	for _, other := range f.siblings() {
		if _, err := other.vault().Stat(other.scope, resource, item.ID{}); err == nil {
			return other.scope
		}
	}
	return f.scope
}

// question gives each upload that would bring something back its question.
func (f *folder) question(batch []*upload) {
	var lately []item.ResourceID
	if len(batch) < bulkFrom { // No editor saves more.
		for _, other := range f.siblings() {
			lately = append(lately, other.replaced.list()...)
		}
	}
	erasedAt := f.erasedByLength(batch)
	synced := sync.OnceValue(func() set[sum] { return f.index.syncedAmong(batch) })
	names := sync.OnceValue(f.findFormerNames)
	each(f.disk, batch, false, func(u *upload, in dir, base string) (err error) {
		file := f.fileOf(u, in, base, &err)
		if u.asked == nil && u.was != nil {
			u.asked = f.askOfEdit(u, file)
		}
		if u.asked == nil {
			u.asked = f.askOfOthers(u, file, lately, synced)
		}
		if u.asked == nil && u.was == nil {
			u.asked = f.askOfName(u, file, names())
		}
		if u.asked == nil {
			if q := f.askOfGone(u, file, maxComparisons/len(batch)); q != nil && !synced().has(u.sum) {
				u.asked = q
			}
		}
		if u.asked == nil && u.original.record != nil {
			u.asked = f.askOfOriginal(u.original, file)
		}
		if u.asked == nil && u.original.record != nil {
			u.asked = f.askOfHeldOriginal(u.original, file)
		}
		if u.asked == nil && f.isLikeErased(u, erasedAt[u.stamp.Size]) && !synced().has(u.sum) {
			if u.asked = (&revival.Question{Reason: revival.MayBeErased}); u.was != nil {
				u.asked.Resource = u.was.Resource
			}
		}
		if u.asked == nil {
			if q := f.askOfForerunners(u, file); q != nil && !synced().has(u.sum) {
				u.asked = q
			}
		}
		if u.asked == nil && u.stamp.Size > 0 && f.HasLoss() {
			u.asked = &revival.Question{Reason: mayBeForgotten}
		}
		return errors.Join(err, f.ctx.Err())
	})
}

// fileOf describes an upload's file, which is read only if that is needed. A failure to read it is left in err.
func (f *folder) fileOf(u *upload, in dir, base string, err *error) *revival.File {
	return &revival.File{Size: u.stamp.Size, Is: f.hashesTo(u.sum), Content: func() (data []byte) {
		if data = u.data; data == nil {
			*err = in.stream(base, u.stamp, u.growing, func(content io.Reader) (err error) {
				data, err = io.ReadAll(content)
				return err
			})
		}
		return data
	}}
}

// askOfEdit compares a file with the past of its own document.
func (f *folder) askOfEdit(u *upload, file *revival.File) *revival.Question {
	was, scope := u.was, f.revival()
	edit := revival.Edit{Resource: was.Resource, Over: u.parent(), Cut: u.parent()}
	suspect := u.doubtful || slices.Contains(u.suspects, was.Resource)
	if !suspect {
		edit.Saver = f.device()
	}
	own := was.Saved && !suspect
	edit.Unseen = !own
	if own {
		edit.Cut = was.Given
		if fate, ancestor := f.node().Eraser.Fate(f.scope.Space, f.scope.ID, was.Resource, was.Given); fate != replicate.Untouched {
			edit.Cut = ancestor
		}
	}
	if q := scope.Ask(f.ctx, file, edit); q != nil {
		return q
	} else if q := f.askOfMoves(u, file, edit); q != nil {
		return q
	} else if q := f.askOfFormerFiles(u, file, edit); q != nil {
		return q
	} else if erasures := scope.Erasures(was.Resource); !own && (erasures > was.Erasures || erasures > 0 && suspect) {
		return scope.AskErased(f.ctx, file, edit)
	}
	return f.askOfCuts(u, file, edit, vault.Doc{Scope: f.scope, Resource: was.Resource}, own)
}

// askOfOthers compares a file with the other documents that it may have been made from: those of the held files that it is like,
// and for a new one those that had its name, or whose files any folder has lately replaced or removed.
func (f *folder) askOfOthers(u *upload, file *revival.File, lately []item.ResourceID, synced func() set[sum]) *revival.Question {
	others := slices.Clone(u.suspects)
	if u.was == nil {
		others = slices.Concat(others, lately, slices.DeleteFunc(f.vault().Namesakes(f.scope, u.name), f.deletedHere))
		if r := f.index.records[departed][key(u.sum[:])]; r != nil && !f.deletedHere(r.Resource) {
			if others = append(others, r.Resource); f.wasRenamedFrom(r, u.name) { // The name may be what had to go.
				return &revival.Question{Reason: revival.Gone, Resource: r.Resource}
			}
		}
	}
	done := set[item.ResourceID]{{}: {}, u.target().Resource: {}}
	for _, resource := range others {
		if done.has(resource) {
			continue
		}
		done.add(resource)
		// A file that is in the folder as it is, such as a template, brings nothing back.
		if q := f.revivalIn(f.scopeOf(resource)).AskBeside(f.ctx, file, resource); q != nil && !synced().has(u.sum) {
			return q
		}
	}
	return nil
}

// askOfOriginal compares a file from another folder with the past of its document there, if another device has changed that since.
func (f *folder) askOfOriginal(of original, file *revival.File) *revival.Question {
	holder := f.Holder(of.scope.Space)
	there := f.revivalIn(of.scope)
	if holder.Node.Eraser.WasErased(of.scope.Space, of.scope.ID, of.Resource) {
		return &revival.Question{Reason: revival.MayBeErased}
	}
	now, err := holder.Vault.Stat(of.scope, of.Resource, item.ID{}) // Of a scope that it has lost, the guard asks.
	if err == nil && f.Moves(of.scope.Space).Settler.Undecided(f.ctx, now) {
		return &revival.Question{Reason: revival.Undecided}
	}
	if err != nil || now.Version == of.Version || isOwnChange(now, holder.Device) && len(now.Parents) < 2 || there.Equals(file, of.Resource, now.Version) {
		return nil
	} else if there.Erasures(of.Resource) > of.Erasures {
		return &revival.Question{Reason: revival.MayBeErased}
	}
	q := there.AskBeside(f.ctx, file, of.Resource)
	if q != nil {
		q.Resource = item.ResourceID{} // It is none of this scope's.
	}
	return q
}

// wasRenamedFrom reports whether another device has given a departed file's document another name than this, which it had.
func (f *folder) wasRenamedFrom(r *record, name string) bool {
	if r.Name != path.Base(name) {
		return false
	}
	next, err := f.renamingFrom(r.Resource, name)
	return err != nil || next != nil && (next.Author != f.device() || next.Action == document.Renamed)
}

// renamingFrom returns the version with which a listed document has left a name, or nil.
func (f *folder) renamingFrom(resource item.ResourceID, name string) (*vault.Revision, error) {
	if doc := f.catalog.docs[resource]; doc == nil || doc.path == name {
		return nil, nil
	}
	log, err := f.vault().Log(f.scope, resource)
	for i := len(log) - 1; i > 0; i-- {
		if log[i-1].Path == name {
			return &log[i], nil
		}
	}
	return nil, err
}

// deletedHere reports whether this device deleted a document. Its user may take the file out of the trash again.
func (f *folder) deletedHere(resource item.ResourceID) bool {
	now, err := f.vault().Stat(f.scope, resource, item.ID{})
	return err == nil && now.Deleted && now.Author == f.device() && now.Action != document.Mirrored
}

// latest are the last few documents whose old text an editor may still have, and save under another name.
type latest struct {
	mu   sync.Mutex
	docs []item.ResourceID
}

func (l *latest) add(resource item.ResourceID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.docs = slices.DeleteFunc(l.docs, func(other item.ResourceID) bool { return other == resource })
	l.docs = append(l.docs[max(0, len(l.docs)+1-maxReplaced):], resource)
}

func (l *latest) list() []item.ResourceID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.docs)
}

// inherit gives a file's new record what the question needs of its old one, which may be nil. With saved, the user has written the file.
func (f *folder) inherit(r, was *record, saved bool) {
	if was != nil {
		r.Unread, r.Dropped = cmp.Or(r.Unread, was.Unread), cmp.Or(r.Dropped, was.Dropped)
		r.FormerErasures, r.DraggedFrom = was.FormerErasures, was.DraggedFrom
	}
	switch {
	case saved:
		if r.Saved, r.Erasures = true, f.revival().Erasures(r.Resource); was != nil && was.Saved {
			r.Given = was.Given
		} else if was != nil {
			r.Given = was.Version
		}
	case was != nil:
		if r.Erasures = was.Erasures; r.Sum == was.Sum {
			r.Saved, r.Given, r.Doubts, r.ExcerptOf = was.Saved, was.Given, was.Doubts, was.ExcerptOf
		}
	case f.index.records[earlier][key(r.Resource[:])] == nil: // This folder has had none of its versions.
		r.Erasures = f.revival().Erasures(r.Resource)
	}
}
