package resolve

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A copy or a publication does not follow its original. But it must not undo a cut that was made before it, and that its device had yet to get.

// Taken is a text as it was copied or published.
type Taken struct {
	Original vault.Doc `json:"original"`
	// Version is the one that went, and Seen are the heads that its document had.
	Version item.ID   `json:"version"`
	Seen    []item.ID `json:"seen"`
	// At is by the clock of the original's hosts, and By is the device that took it.
	At time.Time         `json:"at"`
	By identity.DeviceID `json:"-"`
	// Unsure is set if only that device's clock speaks for At.
	Unsure bool `json:"unsure,omitempty"`
	// Learned has, for a device whose clock is behind that of At, when it learned of the publication.
	Learned map[identity.DeviceID]time.Time `json:"-"`
	// ByOutsider is set if whoever took it may no longer read the original. What becomes of the copy must then not depend on its words,
	// or they could test guesses with it.
	ByOutsider bool `json:"-"`
}

// Missed is what an original has lost in the edits that crossed a [Taken] text. It can be given to another identity's [Settler].
type Missed struct {
	taken Taken
	cuts  merge.Cuts
	// sources are the texts that those edits began from.
	sources []string
	// unbased has the words of the edits whose parent has been erased, and kept those of the original as it is now.
	unbased []string
	kept    string
	// names are those that the original has lost.
	names []string
	// returned has the texts on the way to a copy of a copy, each with what had been taken out of it before.
	returned []returned
	// whole is set if nobody can tell which part is lost, erased if the text that went has been, and unblanked if a copy may only be held.
	whole, erased, unblanked bool
}

type returned struct {
	text     string
	takenOut merge.Cuts
}

// MissedAll is for a text of which nothing may stay.
var MissedAll = Missed{whole: true}

// missedBetween returns what one text has lost in becoming another, unless that is another story.
func missedBetween(before, after string) Missed {
	if merge.IsAnotherText(before, after) {
		return Missed{}
	}
	return Missed{cuts: merge.CutsOf(before, after, false), sources: []string{before}}
}

// Any reports whether anything may have been lost.
func (m Missed) Any() bool { return m.whole || len(m.cuts)+len(m.unbased)+len(m.names) > 0 }

// Unblanked returns the same for a document that is only thought to be the copy, and so is never rewritten.
func (m Missed) Unblanked() Missed {
	m.unblanked, m.names = true, nil
	return m
}

// Unseen returns the versions of a document on the original's trail that had not been seen when a text was taken, the latest first.
func (s Settler) Unseen(t Taken, doc vault.Doc) (unseen []replicate.Revision) {
	now, _ := s.Node.Reader.Document(doc.Scope.Space, doc.Resource)
	if slices.Equal(now.Heads, t.Seen) {
		return nil
	}
	seen := slices.Clone(t.Seen)
	for _, head := range t.Seen {
		_, nearest := s.Node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, head)
		seen = append(seen, nearest)
	}
	ancestry.Of(&s.Node.Reader, doc.Scope.Space, doc.Resource).Walk(now.Heads, seen, func(r replicate.Revision) ancestry.Next {
		unseen = append(unseen, r)
		return ancestry.Follow
	})
	return unseen
}

// Missed finds what a text has missed. What the original has again, or has kept in spite of an edit, does not count.
func (s Settler) Missed(ctx context.Context, t Taken) (Missed, error) {
	trail := s.Vault.Trail(t.Original)
	m := Missed{taken: t, cuts: merge.Cuts{}, erased: s.Vault.ErasedAlong(trail, t.Version)}
	for _, doc := range trail.Docs {
		if err := s.joiner(ctx, doc.Scope, doc.Resource).addMissed(&m); err != nil {
			return Missed{}, err
		}
	}
	var err error
	switch j := s.joiner(ctx, t.Original.Scope, t.Original.Resource); {
	case trail.Fate == vault.FateDeleted:
		err = s.joiner(ctx, trail.Last().Scope, trail.Last().Resource).addDeletion(&m, trail.Current)
	case trail.Fate == vault.FateListed && m.Any():
		err = j.spareCurrent(&m, trail.Current)
	}
	if t.ByOutsider {
		return Missed{taken: t, whole: m.Any()}, err
	}
	return m, err
}

