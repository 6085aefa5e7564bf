// Package merge combines concurrent edits of a text.
//
// Every result depends only on the texts, never on which of them is "ours", so
// peers that merge the same versions get the same bytes. Nothing is decoded or
// normalized: any encoding that keeps ASCII's line feed, and any line ends, pass
// through exactly.
package merge

import (
	"slices"
	"strings"
)

// Result is a merged text.
type Result struct {
	// Text has the changes of both sides. At a conflict it has both wordings,
	// one after the other in the order of their bytes, with no markers.
	Text []byte
	// Conflicts counts the places that the two sides changed in different ways.
	Conflicts int
}

// Func merges a and b, which were both made from base. [Lines] and [Words] are the two kinds.
type Func func(base, a, b []byte) Result

// Lines merges whole lines, which suits files of any kind. Different changes to
// one line conflict, as do different insertions at one point, and an insertion
// right next to a line that the other side changed.
func Lines(base, a, b []byte) Result {
	return weaveLines(base, a, b, func(out *output, _, a, b []string) { out.both(join(a), join(b), "\n") })
}

// Words merges prose, in which one line is a whole paragraph. It is [Lines], but
// looks again at each conflict word by word. Different changes to one word
// conflict, as do different insertions at one point.
func Words(base, a, b []byte) Result {
	return weaveLines(base, a, b, func(out *output, base, a, b []string) {
		out.weave(words(join(base)), words(join(a)), words(join(b)), false,
			func(out *output, _, a, b []string) { out.both(join(a), join(b), " ") })
	})
}

func weaveLines(base, a, b []byte, clash resolver) Result {
	out := output{Result{Text: make([]byte, 0, max(len(a), len(b)))}}
	out.weave(lines(string(base)), lines(string(a)), lines(string(b)), true, clash)
	return out.Result
}

// resolver writes a stretch that the two sides changed in different ways.
type resolver func(out *output, base, a, b []string)

// output is a result being written.
type output struct{ Result }

// write adds tokens. If the two sides' changes would run two words into one, that is a conflict, and a space parts them.
func (o *output) write(tokens []string) {
	if len(tokens) > 0 && endsWord(o.Text) && startsWord(tokens[0]) {
		o.Text = append(o.Text, ' ')
		o.Conflicts++
	}
	for _, token := range tokens {
		o.Text = append(o.Text, token...)
	}
}

// both writes the two wordings of a conflict, with gap between them if they would run together.
func (o *output) both(a, b, gap string) {
	first, second := min(a, b), max(a, b)
	if first == "" || strings.HasSuffix(first, "\n") || gap == " " && (endsBlank(first) || endsBlank(second[:1])) {
		gap = ""
	}
	o.write([]string{first + gap + second})
	o.Conflicts++
}

func endsBlank(text string) bool { return strings.ContainsAny(text[len(text)-1:], " \t\r\n") }

// sided is a change, and the side that made it.
type sided struct {
	change
	side int
}

// weave writes base with the changes of both sides. Changes that overlap are
// taken together; with wary, so are an insertion and a change that it touches.
func (o *output) weave(base, a, b []string, wary bool, clash resolver) {
	var all []sided
	for side, text := range [][]string{a, b} {
		for _, c := range changes(base, text) {
			all = append(all, sided{c, side})
		}
	}
	slices.SortFunc(all, func(x, y sided) int {
		if x.start != y.start {
			return x.start - y.start
		}
		return x.end - y.end
	})
	done := 0
	for len(all) > 0 {
		n, end := overlapping(all, wary)
		group, start := all[:n], all[0].start
		o.write(base[done:start])
		if n == 1 {
			o.write(group[0].with)
		} else if x, y := apply(base, start, end, group, 0), apply(base, start, end, group, 1); join(x) == join(y) {
			o.write(x)
		} else {
			clash(o, base[start:end], x, y)
		}
		all, done = all[n:], end
	}
	o.write(base[done:])
}

// overlapping returns how many of the first changes belong together, and where they end.
func overlapping(all []sided, wary bool) (n, end int) {
	end, endsInInsertion := all[0].end, all[0].isInsertion()
	for n = 1; n < len(all); n++ {
		next := all[n]
		joins := endsInInsertion && next.isInsertion() || wary && (endsInInsertion || next.isInsertion())
		if next.start > end || next.start == end && !joins {
			break
		}
		if next.end >= end {
			end, endsInInsertion = next.end, next.isInsertion()
		}
	}
	return n, end
}

// apply returns base[start:end] as one side has it.
func apply(base []string, start, end int, group []sided, side int) (tokens []string) {
	for _, c := range group {
		if c.side == side {
			tokens = append(append(tokens, base[start:c.start]...), c.with...)
			start = c.end
		}
	}
	return append(tokens, base[start:end]...)
}
