package vault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Work that had not seen a removal never undoes it. This file ranks a document's heads by what
// their manifests and their history show. Package settle then compares their words.

// rank orders the heads of a private document. Of those with the highest, the first is current.
type rank uint8

const (
	// yielding is a deletion that is not [document.Final].
	yielding rank = iota
	// apart is an edit whose author may have missed what the others did, and inTouch any other.
	apart
	inTouch
	final
	departed
)

func (ver *version) rank() rank {
	switch {
	case ver.movedAway():
		return departed
	case ver.Deleted && ver.Marks.Has(document.Final):
		return final
	case ver.Deleted:
		return yielding
	case ver.Marks.Has(document.Apart):
		return apart
	}
	return inTouch
}

// unseen adds to a document's unseen versions those that only a manifest shows to be: a head that is
// [document.Unbased], and a rename which has made a text current again that an earlier release erased.
func (s *scope) unseen(doc replicate.Document, heads []*version) ([]item.ID, error) {
	unseen := slices.Clip(doc.Unseen)
	for _, head := range heads {
		if head.Marks.Has(document.Unbased) {
			unseen = append(unseen, head.item.ID)
		} else if eraser := &s.v.node.Eraser; head.Action == document.Renamed && len(doc.Heads) == 1 && !doc.Previewed && eraser.Any(s.Space, s.ID) {
			of, err := s.sourcesOf(head)
			if err != nil {
				return nil, err
			} else if len(of.written) == 0 && eraser.Unspared(s.Space, s.ID, doc.Resource, of.orphans...) {
				unseen = append(unseen, of.orphans...)
			}
		}
	}
	return unseen, nil
}

// crossing says how a version stands to the erasures in its past.
type crossing uint8

const (
	// aware is a version that the erasers had seen, or that has taken in what they left.
	aware crossing = iota
	// unaware is one that is unseen, or builds only on such ones, but has no erased words: a deletion, or a text restored from before them.
	unaware
	// tainted is one that has crossed an erasure: it may have taken erased words over unasked.
	tainted
	// endsTainted is the deletion or the move of an erased or a tainted text.
	endsTainted
)

// crossingsIn returns that for each version of a history.
func (s *scope) crossingsIn(resource item.ResourceID, history []replicate.Revision, unseen []item.ID) (map[item.ID]crossing, error) {
	is := map[item.ID]crossing{}
	for _, r := range history {
		direct := slices.Contains(unseen, r.ID)
		if !direct && (r.AfterGap || len(r.Parents) == 0 || slices.ContainsFunc(r.Parents, func(id item.ID) bool { return is[id] == aware })) {
			continue
		}
		inherits := direct || !slices.ContainsFunc(r.Parents, func(id item.ID) bool { return is[id] != tainted })
		ver, err := s.version(resource, r.ID)
		switch {
		case isPassing(err):
			return nil, err
		case errors.Is(err, ErrWithheld), err == nil && ver.Action == document.Accepted && (len(ver.item.Parents) < 2 || !inherits):
			continue
		case err == nil && ver.Action == document.Restored && len(ver.item.Needs) > 0:
			fate, _ := s.v.node.Eraser.Fate(s.Space, s.ID, resource, ver.item.Needs[0])
			inherits = fate == replicate.Erased || is[ver.item.Needs[0]] == tainted
		}
		switch {
		case !inherits:
			is[r.ID] = unaware
		case err == nil && ver.Deleted:
			is[r.ID] = endsTainted
		default:
			is[r.ID] = tainted
		}
	}
	return is, nil
}

