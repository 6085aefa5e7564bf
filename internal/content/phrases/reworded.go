package phrases

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/content/merge"
	"harborline/internal/content/wordindex"
)

// Lost returns the words of a text for which its successors have a blank. Those are the present text, and earlier ones that an eraser left.
// It goes by place where any of them allows that. Otherwise a blank in a reworded passage stands for the name that the passage has lost, if there is just one.
func Lost(before, now string, between ...string) List {
	gone := Redacted(before, now)
	for _, text := range between { // A colleague's late edit may have brought the words into the present text.
		gone = slices.Concat(gone, atBlanks(before, now).NotIn(text), atBlanks(before, text).NotIn(now))
	}
	gone = gone.distinct()
	if len(gone) >= strings.Count(now, merge.Blank) {
		return gone
	}
	for _, p := range changedPassages(sentences(Readable(before)), sentences(Readable(now))) {
		was, is := strings.Join(p.was, "\n"), strings.Join(p.is, "\n")
		if strings.Count(is, merge.Blank) <= strings.Count(was, merge.Blank) || gone.In(was) {
			continue
		} else if names := lostNames(p.was, is, now); len(names) == 1 {
			gone = append(gone, names[0]...)
		}
	}
	return gone
}

func sentences(text string) (all []string) {
	for line := range strings.Lines(text) {
		from := 0
		for i := range len(line) {
			if i == len(line)-1 || strings.IndexByte(".!?", line[i]) >= 0 && line[i+1] == ' ' {
				if s := strings.TrimSpace(line[from : i+1]); s != "" {
					all = append(all, s)
				}
				from = i + 1
			}
		}
	}
	return all
}

// passage is what two texts have between the same two sentences.
type passage struct{ was, is []string }

func changedPassages(was, is []string) (all []passage) {
	place := map[string]int{}
	for i, s := range was {
		if _, repeats := place[s]; repeats {
			i = -1
		}
		place[s] = i
	}
	from, start := 0, 0
	for i, s := range is {
		if at, common := place[s]; common && at >= from {
			all, from, start = append(all, passage{was[from:at], is[start:i]}), at+1, i+1
		}
	}
	return slices.DeleteFunc(append(all, passage{was[from:], is[start:]}), func(p passage) bool { return len(p.is) == 0 || len(p.was) == 0 || len(p.was) > maxReworded })
}

// lostNames returns the runs of capitalised words that some sentences had, and that a text has nowhere. is has taken the sentences' place.
// The capital at a sentence's start shows nothing: alone it is no name, and before two more the name may be with or without it.
func lostNames(was []string, is, now string) (names []List) {
	stays := map[string]bool{}
	for _, w := range wordindex.Words(is) {
		stays[w.Folded] = true
	}
	for _, s := range was {
		words := wordindex.Words(s)
		isName := func(i int) bool {
			first, _ := utf8.DecodeRuneInString(s[words[i].Start:])
			return unicode.IsUpper(first) && !stays[words[i].Folded]
		}
		var to int
		for from := 0; from < len(words); from = to {
			if to = from + 1; !isName(from) {
				continue
			}
			for to < len(words) && isName(to) && strings.Trim(s[words[to-1].End:words[to].Start], " \u00a0-'’") == "" {
				to++
			}
			whole, _ := Parse(s[words[from].Start:words[to-1].End])
			name := List{whole}
			if from == 0 && to > 2 {
				rest, _ := Parse(s[words[1].Start:words[to-1].End])
				name = append(name, rest)
			}
			if to > 1 && !name.In(now) && !slices.ContainsFunc(names, func(known List) bool { return known[0].joined == whole.joined }) {
				names = append(names, name)
			}
		}
	}
	return names
}

// distinct returns each of the phrases once.
func (all List) distinct() (once List) {
	for _, p := range all {
		if !slices.ContainsFunc(once, func(known Phrase) bool { return known.joined == p.joined }) {
			once = append(once, p)
		}
	}
	return once
}
