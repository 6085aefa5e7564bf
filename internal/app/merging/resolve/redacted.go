package resolve

import (
	"context"
	"slices"

	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// erasersTexts is how many of the latest versions that follow an erased one are searched for blanks.
const erasersTexts = 8

// Redacted returns the words of an erased text and its path that have since been replaced by blanks.
func (s Settler) Redacted(ctx context.Context, text, path string, now vault.Entry) (phrases.List, error) {
	gone, err := s.joiner(ctx, now.Scope, now.Resource).redacted(text, path, nil, &draft{Entry: now})
	return gone, unlessUnmergeable(err)
}

// redacted also looks at what each eraser left, since the blanks may have been reworded or deleted since.
// kept are erased versions that this device still has for its own edits.
func (j *joiner) redacted(text, path string, kept []item.ID, now *draft) (phrases.List, error) {
	present, err := j.text(now)
	if err != nil {
		return nil, err
	}
	var left []string
	for r := range j.history.NewestFirst() {
		if len(left) == erasersTexts {
			break
		} else if r.ID == now.Version || !j.isErasersText(r, kept) {
			continue
		}
		version, err := j.load(r.ID)
		if err != nil || version.Deleted { // One that is closed to this device tells it nothing.
			continue
		}
		then, err := j.text(version)
		if err = unlessUnmergeable(err); err != nil {
			return nil, err
		}
		left = append(left, string(then))
	}
	return append(phrases.Lost(text, string(present), left...), phrases.Redacted(path, now.Path)...), nil
}

// isErasersText reports whether a version was made from an erased one.
func (j *joiner) isErasersText(r replicate.Revision, kept []item.ID) bool {
	return r.AfterGap && j.Node.Eraser.FollowsErased(j.scope.Space, j.scope.ID, j.resource, r.ID) ||
		slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return slices.Contains(kept, parent) })
}
