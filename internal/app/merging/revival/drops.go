package revival

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/aymanbagabas/go-udiff/lcs"

	"harborline/internal/sync/item"
)

// An editor that was left open saves a file that lacks all that has come since it read its text. So does someone who cuts just that.
// The bytes cannot tell the two apart, so the user is asked. They decide only whether the file waits for the answer:
//
//   - It waits if it has no more of the changes since some former file than it lacks, since it is then as near to that file as to the current one.
//   - It does not if it has most of them, and lacks any word or mark of the rest, or if it and the change have both left no sentence of that file as it was.
//   - Nor does it if all that it does is strike a name, since a redaction must not wait.

// Former is a version that a file has been.
type Former struct {
	// Version is zero if it is gone with all its ancestors. With Gone, it is the nearest that is left.
	Version item.ID
	Gone    bool
	// SavedOver is set if the user replaced it, and not the folder.
	SavedOver bool
}

// AskDropped applies rule 5 to a file that may have been made from any of those before the edit's Cut. The latest comes first.
func (s Scope) AskDropped(ctx context.Context, file *File, e Edit, former []Former) (q *Question, waits bool) {
	if len(former) == 0 {
		return nil, false
	}
	mine := file.text(ctx)
	over, err := s.textOf(ctx, e.Resource, e.Over)
	newer, stale := over, &Question{Reason: MayBeStale, Resource: e.Resource}
	if !over.known && file.Size == 0 && e.Unseen {
		return stale, true
	} else if err != nil || !over.known || !mine.known && !mine.blank { // [Scope.Ask] deals with all else that cannot be compared.
		return nil, false
	}
	if e.Cut != e.Over {
		if newer, err = s.textOf(ctx, e.Resource, e.Cut); err != nil {
			return stale, true
		}
	}
	var versions []item.ID
	for _, f := range former {
		versions = append(versions, f.Version)
	}
	save, unseen := mine.savedOver(over), e.Unseen
	for older, err := range readAll(ctx, versions, maxReadBytes, func(version item.ID) ([]byte, error) {
		if version == (item.ID{}) {
			return nil, nil
		}
		return s.contentOf(e.Resource, version)
	}) {
		if err != nil {
			return stale, true
		}
		if former[0].SavedOver {
			unseen = false
		} else {
			// Until the save is seen to have some of a change, it may be from before it.
			unproven := unseen && save.kept == 0
			passage := save.weigh(older.text, newer)
			switch {
			case len(save.lost) > 0 && len(save.lost) >= save.kept, passage != nil && unproven && (former[0].Gone || !older.known && !older.blank):
				return dropping(e, save.lost), !mine.onlyStrikesAName(over) && (!newer.rewrites(older.text) || !mine.rewrites(older.text))
			case unseen && save.kept == 0 && save.undoesMarks(older.text, newer):
				return dropping(e, nil), true
			case unseen && q == nil && (passage != nil || save.lacksAny(older.text, newer)):
				if passage == nil {
					passage = save.lost
				}
				q = dropping(e, passage)
			}
		}
		newer, former = older.text, former[1:]
	}
	return q, false
}

func dropping(e Edit, words []string) *Question {
	return &Question{Reason: Drops, Resource: e.Resource, Words: strings.Join(words[:min(len(words), maxQuoted)], " ")}
}

// save is a text beside the one that it replaces.
type save struct {
	mine, over     text
	inMine, inOver tally
	// gone are the words that it takes out somewhere.
	gone map[string]bool
	// kept counts the words that it has of the changes that have been weighed, among the same neighbours. lost are those that it takes out.
	kept int
	lost []string
	// gaps returns those of mine and over.
	gaps func() (gapTally, gapTally)
}

func everyWord(string) bool { return true }

func (t text) savedOver(over text) *save {
	gaps := sync.OnceValues(func() (gapTally, gapTally) { return t.countGaps(), over.countGaps() })
	return &save{mine: t, over: over, inMine: t.count(everyWord), inOver: over.count(everyWord), gone: over.inserted(t), gaps: gaps}
}

