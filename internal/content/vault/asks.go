package vault

import (
	"bytes"
	"context"
	"io"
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
	// Unshown is set if there are none. The version is then kept from all who were let in without history.
	Unshown bool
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

// carryAsks gives an edit the asks of its parents that nobody has answered. One stays though its words go, since they may be pasted back.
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
		for _, ask := range parent.asks() {
			if !slices.Contains(w.Answers, ask.Merge) && !slices.ContainsFunc(asks, isAskOf(ask.Merge)) && !e.wasAnswered(ask, parents) {
				asks = append(asks, document.Ask{Merge: ask.Merge, Holds: ask.Holds})
			}
		}
	}
	e.asking = e.askedBehind(asks)
	if e.meta.Asks, e.ask = fitAsks(asks), w.Ask; e.ask == nil && e.base != nil {
		e.ask, _ = e.ctx.Value(askKey{Doc{e.s.Scope, e.base.item.Resource}}).(*NewAsk)
	}
	if e.ask != nil && e.ask.Holds && e.ask.Unshown {
		e.duplicated = append(e.duplicated, nil)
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
		return e.replaced()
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

// replaced returns the last version of the document that a new one replaces, if there is one.
func (e *edit) replaced() ([]*version, error) {
	named := item.Replaced(e.nonce)
	if named == nil {
		return nil, nil
	}
	var old *slot
	e.s.withPaths(func(x *pathIndex) { old = x.forerunnerOf(&slot{replaces: named}) })
	if old == nil {
		return nil, nil
	}
	shown, err := e.s.view(old.resource)
	if isPassing(err) {
		return nil, err
	} else if shown.version == nil {
		return nil, nil
	}
	return []*version{shown.version}, nil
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

// askedBehind returns the merges of those asks about words that are from before someone was let in. One that cannot be read is nil.
func (e *edit) askedBehind(asks []document.Ask) (merges []*version) {
	if !slices.ContainsFunc(asks, holds) || !e.s.hasHorizon() {
		return nil
	}
	byEpochs := &stocktake{scope: e.s, horizons: e.s.latestHorizons(), behind: map[item.ID]bool{}}
	for _, ask := range asks {
		if it, behind := byEpochs.itemBehind(ask.Merge); ask.Holds && (behind || it == nil) {
			merge, _ := e.s.version(item.ResourceID{}, ask.Merge)
			merges = append(merges, merge)
		}
	}
	return merges
}

// keepingText returns content that the edit can look at once it has been read, if its key turns on that.
func (e *edit) keepingText(content io.Reader) (io.Reader, error) {
	if len(e.asking) == 0 {
		return content, nil
	}
	head, err := io.ReadAll(io.LimitReader(content, maxAskedText+1))
	if len(head) <= maxAskedText {
		e.text = head
	}
	return io.MultiReader(bytes.NewReader(head), content), err
}

// maxAskedText is the longest text that is searched for the words of an ask before it is sealed. A longer one is taken to have them.
const maxAskedText = 8 << 20

// dropAsking lets a deletion, or a text that has none of the words, be sealed as any other version is.
func (e *edit) dropAsking() {
	if len(e.asking) == 0 {
		return
	}
	draft := Entry{Scope: e.s.Scope, Path: e.meta.Path, Asks: e.meta.Asks, Unwritten: e.text}
	if e.meta.Deleted || e.text != nil && e.s.v.config.Undecided != nil && !e.s.v.config.Undecided(draft) {
		e.asking = nil
	}
}

// awaitedByAsks returns the versions of a document that wait for a writer: the merges whose words are asked about, and the passages that were held out.
func (v *Vault) awaitedByAsks(of Doc) (versions []item.ID, _ error) {
	for _, resource := range append(v.CopiesOf(of), of.Resource) {
		current, err := v.Stat(of.Scope, resource, item.ID{})
		if Unknown(err) {
			return nil, err
		}
		for _, ask := range current.Asks {
			if ask.Holds && !current.Deleted && v.config.Undecided != nil && v.config.Undecided(current) {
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
