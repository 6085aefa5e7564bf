package foldersync

import (
	"path"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
)

// Many editors save by putting another file in the place of the old one. So does a user who puts a file away, and begins an unrelated one
// under its name. The name cannot tell the two apart, so the words have to:
//
//  1. A file that is renamed to what might be a backup's name takes its document along, if the next file with its name is unrelated to it.
//  2. Another file becomes a version of a shared or published document unasked only if it is known to continue it.

const mayBeAnother = "it has the name of a document that is shared with a guest or published, and may be another document. " +
	"If so, give it another name. Otherwise it would be that document's next version, which any guest reads"

// isBackedUp reports whether a rename is a step of a save, which has put a new file at the old name. It applies rule 1.
func (s *shuffle) isBackedUp(m move) bool {
	next := s.changes[s.Naming.key(m.from.Name)]
	if next == nil || !isScratchOf(m.to.name, m.from.Name) {
		return false
	} else if hasOtherType(m.to.name, m.from.Name) {
		return true
	}
	in, err := s.disk.open(path.Dir(next.name), false)
	if err != nil {
		return true
	}
	defer in.close()
	file := s.fileOf(&upload{snapshot: snapshot{stamp: next.stamp}}, in, path.Base(next.name), &err)
	return s.revival().RelationOf(s.ctx, file, m.from.Resource, m.from.Version) != revival.Unrelated || err != nil
}

// holdTakeovers applies rule 2 to the uploads that nothing else holds for their readers.
func (f *folder) holdTakeovers(batch []*upload) {
	var others []*upload
	for _, u := range batch {
		if u.err == nil && u.was != nil && u.isAnotherFile() && (len(f.Guard.Guests(f.scope, u.target())) > 0 || f.IsPublished(vault.Doc{Scope: f.scope, Resource: u.was.Resource})) {
			others = append(others, u)
		}
	}
	each(f.disk, others, false, func(u *upload, in dir, base string) (err error) {
		if f.revival().RelationOf(f.ctx, f.fileOf(u, in, base, &err), u.was.Resource, u.parent()) != revival.Continues && err == nil {
			return heldError{reason: mayBeAnother}
		}
		return err
	})
}
