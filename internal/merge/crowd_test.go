package merge

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var (
	crowds     = flag.Uint64("crowds", 100, "how many sessions of each kind the crowd has")
	firstCrowd = flag.Uint64("first-crowd", 0, "the seed of the first")
)

// page is one person's editor, and what they have meant to write in it.
type page struct {
	text string
	// written are their words that occur nowhere else, in order. The caret is after the last.
	written []string
}

// crowd is people who all write at the end of one text, as people do: they use
// common words, finish words, take words back and start paragraphs.
type crowd struct {
	pages []page
	// want is how often each word should occur.
	want map[string]int
}

// save edits the page, which is one round behind, and merges it as a round of the editor does.
func (c *crowd) save(random *rand.Rand, who, tick int, merged string) string {
	p := &c.pages[who]
	start := strings.LastIndex(p.text, "End")
	last, choice := "", random.IntN(8)
	if n := len(p.written); n > 0 && strings.Contains(p.text, p.written[n-1]+" ") {
		last = p.written[n-1]
		start = strings.Index(p.text, last+" ")
	}
	word := fmt.Sprintf("%c%dx%dx", 'a'+random.IntN(26), who, tick)
	typed := []string{word}
	end := start
	switch {
	case last == "":
	case choice < 3:
		end, p.written = start+len(last)+1, p.written[:len(p.written)-1]
		c.want[last]--
		typed = [][]string{{last + "s"}, {word}, nil}[choice]
	default:
		start += len(last) + 1
		end = start
		if choice < 6 {
			typed = []string{[]string{"the", "a", "\nthe"}[choice-3], word}
		}
	}
	text := p.text[:start]
	for i, w := range typed {
		text += w + " "
		if c.want[strings.TrimSpace(w)]++; i == len(typed)-1 {
			p.written = append(p.written, w)
		}
	}
	p.text = string(Words([]byte(p.text), []byte(text+p.text[end:]), []byte(merged)).Text)
	return p.text
}

// damage counts the words that a text should have, and what is wrong with it.
type damage struct{ words, lost, extra, misplaced int }

func (d *damage) add(c *crowd, text string) {
	got, count := strings.Fields(text), map[string]int{}
	for _, word := range got {
		count[word]++
	}
	for word, n := range c.want {
		d.words, d.lost, d.extra = d.words+n, d.lost+max(0, n-count[word]), d.extra+max(0, count[word]-n)
	}
	for _, p := range c.pages {
		for i := 1; i < len(p.written); i++ {
			if at := slices.Index(got, p.written[i]); at >= 0 && at < slices.Index(got, p.written[i-1]) {
				d.misplaced++
			}
		}
	}
}

func TestACrowdAtOnePointLosesNoWord(t *testing.T) {
	for _, s := range []session{{typists: 3, ticks: 20, lag: 2}, {typists: 5, ticks: 12, lag: 3}} {
		t.Run(fmt.Sprint(s.typists, " typists"), func(t *testing.T) {
			t.Parallel()
			var d damage
			for seed := range *crowds {
				c := &crowd{pages: slices.Repeat([]page{{text: opening}}, s.typists), want: map[string]int{}}
				d.add(c, s.run(t, *firstCrowd+seed, c.save))
			}
			t.Logf("%+v", d)
			if d.lost+d.extra+d.misplaced > 0 {
				t.Fail()
			}
		})
	}
}
