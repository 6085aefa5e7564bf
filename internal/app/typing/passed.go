package typing

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/internal/app/ancestry"
	"harborline/internal/app/settle"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/content/ytext"
	"harborline/internal/sync/item"
)

// No edits pass between a document and a guest's copy, since they would show who typed what.
// A version that is passed on has a manner in their place, so that the two sides are judged as two colleagues are.

// manner is how some words were typed.
type manner struct {
	_ struct{} `cbor:",toarray"`
	// Revised is when a sentence that was there was first changed, in Unix milliseconds, or zero if the typists only wrote on.
	Revised int64
	// Mixed is set if a revision was joined with other changes to its paragraph, which a person should check.
	Mixed bool
}

func parseManner(edits []byte) (m manner, typed bool) {
	typed = len(edits) > 0 && codec.Unmarshal(edits, &m) == nil
	return m, typed
}

func (m manner) and(other manner) manner {
	return manner{Revised: min(cmp.Or(m.Revised, other.Revised), cmp.Or(other.Revised, m.Revised)), Mixed: m.Mixed || other.Mixed}
}

// Passed returns the [vault.Write.Edits] with which a version goes to the other side of a share, which has some earlier ones.
func Passed(settler settle.Settler, of vault.Doc, id item.ID, earlier []item.ID) []byte {
	if s, err := Load(settler, of.Scope, of.Resource, time.Time{}, 0); err == nil && s.version(id) != nil {
		if m, typed, _ := s.mannerOf(s.version(id), s.find(earlier)); typed {
			return codec.Marshal(m)
		}
	}
	return nil
}

// mannerOf is about all that a version adds to some others. It reports whether that was typed, with
// no revision made offline, and whether any of it came through a share.
func (s *Story) mannerOf(tip *version, others []*version) (all manner, typed, passed bool) {
	s.walk([]*version{tip}, others, func(v *version) ancestry.Next {
		var m manner
		switch {
		case s.open(v) != nil || v.entry.Deleted || v.AfterGap:
			typed = false
		case v.entry.Action == document.Mirrored:
			m, typed = parseManner(v.entry.Edits)
			passed = true
		case v.record != nil && v.record.Revises:
			m.Revised, typed = v.record.Since, !v.record.Alone
		default:
			m.Mixed, typed = s.isMixed(v), v.record != nil || v.entry.Action == document.Joined
		}
		if all = all.and(m); !typed {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return all, typed, passed
}

// isMixed reports whether a version has just brought a revision together with what was typed on the other side of a share.
func (s *Story) isMixed(v *version) bool {
	if s.open(v) != nil || v.record != nil {
		return false
	}
	m, _ := parseManner(v.entry.Edits)
	return m.Mixed
}

// acrossShare returns the text with the words of two heads, if a guest and the team typed them and no revision among them is old.
func (s *Story) acrossShare(ctx context.Context, a, b *version) (text []byte, mixed, ok bool) {
	ofA, typedA, passedA := s.mannerOf(a, []*version{b})
	ofB, typedB, passedB := s.mannerOf(b, []*version{a})
	both := ofA.and(ofB)
	switch {
	case !typedA || !typedB || s.crossedErasure(a) || s.crossedErasure(b):
		return nil, false, false
	case passedA == passedB: // They may be the same words, from two admins' devices.
		return nil, false, false
	case both.Revised != 0 && (s.age(time.UnixMilli(both.Revised)) > othersApart || !s.clash(a, b)):
		return nil, false, false
	}
	bases := s.find(s.history.Bases([]item.ID{a.ID}, []item.ID{b.ID}))
	if len(bases) != 1 {
		return nil, false, false
	}
	// The team's words go first on both sides of the share. Its editors put them there too, so their carets stay.
	first := s.version(s.history.Oldest())
	if inCopy := first != nil && s.open(first) == nil && first.entry.Action == document.Mirrored; passedA != inCopy {
		a, b = b, a
	}
	var texts [3]string
	for i, v := range []*version{bases[0], a, b} {
		text, err := s.textOf(v)
		if err != nil {
			return nil, false, false
		}
		texts[i] = string(text)
	}
	base := texts[0]
	text, ok = withAll(base, slices.Concat(ytext.Changes(base, confined.Diff(ctx, base, texts[1])), ytext.Changes(base, confined.Diff(ctx, base, texts[2]))))
	return text, both.Revised != 0, ok
}

// withAll makes some changes, unless two overlap. At one point, what goes on from the words before it comes first.
func withAll(base string, changes []ytext.Change) (text []byte, ok bool) {
	slices.SortStableFunc(changes, func(a, b ytext.Change) int {
		return cmp.Or(a.Start-b.Start, a.End-b.End, detachment(a.Text)-detachment(b.Text))
	})
	units, done := utf16.Encode([]rune(base)), 0
	for _, c := range append(changes, ytext.Change{Start: len(units)}) {
		if c.Start < done {
			return nil, false
		}
		text, done = append(text, string(utf16.Decode(units[done:c.Start]))+c.Text...), c.End
	}
	return ToEditor(text)
}

// detachment is least for what may finish a word, and most for what may begin a sentence.
func detachment(typed string) int {
	switch first, _ := utf8.DecodeRuneInString(typed); {
	case unicode.IsLower(first) || unicode.IsDigit(first):
		return 0
	case first != '\n' && !startsUpper(strings.TrimSpace(typed)):
		return 1
	}
	return 2
}

func startsUpper(text string) bool { return strings.IndexFunc(text, unicode.IsUpper) == 0 }
