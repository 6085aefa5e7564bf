package vault

import (
	"bytes"
	"io"
	"maps"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// A duplicate of a story, or a passage that is pasted from one, has no parent to carry an ask from. So it asks for itself, and that outlasts whatever becomes of the story.

// Asked returns the live documents of a scope that carry an ask about words. It reads none of them.
func (v *Vault) Asked(in Scope) (asked []item.ResourceID) {
	if s, err := v.scope(in); err == nil && !s.public {
		s.withPaths(func(x *pathIndex) { asked = slices.Collect(maps.Keys(x.asked)) })
	}
	return codec.SortIDs(asked)
}

// askIfDuplicate compares content with the scope's other asked stories, if there are any, and returns it unread.
func (e *edit) askIfDuplicate(content io.Reader) (io.Reader, error) {
	v := e.s.v
	asked := v.Asked(e.s.Scope)
	if len(asked) == 0 || e.ask != nil || v.config.Duplicated == nil {
		return content, nil
	}
	var over []Entry
	var own []item.ResourceID
	if e.base != nil {
		parents, err := e.openParents()
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			over = append(over, parent.entry())
		}
		own = append(v.CopiesOf(Doc{e.s.Scope, e.base.item.Resource}), e.base.item.Resource)
	}
	var stories []Entry
	for _, resource := range asked {
		if slices.Contains(own, resource) {
			continue
		} else if story, err := v.Stat(e.s.Scope, resource, item.ID{}); err == nil {
			stories = append(stories, story)
		} else if isPassing(err) {
			return nil, err
		}
	}
	if len(stories) == 0 {
		return content, nil
	}
	head, err := io.ReadAll(io.LimitReader(content, maxAskedText+1))
	if err == nil && len(head) <= maxAskedText {
		var merges []item.ID
		e.ask, merges, err = v.config.Duplicated(head, over, stories)
		for _, merge := range merges {
			e.duplicated = append(e.duplicated, e.askedBehind([]document.Ask{{Merge: merge, Holds: true}})...)
		}
	}
	return io.MultiReader(bytes.NewReader(head), content), err
}
