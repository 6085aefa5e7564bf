package resolve

import (
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// deletedTexts returns the texts that some deletions ended, but for those that some edits build on. One that does not open here is an error.
func (j *joiner) deletedTexts(deletions, edits []item.ID) (texts []*draft, failure error) {
	var declined []item.ID
	j.history.Walk(deletions, edits, func(r replicate.Revision) ancestry.Next {
		if slices.Contains(declined, r.ID) {
			return ancestry.Prune
		}
		switch d, err := j.load(r.ID); {
		case errors.Is(err, document.ErrInvalid), err == nil && d.Deleted:
			if d.Action == document.Declined && len(r.Parents) > 0 { // The first of several is what it left as it was.
				declined = append(declined, r.Parents[min(1, len(r.Parents)-1):]...)
			}
			return ancestry.Follow
		case err != nil:
			failure = err
			return ancestry.Stop
		case len(texts) < MaxHeads:
			texts = append(texts, d)
		}
		return ancestry.Cover
	})
	return texts, failure
}

// undoneByRevival returns the deleted texts that had taken out words which some edits have. Those have won over an earlier release's deletion.
func (j *joiner) undoneByRevival(edits, deletions []*draft) (undone []*draft, _ error) {
	texts, err := j.deletedTexts(versionsOf(deletions), versionsOf(edits))
	if err != nil {
		return nil, err
	}
	for _, text := range texts {
		if undoes, err := j.anyUndoes(edits, text); err != nil {
			return nil, err
		} else if undoes {
			undone = append(undone, text)
		}
	}
	return undone, nil
}

func versionsOf(drafts []*draft) (versions []item.ID) {
	for _, d := range drafts {
		versions = append(versions, d.Version)
	}
	return versions
}
