package phrases

import "strings"

// Follower tests one text after another for some phrases, and reads only where each differs from the one before.
type Follower struct {
	// Has tests a whole text, or a stretch of one that begins and ends between words. It looks for at most Words words in a row.
	Has   func(string) bool
	Words int

	last string
	had  bool
}

// Next reports what Has would for a text.
func (f *Follower) Next(text string) bool {
	start, end := 0, 0
	for shorter := min(len(text), len(f.last)); start+end < shorter; {
		switch step := min(stride, shorter-start-end); {
		case text[start:start+step] == f.last[start:start+step]:
			start += step
		case text[len(text)-end-step:len(text)-end] == f.last[len(f.last)-end-step:len(f.last)-end]:
			end += step
		default:
			shorter = 0
		}
	}
	for range f.Words * (maxGap + 1) { // Each byte of a gap may be a space.
		start = max(0, strings.LastIndexAny(text[:start], " \n"))
		if next := strings.IndexAny(text[len(text)-end:], " \n"); next >= 0 {
			end -= next + 1
		} else {
			end = 0
		}
	}
	f.last, f.had = text, f.Has(text[start:len(text)-end]) || f.had && (!f.Has(f.last[start:len(f.last)-end]) || f.Has(text))
	return f.had
}

// Longest returns the most words that a phrase has.
func (all List) Longest() (words int) {
	for _, p := range all {
		words = max(words, len(p.Words)+len(p.joined)/maxGap) // A long number may have a space after each digit.
	}
	return words
}
