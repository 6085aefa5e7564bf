package vault

import (
	"context"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// A merge that has words which one side took out asks the writers whether they may stay. Every later version carries that ask
// on, until one answers it. Meanwhile a version with those words is undecided, as undecided.go says.

// NewAsk is what a version that is being written asks.
type NewAsk struct {
	document.Ask
	// Known are versions with its words, of which [Vault.AllMayOpen] was true. The write fails if that is no longer so.
	Known []item.ID
	// Size is that of the text which its spans are in.
	Size int64
}

type askKey struct{ Doc }

// Asking gives a [Write.Ask], which may be nil, to an operation that does not take a Write.
func Asking(ctx context.Context, doc Doc, ask *NewAsk) context.Context {
	return context.WithValue(ctx, askKey{doc}, ask)
}

// AllMayOpen reports whether everyone who reads a scope, or is being let in, can open a version.
func (v *Vault) AllMayOpen(in Scope, version item.ID) bool {
	s, err := v.scope(in)
	return err == nil && s.allMayOpen(version)
}

func (s *scope) allMayOpen(version item.ID) bool {
	if _, err := s.anyItem(version); err != nil {
		return false
	}
	latest := s.latestHorizons()
	return len(latest) == 0 || newStocktake(s, latest).everyoneHas(version)
}

// asks returns those of a version, each with the merge that made it.
func (ver *version) asks() []document.Ask {
	asks := slices.Clone(ver.Asks)
	for i := range asks {
		if asks[i].Merge == (item.ID{}) {
			asks[i].Merge = ver.item.ID
		}
	}
	return asks
}

func holds(ask document.Ask) bool { return ask.Holds }

// carryAsks gives an edit the asks of its parents that are still open.
func (e *edit) carryAsks(w Write) error {
	if e.s.public {
		return nil
	}
	parents, err := e.openParents()
	if err != nil {
		return err
	}
	var asks []document.Ask
	for _, parent := range parents {
		// Someone who types may have taken the words out only to paste them elsewhere.
		moot := slices.ContainsFunc(parent.Asks, holds) && len(w.Edits) == 0 && !parent.Deleted && !e.s.isUndecided(parent)
		asking := false
		for _, ask := range parent.asks() {
			if ask.Holds && moot || slices.Contains(w.Answers, ask.Merge) || e.wasAnswered(ask, parents) {
				continue
			}
			if asking = asking || ask.Holds; !slices.ContainsFunc(asks, isAskOf(ask.Merge)) {
				asks = append(asks, document.Ask{Merge: ask.Merge, Holds: ask.Holds})
			}
		}
		if asking && e.s.hasHorizon() && (parent.Deleted || e.s.isUndecided(parent)) {
			e.asking = append(e.asking, parent)
		}
	}
	if e.meta.Asks, e.ask = fitAsks(asks), w.Ask; e.ask == nil && e.base != nil {
		e.ask, _ = e.ctx.Value(askKey{Doc{e.s.Scope, e.base.item.Resource}}).(*NewAsk)
	}
	return nil
}

// addOwnAsk follows the writing of the content. If a guard has cleaned that meanwhile, the places of the words are unknown.
func (e *edit) addOwnAsk(size int64) {
	if e.ask == nil {
		return
	}
	ask := e.ask.Ask
	if size+e.meta.Shows.Size != e.ask.Size {
		ask.Words, ask.Sentences = nil, nil
	}
	e.meta.Asks = fitAsks(append(e.meta.Asks, ask))
}

func isAskOf(merge item.ID) func(document.Ask) bool {
	return func(ask document.Ask) bool { return ask.Merge == merge }
}

// openParents leaves out those that this device will never read. Their words are not in what it writes.
func (e *edit) openParents() (parents []*version, _ error) {
	if e.base == nil {
		return nil, nil
	}
	parents = append(parents, e.base)
	for _, id := range without(e.parents, []item.ID{e.base.item.ID}) {
		switch parent, err := e.s.version(e.base.item.Resource, id); {
		case err == nil:
			parents = append(parents, parent)
		case isPassing(err):
			return nil, err
		}
	}
	return parents, nil
}

// wasAnswered reports whether one of some versions follows a merge, and no longer carries its ask.
func (e *edit) wasAnswered(ask document.Ask, versions []*version) bool {
	return slices.ContainsFunc(versions, func(ver *version) bool {
		if slices.ContainsFunc(ver.asks(), isAskOf(ask.Merge)) {
			return false
		}
		past, _ := e.s.pastOf(ver.item.Resource, []item.ID{ver.item.ID})
		return past[ask.Merge]
	})
}

// maxMarks is how many of a version's asks may be only for a second look.
const maxMarks = 8

// unknownMerge is no version, so the words of its ask are unknown, and it holds back every text.
var unknownMerge = item.ID{1}

// fitAsks drops the oldest of those that hold nothing back. If the others are too many, one stands for the oldest of them.
func fitAsks(asks []document.Ask) []document.Ask {
	marks := 0
	for i, ask := range slices.Backward(asks) {
		if !ask.Holds {
			if marks++; marks > maxMarks {
				asks = slices.Delete(asks, i, i+1)
			}
		}
	}
	if over := len(asks) - document.MaxAsks; over > 0 {
		asks = slices.Replace(asks, 0, over+1, document.Ask{Merge: unknownMerge, Holds: true})
	}
	return asks
}

// askedBehind returns the parents whose open ask is from before someone was let in.
func (e *edit) askedBehind() []*version {
	if len(e.asking) == 0 || e.meta.Deleted {
		return nil
	}
	byEpochs := &stocktake{scope: e.s, horizons: e.s.latestHorizons(), behind: map[item.ID]bool{}}
	return slices.DeleteFunc(slices.Clone(e.asking), func(parent *version) bool {
		_, behind := byEpochs.itemBehind(parent.item.ID)
		return !behind
	})
}

// awaitedByAsks returns the versions of a document that wait for a writer: the merges whose words are asked about, and the passages that were held out.
func (v *Vault) awaitedByAsks(of Doc) (versions []item.ID, _ error) {
	for _, resource := range append(v.CopiesOf(of), of.Resource) {
		current, err := v.Stat(of.Scope, resource, item.ID{})
		if Unknown(err) {
			return nil, err
		}
		for _, ask := range current.Asks {
			if ask.Holds && !current.Deleted {
				versions = append(versions, ask.Merge, current.Shows.Version)
			}
		}
	}
	return versions, nil
}

// checkedKey is [edit.key], unless someone has been let in since the readers of a new ask's words were looked at.
func (e *edit) checkedKey(heads []authority.RecordID) (*tip, error) {
	key, err := e.key(heads)
	if err == nil && e.ask != nil && slices.ContainsFunc(e.ask.Known, func(id item.ID) bool { return !e.s.allMayOpen(id) }) {
		return nil, ErrNewHorizon
	}
	return key, err
}