// crossings returns the heads that have crossed an erasure, and the versions that would be heads but for them.
func (s *scope) crossings(doc replicate.Document, open []*version) (heads, before []item.ID, _ error) {
	unseen, err := s.unseen(doc, open)
	if len(unseen) == 0 || s.public {
		return nil, before, err
	}
	history := s.v.node.Reader.History(s.Space, doc.Resource)
	is, err := s.crossingsIn(doc.Resource, history, unseen)
	if err != nil {
		return nil, nil, err
	}
	heads = slices.DeleteFunc(slices.Clone(doc.Heads), func(id item.ID) bool { return is[id] != tainted })
	if len(heads) == 0 {
		return nil, nil, nil
	}
	reached, undone := slices.Clone(heads), map[item.ID]bool{}
	for _, r := range slices.Backward(history) {
		if !slices.Contains(reached, r.ID) {
			continue
		}
		ver, err := s.version(doc.Resource, r.ID)
		switch {
		case isPassing(err):
			return nil, nil, err
		case is[r.ID] == tainted, err == nil && ver.Marks.Has(document.Unbased),
			is[r.ID] == endsTainted && undone[r.ID] && err == nil && !ver.movedAway(), // a deletion that was undone before either had met the erasure
			s.v.node.Reader.OnlyBuiltOn(s.Space, r.ID):                                // a late edit that the erased version declined or accepted
			reached = append(without(reached, []item.ID{r.ID}), r.Parents...)
			for _, parent := range r.Parents {
				undone[parent] = undone[parent] || err != nil || !ver.Marks.Has(document.Unbased)
			}
		default:
			before = append(before, r.ID)
		}
	}
	past, _ := s.pastOf(doc.Resource, slices.Concat(before, without(doc.Heads, heads)))
	return heads, slices.DeleteFunc(before, func(id item.ID) bool { return past[id] }), nil
}

// showForReview finishes show for a document of which its eraser left no version. What was written meanwhile is set aside.
// So is a mere rename, since it keeps the erased text and would otherwise be in no list.
func (s *scope) showForReview(shown view, heads []*version) (view, error) {
	for _, head := range heads {
		if of, err := s.sourcesOf(head); err != nil {
			return view{doc: shown.doc, unread: err}, err
		} else if len(of.written)+len(of.orphans) > 0 {
			shown.version, shown.leftBehind = cmp.Or(shown.version, head), append(shown.leftBehind, head.item.ID)
		}
	}
	if shown.version == nil {
		return shown, ErrNotFound
	}
	shown.setAside, shown.doc.Heads, shown.doc.SetAside = true, nil, shown.doc.SetAside+len(shown.leftBehind)
	return shown, nil
}

// leftBehind returns those of a deleted document's heads that have words which no deletion had seen.
func (s *scope) leftBehind(shown *view, heads []*version) (edits []item.ID, _ error) {
	seen, _ := s.pastOf(shown.doc.Resource, without(shown.doc.Heads, shown.edited))
	unseen := func(id item.ID) bool { return !seen[id] }
	for _, head := range heads {
		if head.Deleted || head.isCopy() || slices.Contains(shown.belated, head.item.ID) || head.item.Merged && !slices.ContainsFunc(head.item.Parents, unseen) {
			continue
		}
		if of, err := s.sourcesOf(head); err != nil {
			return nil, err
		} else if slices.ContainsFunc(of.written, unseen) {
			edits = append(edits, head.item.ID)
		}
	}
	return edits, nil
}

// crossingDeletions returns the heads by which others deleted a document that was being moved away.
func crossingDeletions(move *version, heads []*version) (deletions []item.ID) {
	for _, head := range heads {
		if head.rank() == final && head.item.Author != move.item.Author {
			deletions = append(deletions, head.item.ID)
		}
	}
	return deletions
}

func without(versions, others []item.ID) []item.ID {
	if len(others) == 0 {
		return versions
	}
	return slices.DeleteFunc(slices.Clone(versions), func(id item.ID) bool { return slices.Contains(others, id) })
}

// marks returns those of the version that an edit is about to publish.
func (e *edit) marks() document.Marks {
	switch {
	case e.meta.Deleted && e.yields:
		return 0
	case e.ownChunks:
		return document.OwnChunks
	case e.meta.Deleted:
		return document.Final
	case e.unbased:
		return document.Mergeable | document.Apart | document.Unbased
	case e.outdated:
	case e.base == nil:
		return document.Mergeable
	case len(e.others) > 0: // A write on the current version stays current.
		return document.Mergeable | e.base.Marks&document.Apart
	case e.s.v.node.Freshness(e.s.Space, e.s.ID).State.UpToDate():
		return document.Mergeable
	}
	return document.Mergeable | document.Apart
}

