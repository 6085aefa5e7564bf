package merge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// either merges in both orders, which must agree.
func either(t rapid.TB, three Func, base, a, b string) (string, int) {
	t.Helper()
	x, y := three([]byte(base), []byte(a), []byte(b)), three([]byte(base), []byte(b), []byte(a))
	if string(x.Text) != string(y.Text) || x.Conflicts != y.Conflicts {
		t.Fatalf("the order matters: %q with %d conflicts, or %q with %d", x.Text, x.Conflicts, y.Text, y.Conflicts)
	}
	return string(x.Text), x.Conflicts
}

// replayed is a [Func] that uses a ledger.
func replayed(base, a, b []byte) Result {
	var l ledger
	first := []*step{l.add("base", nil, words(string(base)))}
	return l.show([]*step{l.add("a", first, words(string(a))), l.add("b", first, words(string(b)))}).result()
}

func TestCases(t *testing.T) {
	for _, c := range []struct {
		name             string
		three            Func
		base, a, b, want string
		conflicts        int
	}{
		{"separate lines", Lines, "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n", 0},
		{"neighbouring lines", Lines, "a\nb\n", "A\nb\n", "a\nB\n", "A\nB\n", 0},
		{"the same change", Lines, "a\nb\nc\n", "a\nB\nc\n", "a\nB\nc\n", "a\nB\nc\n", 0},
		{"the same insertion", Lines, "a\nc\n", "a\nb\nc\n", "a\nb\nc\n", "a\nb\nc\n", 0},
		{"one line", Lines, "a b\n", "A b\n", "a B\n", "A b\na B\n", 1},
		{"two insertions at one point", Lines, "a\nz\n", "a\nx\nz\n", "a\ny\nz\n", "a\nx\ny\nz\n", 1},
		{"an insertion after a line that lost its end", Lines, "a\nb\n", "a\nc", "a\nb\nd\n", "a\nb\nd\nc", 1},
		{"an edit of a deleted line", Lines, "a\nb\nc\n", "a\nc\n", "a\nB\nc\n", "a\nB\nc\n", 1},
		{"no base", Lines, "", "x", "y", "x\ny", 1},
		{"Latin-1, mixed line ends, no last one", Lines, "\xe9\r\nb\nc", "\xc9\r\nb\nc", "\xe9\r\nb\n\xe7", "\xc9\r\nb\n\xe7", 0},
		{"one paragraph", Words, "The port was sold.\n", "The old port was sold.\n", "The port was leased.\n", "The old port was leased.\n", 0},
		{"one word", Words, "It cost 4 million.", "It cost 5 million.", "It cost 6 million.", "It cost 5 6 million.", 1},
		{"two halves of a number", Words, "$4.2m.", "$5.2m.", "$4.3m.", "$4.3m 5.2m.", 1},
		{"one insertion that fits in two places", Words, "One. Two.", "One. Two. Three.", "Now one. Two. Three.", "Now one. Two. Three.", 0},
		{"both append", Words, "Go", "Go left", "Go right", "Go left right", 1},
		{"a word grows and another follows", Words, "The har", "The harbor", "The har closed", "The harbor closed", 0},
		{"typing in a deleted sentence", Words, "Keep. Cut this.", "Keep.", "Keep. Cut not this.", "Keep. Cut not this.", 1},
		{"a word where the other took the space away", Words, "Go to ", "Go home", "Go to bed", "Go home bed", 1},
		{"each removes half of what parts two words", Words, "port, closed", "port closed", "port,closed", "port closed", 1},
		{"a word is replaced between an insertion and a deletion", Words, "Go b c End", "Go a b End", "Go B c End", "Go a B End", 0},
		{"no spaces", Words, "港口关闭", "新港口关闭", "港口开放", "新港口开放", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got, conflicts := either(t, c.three, c.base, c.a, c.b); got != c.want || conflicts != c.conflicts {
				t.Errorf("got %q with %d conflicts, want %q with %d", got, conflicts, c.want, c.conflicts)
			}
			if byWords, conflicts := either(t, Words, c.base, c.a, c.b); conflicts == 0 || byWords == c.want {
				if got, _ := either(t, replayed, c.base, c.a, c.b); got != byWords {
					t.Errorf("a replay gives %q, want %q", got, byWords)
				}
			}
		})
	}
}

func TestNoNewWordIsLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SliceOfN(rapid.SampledFrom([]string{"a ", "b ", "c. ", "\n", "\n\n"}), 0, 40).Draw(t, "base")
		var added []string
		edit := func() string {
			text := slices.Clone(base)
			for range rapid.IntRange(0, 6).Draw(t, "edits") {
				at := rapid.IntRange(0, len(text)).Draw(t, "at")
				end := min(len(text), at+rapid.IntRange(0, 3).Draw(t, "cut"))
				added = append(added, fmt.Sprintf("new%dx", len(added)))
				text = slices.Replace(text, at, end, added[len(added)-1]+" ")
			}
			return join(text)
		}
		a, b := edit(), edit()
		for _, three := range []Func{Lines, Words, replayed} {
			got, _ := either(t, three, join(base), a, b)
			for _, word := range added {
				if want := strings.Count(a+b, word); strings.Count(got, word) != want {
					t.Fatalf("%q should occur %d times in %q", word, want, got)
				}
			}
		}
	})
}

func FuzzMerge(f *testing.F) {
	f.Add("a b\nc\n", "a B\r\nc", "\xff b\nc\nd\n")
	f.Fuzz(func(t *testing.T, base, a, b string) {
		for _, three := range []Func{Lines, Words, replayed} {
			either(t, three, base, a, b)
			for _, other := range []string{base, a} {
				if got, conflicts := either(t, three, base, a, other); got != a || conflicts != 0 {
					t.Fatalf("got %q with %d conflicts, want %q", got, conflicts, a)
				}
			}
		}
		got := base
		for _, e := range slices.Backward(Diff(base, a)) {
			got = got[:e.Start] + e.Text + got[e.End:]
		}
		if got != a {
			t.Fatalf("the edits give %q, want %q", got, a)
		}
	})
}

func TestCrissCrossRepeatsNothing(t *testing.T) {
	texts := map[string]string{
		"0": "one\ntwo\nthree\n", "a": "one a\ntwo\nthree\n", "b": "one\ntwo\nthree b\n",
		"aa": "one a a\ntwo\nthree b\n", "bb": "one a\ntwo\nthree b b\n", "c": "one\ntwo c\nthree\n",
	}
	unreadable := errors.New("unreadable")
	h := History{
		Parents: map[string][]string{"a": {"0"}, "b": {"0"}, "c": {"0"}, "aa": {"a", "b"}, "bb": {"b", "a"}},
		Read: func(version string) ([]byte, error) {
			if text, held := texts[version]; held {
				return []byte(text), nil
			}
			return nil, unreadable
		},
	}
	for _, heads := range [][]string{{"aa", "bb", "c"}, {"c", "bb", "aa", "c"}} {
		got, err := h.Merge(heads)
		if want := "one a a\ntwo c\nthree b b\n"; err != nil || string(got.Text) != want || got.Conflicts != 0 {
			t.Errorf("%v: got %q with %d conflicts (%v), want %q", heads, got.Text, got.Conflicts, err, want)
		}
	}
	delete(texts, "0")
	if _, err := h.Merge([]string{"a", "b"}); !errors.Is(err, unreadable) {
		t.Errorf("an unreadable base gave %v", err)
	}
}

func TestATangledHistoryIsRefused(t *testing.T) {
	text := make([]byte, MaxText)
	h := History{Parents: map[string][]string{}, Read: func(string) ([]byte, error) { return text, nil }}
	var heads []string
	for i := range maxWork / MaxText {
		next := []string{fmt.Sprint("a", i), fmt.Sprint("b", i)}
		h.Parents[next[0]], h.Parents[next[1]], heads = heads, heads, next
	}
	if _, err := h.Merge(heads); !errors.Is(err, ErrTangled) {
		t.Errorf("got %v", err)
	}
}

func TestIsText(t *testing.T) {
	if !IsText([]byte("caf\xe9\r\n")) || IsText([]byte("a\x00b\x00")) || IsText([]byte(strings.Repeat("a", MaxText+1))) {
		t.Error("Latin-1 is text; UTF-16 and huge files are not")
	}
}

func TestBetween(t *testing.T) {
	const base = "One two.\n"
	for _, c := range []struct {
		middle, text string
		want         bool
	}{
		{"One two.\nA\n", "One two.\nA\nB\n", true},
		{"One more two.\n", "One more two. Three.\n", true},
		{"One.\n", "First: One.\n", true},
		{"One two.\nA\n", "One two.\nB\n", false},
		{"One two.\nA\nB\n", "One two.\nA\nC\n", false},
		{"One.\n", "First: One two.\n", false},
		{"One three.\n", "One four.\n", false},
	} {
		if got := Between([]byte(base), []byte(c.middle), []byte(c.text)); got != c.want {
			t.Errorf("%q on the way to %q: %v", c.middle, c.text, got)
		}
	}
}
