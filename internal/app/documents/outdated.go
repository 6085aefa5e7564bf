package documents

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Repeating an import must not undo what has happened to its documents. A file is left out if:
//
//  1. It would replace a text, and this device last imported these very bytes there.
//  2. It would replace a text that another device has changed, and equals a version from before that or is dated before it.
//  3. It equals a version of a document that has left its name, unless the name is free, and that was all this device's work and before the file's date.
//  4. This device imported it, and that version may have been erased. If the whole document was, the name is enough.
const (
	replacesLater = "its document has been changed since. To replace that text, put this file by itself"
	revivesGone   = "its document has since been deleted, moved or renamed. To add it again, put this file by itself"
	revivesErased = "it may bring back what has been erased. To add it all the same, put this file by itself"
)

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
}

// whyLeftOut returns the reason to leave a file out, or "". It would be a version of over, or with zero a new document.
func (j importJudge) whyLeftOut(file candidate, over item.ResourceID) (string, error) {
	listed := over != item.ResourceID{}
	if listed {
		if now, err := j.Vault.Stat(j.in, over, item.ID{}); err != nil || now.Size == file.size && j.hashOf(over, now.Version) == file.hash {
			return "", err
		}
	}
	former := j.Vault.Namesakes(j.in, file.path)
	for _, doc := range j.earlier[nameprint(file.path)] {
		switch nth := slices.Index(doc.Contents, fingerprint(file.hash)); {
		case nth >= 0 && j.erased[doc.Resource], !listed && j.Node.Eraser.WasErased(j.in.Space, j.in.ID, doc.Resource):
			return revivesErased, nil
		case nth == 0 && doc.Resource == over:
			return replacesLater, nil
		case !slices.Contains(former, doc.Resource):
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
		return "", nil
	}
	log, err := j.Vault.Log(j.in, over)
	if i := j.lastChangeElsewhere(file, over, log); i >= 0 && (!file.dated.IsZero() && file.dated.Before(log[i].Written) || j.isAmong(file, over, log[:i])) {
		return replacesLater, nil
	}
	return "", err
}

// bringsBack is rule 3.
func (j importJudge) bringsBack(file candidate, resource item.ResourceID, nameTaken bool) (bool, error) {
	log, err := j.Vault.Log(j.in, resource)
	if err != nil && !errors.Is(err, vault.ErrNotFound) {
		return false, err
	} else if log = slices.DeleteFunc(log, func(r vault.Revision) bool { return r.SetAside }); len(log) == 0 {
		return false, nil
	}
	if last := log[len(log)-1]; !nameTaken && last.Author == j.Device.ID() && file.dated.After(last.Written) && j.lastChangeElsewhere(file, resource, log) < 0 {
		return false, nil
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
		if r.Author != j.Device.ID() && !r.SetAside && (i == named || !j.onlyRenames(resource, r)) {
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
