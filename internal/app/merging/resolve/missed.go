package resolve

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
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
	At      time.Time `json:"at"`
	// Learned has, for a device whose clock is behind that of At, when it learned of the publication.
	Learned map[identity.DeviceID]time.Time `json:"-"`
}

// Missed is what an original has lost in the edits that crossed a [Taken] text.
type Missed struct {
	taken Taken
	cuts  merge.Cuts
	// sources are the texts that those edits began from.
	sources []string
	// unbased has the words of the edits whose parent has been erased, and kept those of the original as it is now.
	unbased []string
	kept    string
	// whole is set if nobody can tell which part is lost.
	whole bool
}

// MissedAll is for a text of which nothing may stay.
var MissedAll = Missed{whole: true}

// Any reports whether anything may have been lost.
func (m Missed) Any() bool { return m.whole || len(m.cuts)+len(m.unbased) > 0 }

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
	m, trail := Missed{taken: t, cuts: merge.Cuts{}}, s.Vault.Trail(t.Original)
	for _, doc := range trail.Docs {
		if err := s.joiner(ctx, doc.Scope, doc.Resource).addMissed(&m); err != nil {
			return Missed{}, err
		}
	}
	j := s.joiner(ctx, t.Original.Scope, t.Original.Resource)
	if trail.Fate == vault.FateDeleted {
		held, err := s.heldVersions(trail.Last())
		m.whole = m.whole || slices.ContainsFunc(held, func(r vault.Revision) bool {
			return r.Standing == standing.LeftBehind || r.Standing == standing.Declined
		})
		return m, err
	} else if trail.Fate != vault.FateListed || !m.Any() {
		return m, nil
	}
	kept, _, err := j.wording(&draft{Entry: trail.Current})
	m.kept = kept
	m.cuts.Spare(kept)
	if sent, err := j.load(t.Version); m.whole && err == nil {
		m.whole = !s.SameBytes(ctx, sent.Entry, trail.Current)
	}
	return m, err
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
		if cuts[r.Author] == nil {
			cuts[r.Author] = merge.Cuts{}
			if latest[r.Author], _, err = j.wording(edit); err != nil {
				return err
			}
		}
		if r.AfterGap && j.Node.Eraser.ErasedByAnother(j.scope.Space, j.resource) {
			m.unbased = append(m.unbased, latest[r.Author])
		}
		if !r.AfterGap { // Otherwise it is the earliest text that is left of its author's.
			delete(bases, r.ID)
		}
		for _, parent := range r.Parents {
			bases[parent] = true
			gone, err := j.cutsOfStep(step{parent, r.ID})
			if cuts[r.Author].Add(gone); err == nil && !m.whole && latest[r.Author] == "" {
				m.whole, err = j.changes(step{parent, r.ID})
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

// crosses reports whether an edit that had not been seen was made before a text was taken.
func (j *joiner) crosses(edit *draft, t Taken) bool {
	if learned, noted := t.Learned[edit.Author]; noted && learned.Before(t.At) && edit.Action != document.Mirrored {
		t.At = learned
	}
	switch {
	case edit.Action == document.Accepted: // It is carried here from a document that this one was made of. Further along the trail, that is the original.
		return len(edit.Parents) == 1 && j.resource == t.Original.Resource && !j.onlyLaterEditsFollow(t)
	case edit.Author == j.Device && edit.Action != document.Mirrored:
		return false
	case edit.Written.Before(t.At):
		return true
	}
	// A guest's save, or a file's, is older than its version. A date from before its parent's is not that of an edit.
	return edit.Time.Before(t.At) && slices.ContainsFunc(edit.Parents, func(id item.ID) bool {
		parent, err := j.load(id)
		return err != nil || parent.Time.Before(edit.Time)
	})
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

// changes reports whether a person has changed the content in a step.
func (j *joiner) changes(s step) (bool, error) {
	from, errFrom := j.load(s.from)
	to, errTo := j.load(s.to)
	if err := errors.Join(errFrom, errTo); err != nil || from.Deleted || !isEditOf(to, from) {
		return false, err
	}
	same, err := j.same(from, to)
	return !same && err == nil, err
}

// cutsFor returns the cuts that a copy has missed, and the texts that they were made in. Its first version stands in for a text that has been erased.
func (j *joiner) cutsFor(m Missed, first item.ID) (_ merge.Cuts, sources []string, _ error) {
	cuts := maps.Clone(m.cuts)
	if len(m.unbased) == 0 {
		return cuts, m.sources, nil
	}
	began, err := j.load(first)
	if err != nil {
		return nil, nil, err
	}
	before, _, err := j.wording(began)
	wasBase := len(began.Parents) == 0 && j.Vault.ErasedAlong(j.Vault.Trail(m.taken.Original), m.taken.Version)
	for _, after := range m.unbased {
		if cuts.Add(merge.NamesCutOf(before, after)); wasBase && !merge.IsAnotherText(before, after) {
			cuts.Add(merge.CutsOf(before, after, false))
		}
	}
	cuts.Spare(m.kept)
	return cuts, append(slices.Clip(m.sources), before), err
}

// Undoes reports whether a public version may have some of what it has missed.
func (s Settler) Undoes(ctx context.Context, m Missed, public vault.Entry) (bool, error) {
	j := s.joiner(ctx, public.Scope, public.Resource)
	cuts, _, errCuts := j.cutsFor(m, public.Version)
	words, _, err := j.wording(&draft{Entry: public})
	return m.whole || cuts.In(words) > 0, errors.Join(errCuts, err)
}

// CutCopy blanks in a copy what it has missed, unless that has been cut there and put back. That shows its readers no new word.
// A file that cannot be blanked, or a text in which the place is lost, waits for review, once.
func (s Settler) CutCopy(ctx context.Context, m Missed, copied vault.Doc) error {
	j, trail := s.joiner(ctx, copied.Scope, copied.Resource), s.Vault.Trail(copied)
	there := trail.Current
	if trail.Fate != vault.FateListed || !s.mayMend(there) {
		return nil
	} else if there.Locked {
		return vault.ErrNoKey
	}
	blanked := &draft{Entry: there}
	cuts, sources, errCuts := j.cutsFor(m, j.history.Oldest())
	now, _, err := j.wording(blanked)
	if err := errors.Join(errCuts, err); err != nil || !m.whole && cuts.In(now) == 0 {
		return err
	}
	reviewed := false
	for _, doc := range trail.Docs {
		made, errMade := s.joiner(ctx, doc.Scope, doc.Resource).cutsOnTheWay(s.Heads(doc.Scope, doc.Resource), nil)
		held, err := s.heldVersions(doc)
		if err := errors.Join(errMade, err); err != nil {
			return err
		}
		cuts.SpareReturned(now, made)
		reviewed = reviewed || len(held) > 0
	}
	switch gone, err := j.blankInPlace(blanked, cuts, sources...); {
	case err != nil:
		return err
	case (m.whole || !gone) && !reviewed:
		return j.hold(there)
	}
	_, err = j.update(there, blanked)
	return err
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