// addDeletion takes all of a text for lost if the deletion of its original crossed it, or has left that for review.
// One by the device that took the text is no news to it: that is how a dragged file's original ends.
func (j *joiner) addDeletion(m *Missed, end vault.Entry) error {
	if end.Action == document.Saved && end.Author == m.taken.By {
		return nil
	}
	doc := vault.Doc{Scope: j.scope, Resource: j.resource}
	held, err := j.heldVersions(doc)
	m.whole = m.whole || end.Action == document.Saved && j.crosses(&draft{Entry: end}, m.taken) && !j.history.Includes(m.taken.Seen, []item.ID{end.Version}) ||
		slices.ContainsFunc(held, func(r vault.Revision) bool {
			return r.Standing == standing.LeftBehind || r.Standing == standing.Declined
		})
	return err
}

// spareCurrent drops what the original has as it is now.
func (j *joiner) spareCurrent(m *Missed, current vault.Entry) (err error) {
	m.kept, _, err = j.wording(&draft{Entry: current})
	m.cuts.Spare(m.kept)
	m.names = slices.DeleteFunc(m.names, func(old string) bool { return keepsName(current.Path, old) })
	if sent, err := j.load(m.taken.Version); m.whole && err == nil {
		m.whole = !j.SameBytes(j.ctx, sent.Entry, current)
	}
	return err
}

// keepsName reports whether a path only adds to an earlier name.
func keepsName(now, old string) bool {
	return vault.IsConflictName(now) || strings.Contains(path.Base(now), strings.TrimSuffix(old, path.Ext(old)))
}

// Inherited returns what a text that was taken from a copy has missed in turn. What had been put back in the copy by then,
// or let through by a review, does not count.
func (s Settler) Inherited(ctx context.Context, m Missed, copied vault.Doc, next Taken) (Missed, error) {
	takenOut := merge.Cuts{}
	for _, doc := range s.Vault.Trail(copied).Docs {
		j, past := s.joiner(ctx, doc.Scope, doc.Resource), s.Heads(doc.Scope, doc.Resource)
		if doc == next.Original {
			past = next.Seen
		}
		made, errMade := j.cutsOnTheWay(past, nil)
		held, err := s.heldVersions(doc)
		if err := errors.Join(errMade, err); err != nil || slices.ContainsFunc(held, func(r vault.Revision) bool { return j.history.Includes(past, []item.ID{r.Version}) }) {
			return Missed{}, err
		}
		if takenOut.Add(made); doc != next.Original {
			continue
		}
		if sent, err := j.load(next.Version); err == nil {
			text, _, err := j.wording(sent)
			m.returned = append(slices.Clip(m.returned), returned{text, takenOut})
			return m, err
		} else if !isLost(err) {
			return Missed{}, err
		}
		break
	}
	return m, nil
}

// addMissed adds what this document's edits have taken out, unless their author had put it back by the time that the text was taken.
func (j *joiner) addMissed(m *Missed) error {
	standings := j.Vault.Standings(j.scope, j.resource)
	cuts, latest := map[identity.DeviceID]merge.Cuts{}, map[identity.DeviceID]string{}
	bases := map[item.ID]bool{}
	for _, r := range j.Unseen(m.taken, vault.Doc{Scope: j.scope, Resource: j.resource}) {
		edit, err := j.load(r.ID)
		switch {
		case isLost(err):
			continue
		case err != nil:
			return err
		case edit.Deleted || !j.crosses(edit, m.taken) || !standings.Of(r.ID).Admitted():
			continue
		case j.Node.Reader.Unapproved(j.scope.Space, r.ID):
			return ErrUnsure
		}
		m.unblanked = m.unblanked || edit.Lead&document.UnsureLead != 0 || m.taken.Unsure // It may be a later edit, so a person decides.
		if cuts[r.Author] == nil {
			cuts[r.Author] = merge.Cuts{}
			if latest[r.Author], _, err = j.wording(edit); err != nil {
				return err
			}
		}
		if r.AfterGap && j.Node.Eraser.ErasedByOtherThan(m.taken.By, j.scope.Space, j.resource) {
			m.unbased = append(m.unbased, latest[r.Author])
		}
		if !r.AfterGap { // Otherwise it is the earliest text that is left of its author's.
			delete(bases, r.ID)
		}
		for _, parent := range r.Parents {
			bases[parent] = true
			if before, err := j.load(parent); err == nil && len(r.Parents) == 1 && !keepsName(edit.Path, path.Base(before.Path)) {
				m.names = append(m.names, path.Base(before.Path))
			}
			gone, err := j.cutsOfStep(step{parent, r.ID})
			if cuts[r.Author].Add(gone); err == nil && !m.whole {
				m.whole, err = j.changesUnread(step{parent, r.ID}, latest[r.Author] == "")
			}
			if isLost(err) {
				bases[r.ID] = true
			} else if err != nil {
				return err
			}
		}
	}
	for author, gone := range cuts {
		gone.Spare(latest[author])
		m.cuts.Add(gone)
	}
	for _, id := range slices.SortedFunc(maps.Keys(bases), func(a, b item.ID) int { return bytes.Compare(a[:], b[:]) }) {
		base, err := j.load(id)
		if isLost(err) {
			continue
		} else if err != nil {
			return err
		}
		words, _, err := j.wording(base)
		if m.sources = append(m.sources, words); err != nil {
			return err
		}
	}
	return nil
}

