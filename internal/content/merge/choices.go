package merge

import (
	"slices"
	"sort"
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
	if base != nil {
		rival, suggestions = rivalOf(name, base, winner, lost)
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
	for _, c := range withMovesWhole(passages, old, string(kept), rival) {
		if !slices.Equal(strings.Fields(join(old[c.start:c.end])), strings.Fields(join(c.with))) {
			choices = append(choices, Choice{Edit{at[c.start], at[c.end], join(c.with)}, suggestions[join(c.with)]})
		}
	}
	return stillOpen(choices, string(kept), string(now))
}

// withMovesWhole makes one change of the two ends of a move, and of all that lies between them. One end alone would double the passage, or drop it.
func withMovesWhole(passages []change, old []string, kept, rival string) (whole []change) {
	if len(passages) < 2 {
		return passages
	}
	at, shift := offsets(old), 0
	was, is := make([]Span, len(passages)), make([]Span, len(passages))
	for i, c := range passages {
		length := len(join(c.with))
		was[i], is[i] = Span{at[c.start], at[c.end]}, Span{at[c.start] + shift, at[c.start] + shift + length}
		shift += length - (at[c.end] - at[c.start])
	}
	find := func(spans []Span, offset int) (int, bool) {
		i := sort.Search(len(spans), func(i int) bool { return spans[i].End > offset })
		return i, i < len(spans) && spans[i].Start <= offset
	}
	from, to, goesWith := tokenize(kept), tokenize(rival), make([]int, len(passages))
	for _, c := range slices.Concat(counterparts(from, to, (*tokenized).paragraphs), counterparts(from, to, (*tokenized).sentences)) {
		i, leaves := find(was, from.at[c.old.start])
		if k, arrives := find(is, to.at[c.now.start]); leaves && arrives && (c.sure || c.same) {
			goesWith[min(i, k)] = max(goesWith[min(i, k)], i, k)
		}
	}
	last := -1
	for i, c := range passages {
		if n := len(whole) - 1; i <= last {
			whole[n].with, whole[n].end = append(append(whole[n].with, old[whole[n].end:c.start]...), c.with...), c.end
		} else {
			whole = append(whole, change{c.start, c.end, slices.Clone(c.with)})
		}
		last = max(last, goesWith[i])
	}
	return whole
}

// rivalOf returns what a merge would be if lost had won every clash. With it come, by their wordings there, the paragraphs that could have the changes of both.
func rivalOf(name string, base, winner, lost []byte) (rival string, suggestions map[string]string) {
	with := Options{Firm: true, Verbatim: true}
	merged, ok := Prose(name, base, lost, winner, with)
	m := newMerger(base, lost, winner, with)
	m.mixing, suggestions = true, map[string]string{}
	if whole := ok && m.run(true); !ok || m.torn || m.tied != (stretch{}) { // No mixture of two lists of records is safe.
		return string(lost), nil
	} else if whole {
		own := withoutGaps(paragraphs(string(merged.Text)))
		both := withoutGaps(paragraphs(string(m.Text)))
		for i := 0; i < len(own) && len(own) == len(both); i++ {
			if own[i] != both[i] {
				suggestions[own[i]] = both[i]
			}
		}
	}
	return string(merged.Text), suggestions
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
