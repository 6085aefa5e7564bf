package merge

import (
	"slices"
	"strings"
)

// Choice gives a passage the wording that lost a conflict.
type Choice struct {
	Edit
	// Both is the passage with the changes of both sides, if they are to different words. Nobody wrote it, so it is only a suggestion.
	Both string
}

// Choices returns what there is still to choose in now, once a conflict between winner and lost has come to kept.
// Each edit of now gives some paragraphs lost's wording, and any of them can be made without the others.
// A nil base is an unknown one, and then every difference is a choice.
func Choices(name string, base, winner, kept, lost, now []byte) (choices []Choice) {
	rival, suggestions := string(lost), map[string]string{}
	if base != nil && IsProse(name) {
		if b := newBlend(string(base), string(winner), rival); len(b.tiedPlaces) == 0 { // No mixture of two lists of records is safe.
			b.yield = true
			rival, suggestions = b.text(), b.suggestions()
		}
	}
	old := paragraphs(string(kept))
	isRewording := func(c change) bool {
		return c.end-c.start == 1 && len(c.with) == 1 && !isGap(c.with[0]) && !isGap(old[c.start])
	}
	var passages []change
	for _, c := range changes(old, paragraphs(rival)) {
		if last := len(passages) - 1; last >= 0 && (!isRewording(c) || !isRewording(passages[last])) {
			if between := old[passages[last].end:c.start]; len(withoutGaps(between)) == 0 {
				passages[last] = change{passages[last].start, c.end, slices.Concat(passages[last].with, between, c.with)}
				continue
			}
		}
		passages = append(passages, c)
	}
	at := offsets(old)
	for _, c := range passages {
		if !slices.Equal(strings.Fields(join(old[c.start:c.end])), strings.Fields(join(c.with))) {
			choices = append(choices, Choice{Edit{at[c.start], at[c.end], join(c.with)}, suggestions[join(c.with)]})
		}
	}
	return stillOpen(choices, string(kept), string(now))
}

// suggestions returns, for each paragraph of theirs that clashes, what it would be with our changes too.
func (b *blend) suggestions() map[string]string {
	found := map[string]string{}
next:
	for id, p := range b.base.list {
		ours, theirs := b.ours.find(id), b.theirs.find(id)
		if ours == nil || theirs == nil || !b.changed(b.ours, id) || !b.changed(b.theirs, id) {
			continue
		}
		old, done := words(p.text), 0
		var both []string
		for i, c := range slices.CompactFunc(bothChanges(old, words(ours.text), words(theirs.text)), func(x, y sided) bool { return x.equals(y.change) }) {
			if i > 0 && c.start <= done {
				continue next
			}
			both, done = append(append(both, old[done:c.start]...), c.with...), c.end
		}
		if text := join(append(both, old[done:]...)); text != ours.text && text != theirs.text {
			found[theirs.text] = text
		}
	}
	return found
}

// stillOpen carries the choices about one text over to a later one, and leaves out those that have been made.
func stillOpen(choices []Choice, kept, now string) (open []Choice) {
	old := paragraphs(kept)
	at, since := offsets(old), changes(old, paragraphs(now))
	gained := func(wording string) bool {
		wording = strings.TrimSpace(wording)
		return wording != "" && strings.Count(now, wording) > strings.Count(kept, wording)
	}
	done := 0
	for _, choice := range choices {
		moved := choice
		for _, c := range since {
			start, end, length := at[c.start], at[c.end], len(join(c.with))
			switch {
			case end <= choice.Start:
				moved.Start, moved.End = moved.Start+length-(end-start), moved.End+length-(end-start)
			case start < choice.End && choice.Start == choice.End: // An addition goes after the change that it is in.
				moved.Start += start + length - choice.Start
				moved.End = moved.Start
			case start < choice.End:
				moved.Start, moved.End, moved.Both = moved.Start-max(0, choice.Start-start), moved.End+length-(min(end, choice.End)-start), ""
			}
		}
		moved.Start = max(moved.Start, done)
		moved.End = max(moved.End, moved.Start)
		if !gained(choice.Text) && !gained(choice.Both) && !slices.Equal(strings.Fields(now[moved.Start:moved.End]), strings.Fields(choice.Text)) {
			open, done = append(open, moved), moved.End
		}
	}
	return open
}

// OnlyAdded reports whether both sides only added paragraphs to some prose, and kept has them all. Then a conflict copy would have nothing more.
func OnlyAdded(name string, base, winner, kept, lost []byte) bool {
	lined := func(text []byte) (list []string) {
		previous := ""
		for line := range strings.Lines(string(text)) {
			if line = strings.TrimSpace(line); line != "" && previous != "" && isWrapped(previous, "\n", line) {
				list[len(list)-1] += "\n" + line
			} else if line != "" {
				list = append(list, line)
			}
			previous = line
		}
		return list
	}
	extends := func(before, after []byte) bool {
		return !slices.ContainsFunc(changes(lined(before), lined(after)), func(c change) bool { return !c.isInsertion() })
	}
	// A paragraph that both added, and that is kept once, would shuffle their additions into each other.
	apart := len(lined(kept))+len(lined(base)) == len(lined(winner))+len(lined(lost))
	return IsProse(name) && apart && extends(base, winner) && extends(base, lost) && extends(winner, kept) && extends(lost, kept)
}
