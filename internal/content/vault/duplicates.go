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
// So does a duplicate of either side of a clash, which has no conflict copy to wait for.

// Asked returns the documents of a scope that carry an ask about words, or did when they ended. It reads none of them.
func (v *Vault) Asked(in Scope) (asked []item.ResourceID) {
	if s, err := v.scope(in); err == nil && !s.public {
		s.withPaths(func(x *pathIndex) { asked = slices.Collect(maps.Keys(x.asked)) })
	}
	return codec.SortIDs(asked)
}

// Clash is a document that has a conflict copy. That shows the version Lost, and Kept is the current one.
type Clash struct {
	Doc
	Lost, Kept item.ID
}

// Doubted is what a scope keeps from new readers, or may.
type Doubted struct {
	Scope Scope
	// Stories are those of [Vault.Asked].
	Stories []Entry
	Clashes []Clash
}

// clashes leaves out those of one document, and that of which it is the conflict copy. It reads nothing.
func (s *scope) clashes(except item.ResourceID) (all []Clash) {
	s.withPaths(func(x *pathIndex) {
		s.copies.mu.Lock()
		defer s.copies.mu.Unlock()
		for original, copies := range s.copies.of {
			kept := x.slots[original]
			if _, own := copies[except]; own || original == except || kept == nil {
				continue
			}
			for made, lost := range copies {
				if sl := x.slots[made]; sl != nil && sl.live && sl.isCopy {
					all = append(all, Clash{Doc{s.Scope, original}, lost, kept.version})
				}
			}
		}
	})
	return all
}

// doubtedElsewhere returns the doubts of the scope that an edit does not carry from its parents.
func (e *edit) doubtedElsewhere() (Doubted, error) {
	v, doubted := e.s.v, Doubted{Scope: e.s.Scope}
	var self item.ResourceID
	if e.base != nil {
		self = e.base.item.Resource
	}
	asked := v.Asked(e.s.Scope)
	if doubted.Clashes = e.s.clashes(self); len(asked) == 0 {
		return doubted, nil
	}
	own := append(v.CopiesOf(Doc{e.s.Scope, self}), self)
	isNew := func(ask document.Ask) bool { return !slices.ContainsFunc(e.meta.Asks, isAskOf(ask.Merge)) }
	for _, resource := range asked {
		if slices.Contains(own, resource) {
			continue
		} else if story, err := v.Stat(e.s.Scope, resource, item.ID{}); isPassing(err) {
			return doubted, err
		} else if err == nil && slices.ContainsFunc(story.Asks, isNew) {
			doubted.Stories = append(doubted.Stories, story)
		}
	}
	return doubted, nil
}

// askIfDuplicate compares content with what is doubted in the rest of the scope, if anything is, and returns it unread.
func (e *edit) askIfDuplicate(content io.Reader) (io.Reader, error) {
	if e.ask != nil || e.s.public || e.s.v.config.Duplicated == nil {
		return content, nil
	}
	doubted, err := e.doubtedElsewhere()
	if err != nil || len(doubted.Stories)+len(doubted.Clashes) == 0 {
		return content, err
	}
	var over []Entry
	if e.base != nil {
		parents, err := e.openParents()
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			over = append(over, parent.entry())
		}
	}
	head, err := io.ReadAll(io.LimitReader(content, ComparedStart))
	if err == nil {
		var merges []item.ID
		e.ask, merges, err = e.s.v.config.Duplicated(head, over, doubted)
		for _, merge := range merges {
			e.duplicated = append(e.duplicated, e.askedBehind([]document.Ask{{Merge: merge, Holds: true}})...)
		}
	}
	return io.MultiReader(bytes.NewReader(head), content), err
}

// ComparedStart is how much of a file [Config.Duplicated] is given.
const ComparedStart = maxAskedText