// crosses reports whether an edit that had not been seen was made before a text was taken. Both are dated by the hosts' clock.
func (j *joiner) crosses(edit *draft, t Taken) bool {
	passedOn := edit.Action == document.Mirrored
	if learned, noted := t.Learned[edit.Author]; noted && learned.Add(edit.Lead).Before(t.At) && !passedOn {
		t.At = learned.Add(edit.Lead)
	}
	switch {
	case edit.Action == document.Accepted && j.hasDateOfAnEdit(edit):
		return edit.Time.Add(edit.Lead).Before(t.At)
	case edit.Action == document.Accepted: // It is carried here from a document that this one was made of. Further along the trail, that is the original.
		return len(edit.Parents) == 1 && j.resource == t.Original.Resource && !j.onlyLaterEditsFollow(t)
	case edit.Author == t.By && !passedOn:
		return false
	case edit.Written.Add(edit.Lead).Before(t.At) && !passedOn:
		return true
	}
	// A guest's save, or a file's, is older than its version. A date from before its parent's is not that of an edit.
	saved := edit.Time.Add(edit.Lead)
	return saved.Before(t.At) && slices.ContainsFunc(edit.Parents, func(id item.ID) bool {
		parent, err := j.load(id)
		return err != nil || parent.Time.Add(parent.Lead).Before(saved)
	})
}

// hasDateOfAnEdit reports whether a version that repeats an edit is dated as that was, and neither afresh nor like its parent.
func (j *joiner) hasDateOfAnEdit(d *draft) bool {
	if len(d.Parents) != 1 || d.Time.Equal(d.Written) {
		return false
	}
	parent, err := j.load(d.Parents[0])
	return err == nil && !parent.Time.Equal(d.Time)
}

// onlyLaterEditsFollow reports whether edits have crossed the move that began this document, and all are known to be later than a taken text.
// The version that carries one here does not have its date.
func (j *joiner) onlyLaterEditsFollow(t Taken) (later bool) {
	first, err := j.load(j.history.Oldest())
	if err != nil {
		return false
	}
	origin, errOrigin := j.Vault.Origin(first.Entry)
	found, _ := j.Node.Reader.Document(j.scope.Space, origin)
	old := j.joiner(j.ctx, vault.Scope{Space: j.scope.Space, ID: found.Scope}, origin)
	log, err := j.Vault.Log(old.scope, origin)
	end := slices.IndexFunc(log, func(r vault.Revision) bool { return r.Action == document.MovedAway })
	if errOrigin != nil || err != nil || end < 0 {
		return false
	}
	for _, r := range log {
		if r.Deleted || old.history.Includes([]item.ID{log[end].Version}, []item.ID{r.Version}) {
			continue
		} else if edit, err := old.load(r.Version); err != nil || r.Action == document.Accepted || old.crosses(edit, t) {
			return false
		}
		later = true
	}
	return later
}

// changesUnread reports whether a person has changed the content in a step, and its words cannot show how. With wordless they cannot.
func (j *joiner) changesUnread(s step, wordless bool) (bool, error) {
	from, errFrom := j.load(s.from)
	to, errTo := j.load(s.to)
	if err := errors.Join(errFrom, errTo); err != nil || from.Deleted || !isEditOf(to, from) {
		return false, err
	} else if partly, err := j.anyReadInPart(from, to); err != nil || !wordless && !partly {
		return false, err
	}
	same, err := j.same(from, to)
	return !same && err == nil, err
}

