package merge

import (
	"fmt"
	"strings"
	"testing"
)

// BenchmarkMerge has two people add to a story of 5,000 words, each always one save behind the other.
func BenchmarkMerge(b *testing.B) {
	var prose strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&prose, "word%d%s", i%700, []string{"\n", " "}[min(i%80, 1)])
	}
	for _, saves := range []int{1, 10, 100} {
		b.Run(fmt.Sprint(2*saves, " versions"), func(b *testing.B) {
			s, parents, top, end := story{"0: " + prose.String()}, "0", "", ""
			for i := range saves {
				nextTop, nextEnd := fmt.Sprint(top, "a", i, " "), fmt.Sprint(end, "b", i, " ")
				s = append(s, fmt.Sprint("a", i, " ", parents, ": ", nextTop, &prose, end), fmt.Sprint("b", i, " ", parents, ": ", top, &prose, nextEnd))
				parents, top, end = fmt.Sprint("a", i, " b", i), nextTop, nextEnd
			}
			h, heads := s.history()
			for b.Loop() {
				if _, err := h.Merge(heads); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
