package merge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// story is a history. Each entry is "VERSION PARENT...: TEXT". The text "?" cannot be read.
type story []string

var errUnreadable = errors.New("unreadable")

func (s story) history() (h History, heads []string) {
	texts := map[string]string{}
	h = History{Parents: map[string][]string{}, Read: func(version string) ([]byte, error) {
		if texts[version] == "?" {
			return nil, errUnreadable
		}
		return []byte(texts[version]), nil
	}}
	for _, entry := range s {
		label, text, _ := strings.Cut(entry, ": ")
		names := strings.Fields(label)
		texts[names[0]], h.Parents[names[0]], heads = text, names[1:], append(heads, names[0])
	}
	return h, h.Bases(heads, heads)
}

func TestStories(t *testing.T) {
	for _, c := range []struct {
		name      string
		story     story
		want      string
		conflicts int
	}{
		{"three insertions at one point", story{"0: Go now", "a 0: Go x now", "b 0: Go z now", "c 0: Go y now"}, "Go x y z now", 2},
		{"the same three, met in pairs", story{
			"0: Go now", "a 0: Go x now", "b 0: Go z now", "c 0: Go y now", "ab a b: Go x z zz now", "bc b c: Go y yy z now",
		}, "Go x y yy z zz now", 1},
		{"sentences that begin alike", story{"0: End", "a 0: The End", "aa a: The cat End", "b 0: The End", "bb b: The dog End"}, "The cat The dog End", 1},
		{"even if a merge has shown them as one", story{
			"0: End", "a 0: The End", "b 0: The End", "ab a b: The End", "aa a: The cat End", "bb b: The dog End",
		}, "The cat The dog End", 2},
		{"a word that both began and one went on with", story{"0: Go ", "a 0: Go a", "b 0: Go a", "ab a b: Go a", "aa a: Go and"}, "Go and a", 2},
		{"different insertions are cut down to one word", story{"0: End", "a 0: the cat End", "aa a: the End", "b 0: the dog End", "bb b: the End"}, "the the End", 1},
		{"one correction made twice", story{"0: thx end", "a 0: t end", "aa a: the end", "b 0: the end"}, "the end", 0},
		{"a wording is chosen", story{"0: It is 4.", "a 0: It is 5.", "b 0: It is 6.", "ab a b: It is 6.", "aa a: So It is 5."}, "So It is 6.", 0},
		{"two merges part two words once", story{"0: 4", "a 0: 5", "b 0: 6", "ab a b: 5 6.", "ba a b: (5 6"}, "(5 6.", 0},
		{"other programs moved a word twice, and each kept another copy", story{
			"0: a b c d e f g", "x 0: a X b c d e f g", "y 0: a b c d e f g", "p x y: a b c X d e f g", "q x y: a b c d e X f g",
			"pq p q: a b c X d e f g", "qp p q: a b c d e X f g",
		}, "a b c X d e X f g", 0},
		{"a passage is cut and put back", story{"0: A. B c d.", "a 0: A.", "aa a: A. B c d.", "b 0: A. B x d."}, "A. B x d.", 0},
		{"a file is emptied on the way", story{"0: a b c", "a 0: ", "aa a: A b c", "b 0: a B c", "c 0: a b C"}, "A B C", 0},
		{"a version on the way is unreadable", story{"0: a b c", "a 0: ?", "aa a: A b c", "b 0: a b C"}, "A b C", 0},
		{"what came before the fork is not read", story{"old: ?", "0 old: a b", "a 0: A b", "b 0: a B"}, "A B", 0},
		{"two beginnings", story{"a: x", "b: y"}, "x y", 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			h, heads := c.story.history()
			if got, err := h.Merge(heads); err != nil || string(got.Text) != c.want || got.Conflicts != c.conflicts {
				t.Errorf("got %q with %d conflicts (%v), want %q with %d", got.Text, got.Conflicts, err, c.want, c.conflicts)
			}
		})
	}
}

// Versions that other programs merged may hold anything.
func TestALedgerGivesBackEveryVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l ledger
		var entered []string
		for i := range rapid.IntRange(1, 12).Draw(t, "versions") {
			var parents []*step
			for _, at := range rapid.SliceOfN(rapid.IntRange(0, max(0, i-1)), min(i, 1), min(i, 3)).Draw(t, "parents") {
				parents = append(parents, l.steps[at])
			}
			tokens := words(string(l.show(parents).result().Text))
			at := rapid.IntRange(0, len(tokens)).Draw(t, "at")
			typed := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "4", " ", " ", ".", "\n", "港", "\xff"}), 0, 8).Draw(t, "typed")
			entered = append(entered, join(slices.Replace(tokens, at, rapid.IntRange(at, len(tokens)).Draw(t, "end"), typed...)))
			l.add(fmt.Sprint(i), parents, words(entered[i]))
		}
		for i, want := range entered {
			if got := l.show(l.steps[i : i+1]).result(); string(got.Text) != want || got.Conflicts > 0 {
				t.Fatalf("version %d is %q with %d conflicts, want %q", i, got.Text, got.Conflicts, want)
			}
		}
	})
}

func TestLongWorkApartIsNotReadSaveBySave(t *testing.T) {
	const saves = maxWork / leastWork
	for name, parents := range map[string]func(i int) string{
		"alone":        func(i int) string { return fmt.Sprint(i - 1) },
		"with company": func(i int) string { return fmt.Sprint(i-1, max(0, i-2)) },
	} {
		s := story{"0: Go 0 End", "offline 0: Go 0 End now"}
		for i := 1; i <= saves; i++ {
			s = append(s, fmt.Sprintf("%d %s: Go %d End", i, parents(i), i))
		}
		h, heads := s.history()
		read, reads := h.Read, 0
		h.Read = func(version string) ([]byte, error) { reads++; return read(version) }
		if got, err := h.Merge(heads); err != nil || string(got.Text) != fmt.Sprintf("Go %d End now", saves) || reads != 3 {
			t.Errorf("%s: got %q (%v) after %d reads", name, got.Text, err, reads)
		}
	}
}
