package publication

import (
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Concerns returns the one document, public or original, whose publication an event can bear on. It reports false if it may bear on more.
// All that publishing a story writes is of that kind, so that costs no look at the space's other stories.
func Concerns(node *replicate.Node, e vault.Event) (item.ResourceID, bool) {
	if e.Kind != vault.NoteChanged {
		return e.Resource, e.Scope == ScopeOf(e.Scope.Space) && e.Resource != item.ResourceID{} && e.Kind != vault.Erased
	}
	for _, topic := range []string{copyTopic, ownNameTopic, learnedTopic, downTopic} {
		if id, is := strings.CutPrefix(e.Topic, topic); is {
			resource, err := item.ParseResourceID(id)
			return resource, err == nil
		}
	}
	id, is := strings.CutPrefix(e.Topic, copiedTopic)
	version, err := item.ParseID(id)
	if !is || err != nil {
		return item.ResourceID{}, false
	} else if it, err := node.Latest.Item(e.Scope.Space, version); err == nil {
		return it.Resource, true
	}
	return item.ResourceID{}, true // Its arrival is an event.
}

// Links returns those of a space that lead to or from some documents, with every other link to the same public documents.
func (r Register) Links(space authority.SpaceID, concerned func(item.ResourceID) bool) []Link {
	links, public := r.linksIn(space), map[item.ResourceID]bool{}
	for _, link := range links {
		public[link.Public] = public[link.Public] || concerned(link.Public) || concerned(link.Original.Resource)
	}
	return slices.DeleteFunc(links, func(link Link) bool { return !public[link.Public] })
}
