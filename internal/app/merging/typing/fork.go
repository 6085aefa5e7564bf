package typing

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// verdict says what may be done with a document's concurrent versions.
type verdict uint8

const (
	// join lets an editor combine their edits.
	join verdict = iota
	// joinAndTell is join, with a word to the people typing.
	joinAndTell
	// toSettle leaves them to the merge of texts, which makes a conflict of two changes to one sentence.
	toSettle
)

// Settle joins the heads by their texts if an editor may not join them, and then reads the
// document again. It leaves alone what an editor cannot open.
func (s *Story) Settle(ctx context.Context) (*Story, error) {
	if _, err := s.textOf(s.version(s.Current.Version)); err != nil || s.movedAway() || s.judge(s.heads()) != toSettle || s.othersToSettle() ||
		s.settler.AwaitsHolderOfBase(s.Current.Scope, s.Current.Resource, s.Current.Heads) {
		return s, nil
	}
	in, resource := s.Current.Scope, s.Current.Resource
	var err error
	if slices.ContainsFunc(s.heads(), s.isBeingTyped) || s.crossesShare() {
		// A conflict would clash with their next save, and that one with the next. It waits for a pause.
		if s.meetAcrossShare(ctx) || anyPair(s.heads(), s.strays) {
			return s, nil
		}
		texts := s.settler
		texts.Combine = nil // The open editors do that.
		err = texts.Merge(ctx, in, resource)
	} else {
		err = s.settler.Join(ctx, in, resource, s.Current.Heads[:min(len(s.Current.Heads), resolve.MaxHeads)])
	}
	if err != nil {
		return s, err
	}
	return Load(s.settler, in, resource, s.now, s.slack)
}

func (s *Story) movedAway() bool { return s.Current.Action == document.MovedAway }

func (s *Story) crossedErasure(head *version) bool {
	return slices.Contains(s.Current.Crossed, head.ID)
}

// isBeingTyped reports whether an editor has just saved a head.
func (s *Story) isBeingTyped(head *version) bool {
	return s.open(head) == nil && head.record != nil && s.now.Sub(head.entry.Written) < typingPause
}

// crossesShare reports whether a head was passed on to or from a guest, and the heads are still changing.
// The admin's device joins the two sides at a pause, with one conflict copy at most.
func (s *Story) crossesShare() bool {
	var passed, fresh bool
	for _, head := range s.heads() {
		if s.open(head) == nil {
			passed = passed || head.entry.Action == document.Mirrored
			fresh = fresh || s.age(head.entry.Written) < typingPause
		}
	}
	return passed && fresh
}

// othersToSettle reports whether an editor on another device is typing on an origin that will give way. Only its
// peer merges then: editors derive edits for each merge, so two that crossed would bring its words in twice.
func (s *Story) othersToSettle() bool {
	heads := s.heads()
	return slices.ContainsFunc(heads, func(head *version) bool {
		origin, err := s.originOf(head)
		if err != nil || head.record == nil || head.entry.Author == s.settler.Device || s.age(head.entry.Written) >= typingPause {
			return false
		}
		return slices.ContainsFunc(heads, func(other *version) bool {
			theirs, err := s.originOf(other)
			return err == nil && codec.CompareIDs(theirs, origin) < 0
		})
	})
}

// company returns the versions that an editor goes on from: all the heads, or while
// those wait to be settled, its own and whichever it may join with that. Nothing is built
// on a move, or on a deletion that has left work behind, so after one it stays with what it has.
func (s *Story) company(base []*version) ([]*version, verdict) {
	if (s.movedAway() || len(s.Current.LeftBehind) > 0) && len(base) > 0 {
		return base, join
	}
	heads := s.heads()
	if all := s.judge(heads); all != toSettle {
		return s.namerFirst(heads), all
	}
	own := slices.IndexFunc(heads, func(head *version) bool { return s.includes([]*version{head}, base) })
	if own < 0 && s.includes(heads, base) {
		return base, join
	}
	own = max(own, 0)
	group, verdict := []*version{heads[own]}, join
	for i, head := range heads[:min(len(heads), resolve.MaxHeads)] {
		if wider := append(slices.Clone(group), head); i != own {
			if with := s.judge(wider); with != toSettle {
				group, verdict = wider, with
			}
		}
	}
	return s.namerFirst(group), verdict
}

// Conflict is a wording that did not merge.
type Conflict struct {
	// Kept is the version that settled it.
	Kept item.ID
	resolve.Copy
}

// Conflicts returns the conflicts that an editor has not met, and that nobody has decided.
func (s *Story) Conflicts(ctx context.Context, req schema.TypedRequest) (found []Conflict) {
	base, _, _ := s.held(req.Base, req.Origin) // with no valid base, it has met none
	versions, joins := 0, 0
	s.walk(s.heads(), base, func(v *version) ancestry.Next {
		if len(v.Parents) > 1 {
			joins++
		}
		if versions++; versions > maxVersionsSearched || joins > maxJoinsSearched {
			return ancestry.Stop
		}
		if len(v.Parents) > 1 && s.open(v) == nil && v.entry.Action == document.Conflicted {
			for _, made := range s.settler.Copies(ctx, *v.entry) {
				found = append(found, Conflict{v.ID, made})
			}
		}
		return ancestry.Follow
	})
	return found
}

