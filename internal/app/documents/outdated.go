package documents

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/app/note"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Repeating an import must not undo what has happened to its documents. A file is left out if:
//
//  1. It would replace a text, and this device last imported these very bytes into that document, or anywhere else if the document was moved here.
//  2. It would replace a text that someone else has changed or that was moved here, and equals a version from before that or is dated before it.
//  3. It equals a version of a document that has left its name, unless the name is free, and that was all this device's work and before the file's date.
//     Or the name is free, this device imported that document under it, and the file is dated before someone else's change to it.
//  4. This device imported it under any name, and that version may have been erased. If the whole document was, the name is enough.
//  5. This device has never imported a file of that name, and a document that has or had the name has lost a version to an erasure.
//  6. It has the size and the date of a file that has been erased.
//  7. It would be a new document in a folder that has moved here, and was erased or deleted where the folder was.
const (
	replacesLater = "its document has been changed since. To replace that text, put this file by itself"
	revivesGone   = "its document has since been deleted, moved or renamed. To add it again, put this file by itself"
	revivesErased = "it may bring back what has been erased. To add it all the same, put this file by itself"
)

// longHistory is the length from which a history that is all this device's work is remembered as such.
const longHistory = 16

// candidate is a file of an import that has been read.
type candidate struct {
	path  string
	dated time.Time
	size  int64
	hash  uint64
}

// importJudge applies the rules in one scope.
type importJudge struct {
	*Service
	in      vault.Scope
	earlier imports
	// erased has the documents that have been erased, wholly or in part.
	erased map[item.ResourceID]bool
	// erasedContents are the contents that were imported into those, and erasedFiles is what their erasers have noted.
	erasedContents map[fingerprint]bool
	erasedFiles    map[note.FileStamp]bool
	// latest has the last content that was imported into a document under each of its names.
	latest map[importedContent]bool
	// elsewhere returns the contents that were imported into other scopes.
	elsewhere func() (map[fingerprint]bool, error)
	// former returns the scopes of rule 7.
	former func() []formerScope
}

type importedContent struct {
	resource item.ResourceID
	content  fingerprint
}

func (s *Service) newImportJudge(in vault.Scope) (importJudge, error) {
	file, err := s.loadImports()
	if err != nil {
		return importJudge{}, err
	}
	j, err := s.judgeIn(in, file)
	j.former = sync.OnceValue(func() []formerScope { return j.formerScopes(file) })
	return j, err
}

func (s *Service) judgeIn(in vault.Scope, file *importsFile) (importJudge, error) {
	earlier, err := unpackImports(file.Get()[in.ID])
	j := importJudge{
		Service: s, in: in, earlier: earlier, erased: s.Node.Eraser.ErasedIn(in.Space, in.ID),
		erasedContents: map[fingerprint]bool{}, latest: map[importedContent]bool{},
		elsewhere: sync.OnceValues(func() (map[fingerprint]bool, error) { return contentsOutside(file, in.ID) }),
	}
	for doc := range earlier.documents() {
		for nth, content := range doc.Contents {
			if j.erased[doc.Resource] {
				j.erasedContents[content] = true
			} else if nth == 0 {
				j.latest[importedContent{doc.Resource, content}] = true
			}
		}
	}
	if err == nil && len(j.erased) > 0 {
		j.erasedFiles, err = note.ErasedStamps(s.Vault, in)
	}
	return j, err
}

// mayBeErased is rules 4 to 6. Namesakes are the documents that have or had the file's name.
func (j importJudge) mayBeErased(file candidate, listed bool, namesakes []item.ResourceID) bool {
	noted := j.earlier[nameprint(file.path)]
	return file.size > 0 && j.erasedContents[fingerprint(file.hash)] ||
		!listed && slices.ContainsFunc(noted, func(doc imported) bool { return j.Node.Eraser.WasErased(j.in.Space, j.in.ID, doc.Resource) }) ||
		len(noted) == 0 && slices.ContainsFunc(namesakes, func(resource item.ResourceID) bool { return j.erased[resource] }) ||
		j.erasedFiles[note.StampOf(file.size, file.dated)]
}

// whyLeftOut returns the reason to leave a file out, or "". It would be a version of over, or with zero a new document.
func (j importJudge) whyLeftOut(file candidate, over item.ResourceID) (string, error) {
	listed := over != item.ResourceID{}
	var now vault.Entry
	if listed {
		var err error
		if now, err = j.Vault.Stat(j.in, over, item.ID{}); err != nil || now.Size == file.size && j.hashOf(over, now.Version) == file.hash {
			return "", err
		}
	}
	former := j.Vault.Namesakes(j.in, file.path)
	if j.mayBeErased(file, listed, former) {
		return revivesErased, nil
	} else if j.latest[importedContent{over, fingerprint(file.hash)}] {
		return replacesLater, nil
	}
	for _, doc := range j.earlier[nameprint(file.path)] {
		if !slices.Contains(former, doc.Resource) {
			former = append(former, doc.Resource)
		}
	}
	for _, resource := range former {
		if resource == over {
			continue
		} else if back, err := j.bringsBack(file, resource, listed); back || err != nil {
			return revivesGone, err
		}
	}
	if !listed {
		return j.whyEndedBeforeMove(file), nil
	} else if j.followsOwnWork(now) {
		return "", nil
	}
	log, err := j.Vault.Log(j.in, over)
	if len(log) >= longHistory && !slices.ContainsFunc(log, func(r vault.Revision) bool { return j.isForeign(r.Author, r.Action) }) {
		j.allOwn.Store(over, now.Version)
	}
	if i := j.lastChangeElsewhere(file, over, log); i >= 0 && (!file.dated.IsZero() && file.dated.Before(log[i].Written) || j.isAmong(file, over, log[:i])) {
		return replacesLater, nil
	} else if err != nil || !j.beganElsewhere(file, over, log) {
		return "", err
	}
	contents, err := j.elsewhere()
	if contents[fingerprint(file.hash)] {
		return replacesLater, nil
	}
	return "", err
}