// weigh counts the words that a change added. If half or more of those in one sentence are lost, it returns them.
func (s *save) weigh(older, newer text) (passage []string) {
	old := older.count(everyWord)
	for _, change := range lcs.DiffLines(older.words, newer.words) {
		for _, piece := range newer.bySentence(change.ReplStart, change.ReplEnd) {
			kept, lost := 0, []string(nil)
			for i := piece.from; i < piece.to; i++ {
				isNew, has := false, false
				for middle := i - 1; middle <= i+1; middle++ {
					if p := newer.around(middle); middle >= 0 && middle < len(newer.words) {
						isNew, has = isNew || s.inOver.phrases[p] > old.phrases[p], has || s.inMine.phrases[p] > old.phrases[p]
					}
				}
				if has {
					kept++
				} else if isNew && s.gone[newer.words[i]] { // The diff of a large change is rough, and has passages that did not change.
					lost = append(lost, newer.words[i])
				}
			}
			if s.kept, s.lost = s.kept+kept, append(s.lost, lost...); passage == nil && len(lost) >= kept {
				passage = lost
			}
		}
	}
	return passage
}

// lacksAny reports whether the save may lack anything at all of a change that has been weighed.
// No part of a change proves that the editor had read the rest, since two people can paste the same passage.
// If only an office file's layout can have changed, there is no telling.
func (s *save) lacksAny(older, newer text) bool {
	if newer.plain == nil && s.kept == 0 && older.checksum != newer.checksum && older.source == newer.source &&
		slices.Equal(older.pictures, newer.pictures) && slices.Equal(older.details, newer.details) {
		return true
	}
	mine, over := s.gaps()
	return len(s.lost) > 0 || s.putsLineBack(older, newer) || s.misplaces(older, newer) || lacksGap(mine, over, older.countGaps(), newer.countGaps())
}

// undoesMarks reports whether the save undoes a change to something other than words: it lacks a detail that came, or has a line as it was before.
func (s *save) undoesMarks(older, newer text) bool {
	return s.putsLineBack(older, newer) ||
		slices.ContainsFunc(newer.details, func(d uint64) bool { return !older.hasDetail(d) && s.over.hasDetail(d) && !s.mine.hasDetail(d) })
}

func (s *save) putsLineBack(older, newer text) bool {
	mine, over, changed := s.mine.lines(), s.over.lines(), newer.lines()
	for line := range older.lines() {
		if mine[line] && !changed[line] && !over[line] {
			return true
		}
	}
	return false
}

// lines returns those of a plain text that are not blank.
func (t text) lines() map[string]bool {
	all := map[string]bool{}
	for line := range bytes.Lines(t.plain) {
		if line = bytes.TrimRight(line, " \t\r\n"); len(line) > 0 {
			all[string(line)] = true
		}
	}
	return all
}

// onlyStrikesAName reports whether a text adds nothing to another, and takes one and the same name out of each sentence that it shortens.
func (t text) onlyStrikesAName(over text) bool {
	if len(t.inserted(over)) > 0 {
		return false
	}
	cuts, struck := 0, map[string]int{}
	for _, change := range lcs.DiffLines(over.words, t.words) {
		for _, piece := range over.bySentence(change.Start, change.End) {
			for _, word := range over.words[piece.from:piece.to] {
				if over.names[word] && struck[word] == cuts {
					struck[word]++
				}
			}
			cuts++
		}
	}
	for _, n := range struck {
		if n == cuts {
			return true
		}
	}
	return false
}

// rewrites reports whether a text lacks words of another, and has none of its sentences whole.
func (t text) rewrites(older text) bool {
	mine := map[string]bool{}
	for _, s := range t.bySentence(0, len(t.words)) {
		mine[strings.Join(t.words[s.from:s.to], " ")] = true
	}
	return older.exceeds(t) && !slices.ContainsFunc(older.bySentence(0, len(older.words)), func(s span) bool { return mine[strings.Join(older.words[s.from:s.to], " ")] })
}

// span is some words in a row.
type span struct{ from, to int }

// bySentence divides some of a text's words where a sentence or a line ends.
func (t text) bySentence(from, to int) (pieces []span) {
	for next, _ := slices.BinarySearch(t.starts, from+1); from < to; next++ {
		end := to
		if next < len(t.starts) {
			end = min(to, t.starts[next])
		}
		pieces, from = append(pieces, span{from, end}), end
	}
	return pieces
}