func (s *Story) heads() []*version {
	heads := s.find(s.Current.Heads)
	if current := s.version(s.Current.Version); !slices.Contains(heads, current) {
		return []*version{current}
	}
	return heads
}

// judge decides about some heads. Combining edits never fails, so it could make
// a sentence that nobody wrote. That is safe only if people see it happen:
//
//  1. People who type together are joined, wherever they type.
//  2. So are people who were apart and only wrote on. They are told if it was at one place.
//  3. A revision made apart, or a plain version, is settled, which checks each sentence.
//  4. But not if that would make a conflict of 1 or 2, while the revision itself clashes with nothing.
//  5. Someone who restores a version while others type is together with them. Settling would let the next keystroke undo it.
//  6. Whatever was typed apart is settled if combining it could put words in another paragraph, or bring cut ones back.
//  7. To editors a move is a deletion and an insertion. A typist's own tab carries their latest keys along. But a move
//     is settled if it crosses typing that was done apart, which would be left behind, or another move, which could double a passage.
func (s *Story) judge(heads []*version) verdict {
	if len(heads) == 1 {
		return join
	} else if len(heads) > resolve.MaxHeads || slices.ContainsFunc(heads, s.crossedErasure) || !s.shareOrigin(heads) {
		return toSettle
	}
	heads = slices.DeleteFunc(slices.Clone(heads), func(v *version) bool { return v.entry.Deleted })
	var unseen, overlap, movesCross bool
	for _, head := range heads {
		for _, other := range heads {
			revision, notable, err := s.lastNotable(head, other)
			if err != nil || revision != nil && s.clash(revision, other) || !s.canFollow(other, head) { // 3
				return toSettle
			}
			unseen = unseen || revision != nil
			overlap = overlap || notable != nil && s.clash(notable, other)
			movesCross = movesCross || cmp.Or(revision, notable) != nil && s.moves(head, other) && (s.mayBeApart(head, other) || s.moves(other, head))
		}
	}
	switch {
	case unseen && !anyPair(heads, s.clash): // 3, 4
		return toSettle
	case anyPair(heads, s.strays), anyPair(heads, s.revives), movesCross: // 6, 7
		return toSettle
	case overlap: // 2
		return joinAndTell
	}
	return join // 1
}

func (s *Story) shareOrigin(heads []*version) bool {
	for _, head := range heads {
		if origin, err := s.originOf(head); err != nil || origin != heads[0].origin {
			return false
		}
	}
	return true
}

// lastNotable looks through the versions that one side has and the other lacks. It returns the last that
// revised the text unseen, and the last after it that either revised it or was unseen.
func (s *Story) lastNotable(side, other *version) (revision, notable *version, err error) {
	s.walk([]*version{side}, []*version{other}, func(v *version) ancestry.Next {
		if err = s.open(v); err != nil {
			return ancestry.Stop
		}
		switch r := v.record; {
		case v.entry.Deleted || v.entry.Action == document.Joined:
		case v.entry.Action == document.Restored && s.age(v.entry.Written) <= othersApart: // 5
			notable = cmp.Or(notable, v)
		case s.isFreshEdit(v) && !s.hasRival(v, other, side):
			notable = cmp.Or(notable, v)
		case r == nil && !s.keepsText(v), r != nil && (r.Revises || v.AfterGap) && s.madeApart(v): // What is gone may have revised.
			revision = v
			return ancestry.Stop
		case r != nil && notable == nil && (r.Revises || s.madeApart(v)):
			notable = v
		}
		return ancestry.Follow
	})
	return revision, notable, err
}

// madeApart reports whether a typed version, which some head lacks, was made out of sight of that head's author.
// A link that has died in silence shows only in the version's age.
func (s *Story) madeApart(v *version) bool { return v.record.Alone || s.isOld(v, v.record.Since) }

func (s *Story) isOld(v *version, since int64) bool {
	age := s.age(time.UnixMilli(since))
	return age > othersApart || age > ownApart && v.entry.Author == s.settler.Device
}

func (s *Story) age(edit time.Time) time.Duration { return s.now.Sub(edit) - s.slack }

// keepsText reports whether a version has its only parent's text, as a rename does.
func (s *Story) keepsText(v *version) bool {
	parents := s.find(v.Parents)
	if len(parents) != 1 {
		return false
	}
	before, errBefore := s.textOf(parents[0])
	after, errAfter := s.textOf(v)
	return errBefore == nil && errAfter == nil && bytes.Equal(before, after)
}

// namerFirst puts first the head whose path and mode a join should have: one that changed them, if any did.
func (s *Story) namerFirst(heads []*version) []*version {
	first := heads[0]
	for _, head := range heads[1:] {
		if head.entry.Deleted || sameName(head, first) {
			continue
		}
		if shared := s.latestShared(first, head); shared != nil && s.open(shared) == nil && sameName(shared, first) {
			first = head
		}
	}
	return append([]*version{first}, slices.DeleteFunc(heads, func(v *version) bool { return v == first })...)
}

func sameName(a, b *version) bool {
	return a.entry.Path == b.entry.Path && a.entry.Mode == b.entry.Mode
}
