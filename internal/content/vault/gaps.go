package vault

import (
	"maps"
	"slices"
	"sync"

	"harborline/internal/base/codec"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A device that lacks an epoch compares the inventory with what it is due, and asks for the
// epochs of what is missing until that comes. Any reader answers with a page that has it.

// gaps are the documents whose share may not all be in the inventory.
type gaps struct {
	mu sync.Mutex
	// surveyed is set once every document has been among the suspects, and history if the device was then due earlier versions.
	surveyed, history bool
	suspects          map[item.ResourceID]bool
}

func (x *gaps) suspect(resources ...item.ResourceID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.suspects == nil {
		x.suspects = map[item.ResourceID]bool{}
	}
	for _, resource := range resources {
		x.suspects[resource] = true
	}
}

// take returns the suspects, and whether every document is one.
func (x *gaps) take(history bool) (suspects []item.ResourceID, all bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	suspects, all = slices.Collect(maps.Keys(x.suspects)), !x.surveyed || history && !x.history
	x.suspects, x.surveyed, x.history = nil, true, history
	return suspects, all
}

func (x *gaps) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.surveyed = false
}

// lookForGaps has the inventory checked in the background, with some more documents among the suspects.
func (s *scope) lookForGaps(suspects ...item.ResourceID) {
	if s.public {
		s.v.supplyEditionsSoon(s.Space)
	} else if s.needsInventory() {
		s.gaps.suspect(suspects...)
		s.later(func(o *owed) { o.unlisted = true })
	}
}

// versionAdded looks for gaps if a version may have brought a withheld document back, or changed which head is current.
func (s *scope) versionAdded(it *item.Item) {
	if s.public {
		s.lookForGaps()
		return
	} else if !s.needsInventory() {
		return
	}
	doc, _ := s.v.node.Latest.Document(s.Space, it.Resource)
	if len(doc.Heads) > 1 && !it.InMargin() || slices.ContainsFunc(it.Parents, func(parent item.ID) bool {
		_, withheld := s.whyWithheld(parent)
		return withheld
	}) {
		s.lookForGaps(it.Resource)
	}
}

// askForListings asks for the epochs of the versions that this device is due, and has no key to.
func (s *scope) askForListings() {
	epochs := map[item.ID]bool{}
	if s.needsInventory() {
		for _, resource := range s.lockedDocuments() {
			doc, _ := s.v.node.Latest.Document(s.Space, resource)
			s.findGaps(doc.Heads, epochs)
		}
		if report := s.v.node.Freshness(s.Space, s.ID); report.State.Current() && !report.HistoryToCome {
			s.checkSuspects(epochs)
		}
	}
	wanted := codec.SortIDs(slices.Collect(maps.Keys(epochs)))
	s.withKeys(func(k *keyring) {
		if slices.ContainsFunc(wanted, func(id item.ID) bool { return !slices.Contains(k.unlisted, id) }) {
			k.closedAt = s.v.config.Now()
		}
		k.unlisted, k.lockedChanged = wanted, k.lockedChanged || !slices.Equal(wanted, k.unlisted)
	})
}

// findGaps adds to a set the epochs of those versions that this device has no key to, and reports whether there are any.
func (s *scope) findGaps(versions []item.ID, epochs map[item.ID]bool) (found bool) {
	for _, id := range versions {
		if s.isListed(id) {
			continue
		}
		if it, err := s.item(item.Version, id); err == nil && !s.hasSecret(it.Epoch) {
			epochs[it.Epoch], found = true, true
		}
	}
	return found
}

// checkSuspects finds the gaps that hold up no answer: earlier versions, remarks, and heads that are withheld for no stated reason.
func (s *scope) checkSuspects(epochs map[item.ID]bool) {
	history := s.hasHistory()
	for _, doc := range s.suspects(history) {
		due := slices.DeleteFunc(slices.Clone(doc.Heads), func(head item.ID) bool {
			why, withheld := s.whyWithheld(head)
			return !withheld || why != seal.Unexplained
		})
		if history && s.goesOn(doc) {
			due = slices.Concat(due, s.alwaysListed(doc.Resource), s.alwaysListed(MarginOf(s.Scope, doc.Resource)))
		}
		if s.findGaps(due, epochs) {
			s.gaps.suspect(doc.Resource)
		}
	}
}

// goesOn reports whether a document is known not to be deleted or moved away, so that its history goes with it.
func (s *scope) goesOn(doc replicate.Document) bool {
	shown, err := s.show(doc)
	return err == nil && shown.certain() && !shown.ended()
}

// awaitsHistory reports whether this device is due a document's earlier versions, and still asks for their keys. None of them is withheld until then.
func (s *scope) awaitsHistory(resource item.ResourceID) bool {
	doc, held := s.v.node.Reader.Document(s.Space, resource)
	return held && s.hasHistory() && s.goesOn(doc) && s.findGaps(s.alwaysListed(resource), map[item.ID]bool{})
}

// suspects takes the suspects. A margin stands for its document.
func (s *scope) suspects(history bool) (docs []replicate.Document) {
	resources, all := s.gaps.take(history)
	if all {
		return s.v.node.Reader.Documents(s.Space, s.ID)
	}
	margins := map[item.ResourceID]bool{}
	for _, resource := range resources {
		if doc, held := s.v.node.Reader.Document(s.Space, resource); held && s.v.IsMargin(s.Scope, doc) {
			margins[resource] = true
		} else if held {
			docs = append(docs, doc)
		}
	}
	if len(margins) > 0 {
		docs = append(docs, slices.DeleteFunc(s.v.node.Reader.Documents(s.Space, s.ID), func(doc replicate.Document) bool { return !margins[MarginOf(s.Scope, doc.Resource)] })...)
	}
	return docs
}

// alwaysListed returns the versions of a document that an inventory is sure to list: the first, and the latest ones.
func (s *scope) alwaysListed(resource item.ResourceID) []item.ID {
	history := s.v.node.Reader.History(s.Space, resource)
	if len(history) > maxListedSaves {
		history = slices.Delete(history, 1, len(history)-maxListedSaves)
	}
	return revisionIDs(history)
}
