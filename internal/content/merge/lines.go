package merge

import (
	"math"
	"strings"
)

// Unshared returns some texts without the lines that all of them have, each as often as all have it. A word's count falls alike in all.
func Unshared(texts ...string) []string {
	type tally struct{ shared, seen int }
	tallies, byText := map[string]*tally{}, make([][]*tally, len(texts))
	for i, text := range texts {
		for line := range strings.Lines(text) {
			t := tallies[line]
			if t == nil {
				t = &tally{}
				if i == 0 {
					t.shared, tallies[line] = math.MaxInt, t
				}
			}
			t.seen++
			byText[i] = append(byText[i], t)
		}
		for _, t := range tallies {
			t.shared, t.seen = min(t.shared, t.seen), 0
		}
	}
	rest := make([]string, len(texts))
	for i, text := range texts {
		var own strings.Builder
		for n, line := range lines(text) {
			if t := byText[i][n]; t.seen < t.shared {
				t.seen++
			} else {
				own.WriteString(line)
			}
		}
		for _, t := range byText[i] {
			t.seen = 0
		}
		rest[i] = own.String()
	}
	return rest
}

// ChangedLines returns two texts without the lines that both begin and end with.
func ChangedLines(before, after string) (old, now string) {
	start, end := 0, 0
	for line := range strings.Lines(before) {
		if !strings.HasSuffix(line, "\n") || !strings.HasPrefix(after[start:], line) {
			break
		}
		start += len(line)
	}
	old, now = before[start:], after[start:]
	for {
		at := strings.LastIndexByte(old[:len(old)-end], '\n')
		if at < 0 || !strings.HasSuffix(now[:len(now)-end], old[at:len(old)-end]) {
			return old[:len(old)-end], now[:len(now)-end]
		}
		end = len(old) - at
	}
}