// key returns the epoch to seal an edit under. An edit of an outdated or undecided version may have words that were taken out
// before someone was let in. So it goes behind the same horizons as that version, as if it had been written offline.
// So does an edit of a version that newcomers are not known to have: a grant's records can arrive before the cut that it followed.
// If a removal has spoilt the epochs there, it goes under one that only readers with history have.
func (e *edit) key(heads []authority.RecordID) (*tip, error) {
	if !e.s.hasHorizon() {
		return e.s.writeKey(heads)
	}
	follows := slices.Concat(e.asking, e.duplicated)
	if e.outdated && e.meta.Marks.Has(document.Apart) || e.undecided && !e.meta.Deleted || !e.descendsFromGiven() {
		follows = append(follows, e.base)
	} else if len(follows) == 0 {
		return e.s.writeKey(heads)
	}
	e.behind = true
	var since []authority.RecordID
	if !e.unbased && !slices.ContainsFunc(follows, func(ver *version) bool { return ver == nil || ver.item.Epoch != follows[0].item.Epoch }) {
		epoch, err := e.s.item(item.Epoch, follows[0].item.Epoch)
		if err != nil {
			return nil, err
		} else if !e.s.isForHistory(epoch.ID) {
			since = epoch.Heads
		}
	}
	switch t, asEarly := e.s.earliestCleanTip(since); {
	case !asEarly && e.s.hasHistory():
		return e.s.cleanKey(nil, true)
	case t != nil:
		return t, nil
	}
	return e.s.writeKey(heads)
}

// earliestCleanTip returns the epoch behind the most horizons that nobody who has lost access can have, or nil. It is
// behind none that some heads know of. asEarly reports whether it is behind all the others.
func (s *scope) earliestCleanTip(since []authority.RecordID) (earliest *tip, asEarly bool) {
	tips := s.tips()
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		for _, t := range tips {
			if !t.history && g.Clean(s.ID, t.heads) && g.MayOpen(t.maker, s.ID, t.heads, false) && !g.BehindThose(s.ID, t.heads, since) &&
				(earliest == nil || g.BehindThose(s.ID, t.heads, earliest.heads)) {
				earliest = t
			}
		}
		asEarly = !g.Behind(s.ID, since) || earliest != nil && !g.BehindThose(s.ID, since, earliest.heads)
	})
	return earliest, asEarly
}

// PutForReview begins a document that is deleted, with a text that the deletion has left behind. w needs a Seed.
func (v *Vault) PutForReview(ctx context.Context, in Scope, w Write, content io.Reader) (Entry, error) {
	if _, err := v.write(ctx, in, w, func(e *edit) (document.Written, error) {
		e.meta.Deleted = true
		return e.draft().Write(bytes.NewReader(nil))
	}); err != nil {
		return Entry{}, err
	}
	return v.write(ctx, in, w, func(e *edit) (document.Written, error) {
		e.outdated, e.unbased = true, true
		return e.draft().Write(content)
	})
}

// Crossed returns [Entry.Crossed], also for a document that has no current version.
func (v *Vault) Crossed(in Scope, resource item.ResourceID) []item.ID {
	return v.glance(in, resource).crossed
}

// LeftBehind does so for [Entry.LeftBehind].
func (v *Vault) LeftBehind(in Scope, resource item.ResourceID) []item.ID {
	return v.glance(in, resource).leftBehind
}

// AllCrossed reports whether each of some versions has crossed an erasure, even if it is a head no more.
func (v *Vault) AllCrossed(of Doc, versions []item.ID) (bool, error) {
	doc, _ := v.node.Latest.Document(of.Scope.Space, of.Resource) // An unknown one has no unseen version.
	if doc.Heads = versions; len(doc.Unseen) == 0 {
		return false, nil
	}
	s, err := v.scope(of.Scope)
	if err != nil {
		return false, err
	}
	heads, _, err := s.crossings(doc, nil)
	return len(heads) > 0 && len(heads) == len(versions), err
}

// CrossedEnds returns the deletions and the moves of a document's text that crossed its erasure.
func (v *Vault) CrossedEnds(of Doc) (ends []item.ID, _ error) {
	doc, _ := v.node.Latest.Document(of.Scope.Space, of.Resource) // An unknown one has no unseen version.
	if len(doc.Unseen) == 0 {
		return nil, nil
	}
	s, err := v.scope(of.Scope)
	if err != nil {
		return nil, err
	}
	history := v.node.Reader.History(s.Space, of.Resource)
	is, err := s.crossingsIn(of.Resource, history, doc.Unseen)
	return slices.DeleteFunc(revisionIDs(history), func(id item.ID) bool { return is[id] != endsTainted }), err
}

// glance returns as much of a document's view as can be read.
func (v *Vault) glance(in Scope, resource item.ResourceID) (shown view) {
	if s, err := v.scope(in); err == nil {
		shown, _ = s.view(resource)
	}
	return shown
}
