package vault

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Until a writer's device has joined a document's heads, the current one is that which undoes least of what the others took out.
// If that still undoes some, people read an interim text in its place (interim.go).

// Harm is what a version has of the words that a concurrent one took out.
type Harm uint8

// The degrees of harm, from the least.
const (
	Harmless Harm = iota
	UndoesWords
	// UndoesName is for a word that is written like a name.
	UndoesName
)

// comparison is of a head with another. An erasure may take away what it went by.
type comparison struct {
	head, other item.ID
	erasures    int
}

var errNotCompared = errors.New("the versions have not been compared")

// harm compares a head with the others, and fails if it cannot tell. It waits for content that is not on this device only with fetch.
func (s *scope) harm(doc replicate.Document, head item.ID, others []item.ID, fetch bool) (worst Harm, failure error) {
	for _, other := range without(others, []item.ID{head}) {
		key := comparison{head, other, s.v.node.Eraser.CountFor(s.Space, s.ID, doc.Resource)}
		harm, known := s.v.harms.Get(key)
		var err error
		switch {
		case known:
		case s.v.config.Harm == nil || doc.Previewed || doc.Partial && !fetch:
			err = errNotCompared
		default:
			if harm, err = s.v.config.Harm(Doc{s.Scope, doc.Resource}, head, other); err == nil {
				s.v.harms.Add(key, harm)
			}
		}
		worst, failure = max(worst, harm), errors.Join(failure, err)
	}
	return worst, failure
}

// safest returns the first of some heads that does least harm, and that harm. A device that may not read their base goes by the inventory.
func (s *scope) safest(doc replicate.Document, heads []*version, fetch bool) (*version, Harm) {
	ids := make([]item.ID, len(heads))
	for i, ver := range heads {
		ids[i] = ver.item.ID
	}
	best, least := heads[0], UndoesName
	for _, ver := range heads {
		harm, err := s.harm(doc, ver.item.ID, ids, fetch)
		if errors.Is(err, ErrWithheld) {
			if _, lost := s.whyWithheld(ver.item.ID); lost {
				harm = UndoesName
			}
		} else if err != nil && harm == Harmless && ver != heads[0] {
			continue
		}
		if harm == Harmless {
			return ver, Harmless
		} else if harm < least {
			best, least = ver, harm
		}
	}
	return best, least
}

// contenders returns the heads whose words decide which is current, beginning with the one that is so by its rank.
func (s *scope) contenders(shown *view, open []*version) []*version {
	isMarked := func(ver *version) bool { return ver.Marks.Has(document.Mergeable) } // What 0.5.0 left current may have been in use ever since.
	if s.public || shown.Deleted || shown.Marks.Has(document.OwnChunks) || !slices.ContainsFunc(open, isMarked) {
		return nil
	}
	rest := slices.DeleteFunc(slices.Clone(open), func(ver *version) bool {
		return ver == shown.version || ver.Deleted || ver.Marks.Has(document.OwnChunks) || slices.Contains(shown.belated, ver.item.ID)
	})
	return append([]*version{shown.version}, rest[:min(len(rest), maxContenders-1)]...)
}

func (w *view) needsComparison() bool {
	return len(w.contenders) > 1 && (!w.forPath || slices.ContainsFunc(w.contenders, func(ver *version) bool { return ver.Path != w.Path }))
}

// PathOf returns the path that [Vault.Stat] would. It compares no words unless it must, since that can take long.
func (v *Vault) PathOf(of Doc) (string, error) {
	doc, _ := v.node.Latest.Document(of.Scope.Space, of.Resource) // Stat reports every failure.
	if s, err := v.scope(of.Scope); err == nil && len(doc.Heads) > 1 {
		if shown, err := s.choose(doc, true); err == nil && shown.certain() && !shown.setAside && !shown.isCopy() {
			return shown.Path, nil
		}
	}
	current, err := v.Stat(of.Scope, of.Resource, item.ID{})
	return current.Path, err
}

// fetchContenders comes before a read of the current text, which may wait for content as a listing may not.
func (s *scope) fetchContenders(resource item.ResourceID) {
	if doc, _ := s.v.node.Latest.Document(s.Space, resource); doc.Partial && len(doc.Heads) > 1 {
		if shown, err := s.showOwn(doc); err == nil && len(shown.contenders) > 1 {
			if best, harm := s.safest(doc, shown.contenders, true); best != shown.version || harm != shown.harm {
				s.touch(resource)
			}
		}
	}
}

// maxContenders is how many heads are compared by their words, and maxComparisons how many results are remembered.
const maxContenders, maxComparisons = 16, 4096
