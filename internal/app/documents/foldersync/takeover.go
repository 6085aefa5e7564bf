package foldersync

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"path"
	"slices"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Many editors save by putting another file in the place of the old one. So does a user who puts a file away, and begins an unrelated one
// under its name. The name cannot tell the two apart, so the words have to:
//
//  1. A file that is renamed to what might be a backup's name takes its document along, if the next file with its name has little of it.
//  2. Another file becomes a version of a shared or published document unasked only if it is known to continue it.
//  3. An excerpt is sent, since it may be a redaction. But its later saves are still compared with the whole.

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
	is := s.revival().RelationOf(s.ctx, file, m.from.Resource, m.from.Version)
	return is == revival.Continues || is == revival.NotShown
}

// holdTakeovers applies rules 2 and 3 to the uploads that nothing else holds for their readers.
func (f *folder) holdTakeovers(batch []*upload) {
	var unsure []*upload
	for _, u := range batch {
		if u.err == nil && u.was != nil && (u.isAnotherFile() || u.was.ExcerptOf != item.ID{}) &&
			(len(f.Guard.Guests(f.scope, u.target())) > 0 || f.IsPublished(vault.Doc{Scope: f.scope, Resource: u.was.Resource})) {
			unsure = append(unsure, u)
		}
	}
	each(f.disk, unsure, false, func(u *upload, in dir, base string) (err error) {
		file, whole := f.fileOf(u, in, base, &err), cmp.Or(u.was.ExcerptOf, u.parent())
		switch is := f.revival().RelationOf(f.ctx, file, u.was.Resource, whole); {
		case err != nil, is == revival.Continues:
		case is == revival.Excerpt, whole != u.parent() && !f.revival().Adds(f.ctx, file, u.was.Resource, u.parent()):
			u.excerptOf = whole
		case is == revival.Unrelated || !f.hasMostBytesOf(u, in, base, whole):
			return heldError{reason: mayBeAnother}
		}
		return err
	})
}

// hasMostBytesOf is for files whose words cannot be compared. It reports whether one is known to have half of some probes from a version, anywhere.
func (f *folder) hasMostBytesOf(u *upload, in dir, base string, version item.ID) bool {
	old, err := f.vault().Open(f.scope, u.was.Resource, version)
	if err != nil {
		return false
	}
	var missing [][]byte
	for i := range int64(probes) {
		probe := make([]byte, probeSize)
		if _, err = old.Seek(min(old.Entry.Size, maxProbed)/probes*i, io.SeekStart); err == nil {
			_, err = io.ReadFull(old, probe)
		}
		if err == nil && len(slices.Compact(slices.Sorted(slices.Values(probe)))) >= minProbeVariety { // Any file may have padding or silence.
			missing = append(missing, probe)
		}
	}
	sought := len(missing)
	err = in.stream(base, u.stamp, u.growing, func(content io.Reader) error {
		window := bufio.NewReaderSize(io.LimitReader(content, 2*maxProbed), maxBuffered)
		for {
			part, err := window.Peek(maxBuffered)
			if missing = slices.DeleteFunc(missing, func(probe []byte) bool { return bytes.Contains(part, probe) }); err != nil || len(missing) == 0 {
				return nil //nolint:nilerr // What could not be read has none.
			}
			_, _ = window.Discard(len(part) - probeSize) // It is all in the buffer.
		}
	})
	return err == nil && 2*len(missing) < sought
}
