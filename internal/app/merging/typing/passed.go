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

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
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
	// Adds is set if anything was typed, and not only joined.
	Adds bool
}

func parseManner(edits []byte) (m manner, typed bool) {
	typed = len(edits) > 0 && codec.Unmarshal(edits, &m) == nil
	return m, typed
}

func (m manner) and(other manner) manner {
	return manner{Revised: min(cmp.Or(m.Revised, other.Revised), cmp.Or(other.Revised, m.Revised)), Mixed: m.Mixed || other.Mixed, Adds: m.Adds || other.Adds}
}

// Passed returns the [vault.Write.Edits] with which a version goes to the other side of a share, which has some earlier ones.
func Passed(settler resolve.Settler, of vault.Doc, id item.ID, earlier []item.ID) []byte {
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
		m, isEdit := s.editOf(v)
		switch {
		case s.open(v) != nil || v.entry.Deleted || v.AfterGap:
			typed = false
		case v.entry.Action == document.Mirrored:
			m, typed = parseManner(v.entry.Edits)
			passed = true
		case isEdit:
			typed = true
		case v.record != nil && v.record.Revises:
			m.Revised, m.Adds, typed = v.record.Since, true, !v.record.Alone
		default:
			m.Mixed, m.Adds, typed = s.isMixed(v), v.entry.Action != document.Joined, v.record != nil || v.entry.Action == document.Joined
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

// acrossShare returns the text with the words of two heads, if they were typed on two sides of a share and no revision among them is old.
func (s *Story) acrossShare(ctx context.Context, a, b *version) (text []byte, mixed, ok bool) {
	c, ok := s.crossingOf(ctx, a, b)
	if !ok {
		return nil, false, false
	}
	text, ok = withAll(c.base, slices.Concat(c.first, c.second))
	return text, c.revised, ok
}

// crossing is what was typed on two sides of a share, each without the other.
type crossing struct {
	base          string
	first, second []ytext.Change
	revised       bool
}

func (s *Story) crossingOf(ctx context.Context, a, b *version) (_ crossing, ok bool) {
	ofA, typedA, passedA := s.mannerOf(a, []*version{b})
	ofB, typedB, passedB := s.mannerOf(b, []*version{a})
	if !typedA || !typedB || !passedA && !passedB || s.crossedErasure(a) || s.crossedErasure(b) {
		return crossing{}, false
	}
	both, inCopy := ofA.and(ofB), s.Current.Resource == vault.GuestCopyOf(s.Current.Scope)
	switch {
	case passedA && passedB && (inCopy || s.takenTwice(a, b)): // They may be the same words, from two admins' devices.
		return crossing{}, false
	case both.Revised != 0 && (s.age(time.UnixMilli(both.Revised)) > othersApart || !s.clash(a, b)):
		return crossing{}, false
	}
	base := s.baseOf(a, b)
	if base == nil {
		return crossing{}, false
	}
	// The team's words go first on both sides of the share. Its editors put them there too, so their carets stay.
	// To the later of two guests, the other's words are the team's.
	swap := passedA != inCopy
	if passedA && passedB {
		swap = cmp.Or(a.entry.Written.Compare(b.entry.Written), codec.CompareIDs(a.ID, b.ID)) > 0
	}
	if swap {
		a, b = b, a
	}
	var texts [3]string
	for i, v := range []*version{base, a, b} {
		text, err := s.textOf(v)
		if err != nil {
			return crossing{}, false
		}
		texts[i] = string(text)
	}
	return crossing{texts[0], typedChanges(ctx, texts[0], texts[1], true), typedChanges(ctx, texts[0], texts[2], false), both.Revised != 0}, true
}

// baseOf returns the version with all that two heads share, or nil. Where both sides of a share have joined the same words, it is one of those joins.
func (s *Story) baseOf(a, b *version) (base *version) {
	bases := s.basesOf(a, b)
	if len(bases) == 1 {
		return bases[0]
	}
	s.walk([]*version{a, b}, bases, func(v *version) ancestry.Next {
		if len(bases) > 1 && s.includes([]*version{v}, bases) && s.includes(bases, s.find(v.Parents)) {
			if m, typed, _ := s.mannerOf(v, bases); typed && !m.Adds {
				base = v
				return ancestry.Stop
			}
		}
		return ancestry.Follow
	})
	return base
}

// typedChanges returns what turns one text into another. One run of letters stays one change, whatever words it shares with its
// surroundings. If it repeats the words before it, it could be on either side of them, and is put in front if it goes first.
func typedChanges(ctx context.Context, before, after string, first bool) []ytext.Change {
	old, now := []rune(before), []rune(after)
	at, run := 0, len(now)-len(old)
	for run > 0 && at < len(old) && old[at] == now[at] {
		at++
	}
	if run <= 0 || !slices.Equal(old[at:], now[at+run:]) {
		return ytext.Changes(before, confined.Diff(ctx, before, after))
	}
	for i := at - 1; first && i >= 0 && now[i] == now[i+run]; i-- {
		if i == 0 || unicode.IsSpace(now[i-1]) && !unicode.IsSpace(now[i]) {
			at = i
		}
	}
	start := len(utf16.Encode(old[:at]))
	return []ytext.Change{{Start: start, End: start, Text: string(now[at : at+run])}}
}

// takenTwice reports whether two heads each have their own twin of one save by a guest. Twins keep its date.
func (s *Story) takenTwice(a, b *version) bool {
	dates := func(side, other *version) (taken []time.Time) {
		s.walk([]*version{side}, []*version{other}, func(v *version) ancestry.Next {
			if s.open(v) == nil && v.entry.Action == document.Mirrored {
				taken = append(taken, v.entry.Time)
			}
			return ancestry.Follow
		})
		return taken
	}
	ofB := dates(b, a)
	return slices.ContainsFunc(dates(a, b), func(date time.Time) bool { return slices.ContainsFunc(ofB, date.Equal) })
}

// meetAcrossShare reports whether two heads may have been typed at one point, on two sides of a share.
// A merge of their texts would take like letters for one change.
func (s *Story) meetAcrossShare(ctx context.Context) bool {
	heads := s.heads()
	for i, head := range heads[:min(len(heads), resolve.MaxHeads)] {
		for _, other := range heads[:i] {
			c, _ := s.crossingOf(ctx, head, other) // Without one there are no changes.
			for _, change := range c.first {
				if slices.ContainsFunc(c.second, func(with ytext.Change) bool {
					return change.Start <= with.Start && with.Start <= change.Start+len(change.Text)
				}) {
					return true
				}
			}
		}
	}
	return false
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