// missedBy returns what one copy has missed, given its first version. That stands in for a text that has been erased.
// If an edit was made on some other version that has gone, a name that it lacks is only a reason to hold the copy.
func (j *joiner) missedBy(m Missed, first item.ID) (_ Missed, err error) {
	all := m.cuts
	m.cuts = merge.Cuts{}
	m.cuts.Add(all)
	if len(m.unbased) > 0 {
		began, err := j.load(first)
		if err != nil {
			return m, err
		}
		before, _, err := j.wording(began)
		if err != nil {
			return m, err
		}
		m.sources = append(slices.Clip(m.sources), before)
		wasBase := len(began.Parents) == 0 && m.erased && !j.beganEdited(j.ctx, vault.Doc{Scope: j.scope, Resource: j.resource})
		for _, after := range m.unbased {
			lacks := merge.CutsOf(before, after, false)
			if lacks.Spare(m.kept); !merge.IsAnotherText(before, after) && (wasBase || lacks.ExposureIn(before) != merge.NoName) {
				m.cuts.Add(lacks)
				m.unblanked = m.unblanked || !wasBase
			}
		}
	}
	for _, r := range m.returned {
		m.cuts.SpareReturned(r.text, r.takenOut)
	}
	return m, nil
}

// Undoes reports whether a public version may have some of what it has missed.
func (s Settler) Undoes(ctx context.Context, m Missed, public vault.Entry) (bool, error) {
	j := s.joiner(ctx, public.Scope, public.Resource)
	m, errCuts := j.missedBy(m, public.Version)
	words, _, err := j.wording(&draft{Entry: public})
	return m.whole || m.cuts.In(words) > 0 || slices.Contains(m.names, path.Base(public.Path)), errors.Join(errCuts, err)
}

// CutCopy blanks in a copy what it has missed, unless that has been cut there and put back. That shows its readers no new word.
// A file that cannot be blanked, or a text in which the place is lost, waits for review, once.
func (s Settler) CutCopy(ctx context.Context, m Missed, copied vault.Doc) error {
	j, trail := s.joiner(ctx, copied.Scope, copied.Resource), s.Vault.Trail(copied)
	if trail.Fate != vault.FateListed || !s.mayMend(trail.Current) {
		return nil
	} else if trail.Current.Locked {
		return vault.ErrNoKey
	}
	there, err := j.blankLostName(m, trail.Current)
	if err != nil {
		return err
	}
	blanked := &draft{Entry: there}
	m, errCuts := j.missedBy(m, j.history.Oldest())
	now, _, err := j.wording(blanked)
	if err := errors.Join(errCuts, err); err != nil || !m.whole && m.cuts.In(now) == 0 {
		return err
	}
	reviewed := false
	for _, doc := range trail.Docs {
		made, errMade := s.joiner(ctx, doc.Scope, doc.Resource).cutsOnTheWay(s.Heads(doc.Scope, doc.Resource), nil)
		held, err := s.heldVersions(doc)
		if err := errors.Join(errMade, err); err != nil {
			return err
		}
		m.cuts.SpareReturned(now, made)
		reviewed = reviewed || len(held) > 0
	}
	if m.unblanked {
		m.sources = nil
	}
	done, err := j.blankInPlace(blanked, m.cuts, m.sources...)
	if err != nil {
		return err
	}
	holds := (m.whole || !done) && !reviewed
	if same, err := j.same(blanked, &draft{Entry: there}); err != nil || same && !holds {
		return err
	} else if err := j.hideFromReaders(m.taken.Original.Scope, there); err != nil {
		return err
	} else if holds {
		return j.hold(there)
	}
	_, err = j.update(there, blanked)
	return err
}

// blankLostName blanks the name of a copy with more readers, if its original has lost that. It does so once.
func (j *joiner) blankLostName(m Missed, there vault.Entry) (vault.Entry, error) {
	r := &renaming{joiner: j, there: there, from: there.Path}
	if !slices.Contains(m.names, path.Base(there.Path)) || !j.Widens(m.taken.Original.Scope, there.Scope) {
		return there, nil
	}
	log, err := j.Vault.Log(there.Scope, there.Resource)
	if err != nil || slices.ContainsFunc(log, func(v vault.Revision) bool { return strings.HasPrefix(path.Base(v.Path), merge.Blank) }) {
		return there, err
	}
	name := r.beside(r.blankName())
	if _, err := j.Vault.Lookup(there.Scope, name); err == nil {
		name = vault.ConflictName(name, there.Resource.String()[:8])
	}
	return r.give(name)
}

// heldVersions returns those that [joiner.hold] or [vault.Vault.HoldForReview] has left for review, whatever has become of them.
func (s Settler) heldVersions(doc vault.Doc) (held []vault.Revision, _ error) {
	log, err := s.Vault.Log(doc.Scope, doc.Resource)
	for _, end := range log {
		if !end.Deleted || end.Action != document.Saved {
			continue
		}
		for _, r := range log {
			if !r.Deleted && slices.Equal(r.Parents, end.Parents) && (r.Author == end.Author || len(r.Parents) == 0) {
				held = append(held, r)
			}
		}
	}
	return held, err
}
