package vault

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// A rename repeats a text that its author may not have known to be gone. Such a head is belated once all that it
// repeats has been edited, deleted or erased. It then gives the document its name at most, and never its text.

// sources are the versions whose texts a head repeats, through renames and joins.
type sources struct {
	// written have words of their own, or do not open. orphans are renames of a version that has been erased or thinned.
	written, orphans []item.ID
	// renamed is set if there is a rename on the way, and withheld if one of written is not for this device.
	renamed, withheld bool
}

// sourcesOf fails only if the store does.
func (s *scope) sourcesOf(head *version) (of sources, _ error) {
	resource, seen := head.item.Resource, map[item.ID]bool{}
	for todo := []item.ID{head.item.ID}; len(todo) > 0; todo = todo[1:] {
		id := todo[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		ver, err := s.version(resource, id)
		if isPassing(err) {
			return of, err
		}
		renames := err == nil && ver.Action == document.Renamed && len(ver.item.Parents) == 1
		of.renamed, of.withheld = of.renamed || renames, of.withheld || errors.Is(err, ErrWithheld)
		switch {
		case !renames && (err != nil || ver.Action != document.Joined || len(ver.item.Parents) == 0):
			of.written = append(of.written, id)
		case !s.afterGap(resource, id):
			todo = append(todo, ver.item.Parents...)
		case renames:
			of.orphans = append(of.orphans, id)
		default:
			of.written = append(of.written, id)
		}
	}
	return of, nil
}

func (s *scope) afterGap(resource item.ResourceID, id item.ID) bool {
	found := s.v.node.Reader.Revisions(s.Space, resource, id)
	return len(found) != 1 || found[0].AfterGap
}

// belated returns those of a document's open heads that are. Deletions are its withheld heads that are known to be such.
func (s *scope) belated(resource item.ResourceID, heads []*version, deletions []item.ID) (stale []item.ID, _ error) {
	if !slices.ContainsFunc(heads, func(ver *version) bool { return ver.Action == document.Renamed || ver.Action == document.Joined }) {
		return nil, nil
	}
	eraser, written, renamed := &s.v.node.Eraser, slices.Clone(deletions), map[item.ID]sources{}
	for _, head := range heads {
		of, err := s.sourcesOf(head)
		if err != nil {
			return nil, err
		} else if of.renamed {
			renamed[head.item.ID] = of
		}
		if head.Deleted || !eraser.InDoubt(s.Space, head.item.ID) { // One that may never be read hides no other.
			written = append(written, of.written...)
		}
	}
	if len(renamed) == 0 {
		return nil, nil
	}
	replaced, afterGaps := s.pastOf(resource, written)
	for head, of := range renamed {
		stands := slices.ContainsFunc(of.written, func(id item.ID) bool { return !replaced[id] }) ||
			slices.ContainsFunc(of.orphans, func(id item.ID) bool {
				return !replaced[id] && !eraser.Unspared(s.Space, s.ID, resource, id) && len(eraser.SharedGhost(s.Space, s.ID, resource, []item.ID{id}, afterGaps)) == 0
			})
		if stands && of.withheld && len(heads)+len(deletions) > 1 { // Only those who can open it all can tell.
			why, _ := s.whyWithheld(head)
			stands = why != seal.Belated
		}
		if !stands {
			stale = append(stale, head)
		}
	}
	return stale, nil
}

// pastOf returns the ancestors of some versions, and which of those and of the versions themselves have lost a parent.
func (s *scope) pastOf(resource item.ResourceID, versions []item.ID) (past map[item.ID]bool, afterGaps []item.ID) {
	past = map[item.ID]bool{}
	for _, r := range slices.Backward(s.v.node.Reader.History(s.Space, resource)) {
		if !past[r.ID] && !slices.Contains(versions, r.ID) {
			continue
		}
		for _, parent := range r.Parents {
			past[parent] = true
		}
		if r.AfterGap {
			afterGaps = append(afterGaps, r.ID)
		}
	}
	return past, afterGaps
}

// IsRename reports whether a version has only given its parent's text another path. Release 0.4.0 did not say so,
// but such a version of its own took its path as it was written, and brought no bytes.
func (v *Vault) IsRename(e Entry) bool {
	if e.Action != document.Saved || e.Deleted || len(e.Parents) != 1 || e.Size == 0 || e.Since != e.Written.UnixNano() {
		return e.Action == document.Renamed && len(e.Parents) == 1
	}
	it, err := v.node.Latest.Item(e.Scope.Space, e.Version)
	return err == nil && len(it.Blobs) == 0 && len(it.Needs) == 0
}