// followsOwnWork reports whether a document has had only one version, of this device's, since all its history was found to be so.
// Without it, importing many versions of one document would read all of them for each.
func (j importJudge) followsOwnWork(now vault.Entry) bool {
	return len(now.Heads) == 1 && len(now.Parents) == 1 && !j.isForeign(now.Author, now.Action) && j.allOwn.CompareAndSwap(now.Resource, now.Parents[0], now.Version)
}

// isForeign reports whether a version may be someone else's work.
// A guest's edit is signed by the device that passed it on, and a moved text by its mover, so those count whoever signed them.
func (j importJudge) isForeign(author identity.DeviceID, action document.Action) bool {
	return author != j.Device.ID() || action == document.Mirrored || action == document.MovedHere
}

// beganElsewhere reports whether a document was moved here, and has had no import from this device since.
func (j importJudge) beganElsewhere(file candidate, resource item.ResourceID, log []vault.Revision) bool {
	return slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Action == document.MovedHere }) &&
		!slices.ContainsFunc(j.earlier[nameprint(file.path)], func(doc imported) bool { return doc.Resource == resource })
}

// bringsBack is rule 3.
func (j importJudge) bringsBack(file candidate, resource item.ResourceID, nameTaken bool) (bool, error) {
	log, err := j.Vault.Log(j.in, resource)
	if err != nil && !errors.Is(err, vault.ErrNotFound) {
		return false, err
	} else if log = slices.DeleteFunc(log, func(r vault.Revision) bool { return r.SetAside }); len(log) == 0 {
		return false, nil
	}
	if !nameTaken {
		last, changed := log[len(log)-1], j.lastChangeElsewhere(file, resource, log)
		if changed < 0 && last.Author == j.Device.ID() && file.dated.After(last.Written) {
			return false, nil
		} else if changed >= 0 && !file.dated.IsZero() && file.dated.Before(log[changed].Written) &&
			slices.ContainsFunc(j.earlier[nameprint(file.path)], func(doc imported) bool { return doc.Resource == resource }) {
			return true, nil
		}
	}
	wasImported := func(doc imported) bool { // That version may have been thinned away.
		return doc.Resource == resource && slices.Contains(doc.Contents, fingerprint(file.hash))
	}
	return slices.ContainsFunc(j.earlier[nameprint(file.path)], wasImported) || j.isAmong(file, resource, log), nil
}

// lastChangeElsewhere finds the last version by another device that did more than rename, or that first gave the document a file's name. With none it returns -1.
func (j importJudge) lastChangeElsewhere(file candidate, resource item.ResourceID, log []vault.Revision) int {
	named := slices.IndexFunc(log, func(r vault.Revision) bool { return r.Path == file.path && !r.SetAside })
	for i, r := range slices.Backward(log) {
		if j.isForeign(r.Author, r.Action) && !r.SetAside && (i == named || !j.onlyRenames(resource, r)) {
			return i
		}
	}
	return -1
}

func (j importJudge) onlyRenames(resource item.ResourceID, r vault.Revision) bool {
	if len(r.Parents) != 1 || r.AfterGap || r.Deleted || r.Locked {
		return false
	} else if r.Action == document.Renamed {
		return true
	}
	parent, err := j.Vault.Stat(j.in, resource, r.Parents[0]) // A synced folder renames by an ordinary version.
	if err != nil || parent.Path == r.Path || parent.Size != r.Size {
		return false
	}
	hash := j.hashOf(resource, r.Version)
	return hash != unreadable && hash == j.hashOf(resource, parent.Version)
}

// isAmong reports whether a file has the bytes of one of some versions, or of one that cannot be read here.
func (j importJudge) isAmong(file candidate, resource item.ResourceID, versions []vault.Revision) bool {
	return slices.ContainsFunc(versions, func(r vault.Revision) bool {
		return r.Size == file.size && !r.Deleted && !r.Locked && slices.Contains([]uint64{file.hash, unreadable}, j.hashOf(resource, r.Version))
	})
}

// unreadable stands for the hash of content that cannot be read here.
const unreadable = 0

func (j importJudge) hashOf(resource item.ResourceID, version item.ID) uint64 {
	hash := xxhash.New()
	content, err := j.Vault.Open(j.in, resource, version)
	if err == nil {
		_, err = content.WriteTo(hash)
	}
	if err != nil {
		return unreadable
	}
	return hash.Sum64()
}
