package phrases

import (
	"slices"

	"harborline/internal/content/merge"
	"harborline/internal/content/wordindex"
)

// Place says where one of some texts has a phrase. It has none of the phrase's letters, so only those who have the texts can read it.
type Place struct {
	// Text is the index of the text, and Reading that of the way in which its escapes are read.
	Text    int `cbor:"1,keyasint,omitempty"`
	Reading int `cbor:"2,keyasint,omitempty"`
	Start   int `cbor:"3,keyasint,omitempty"`
	End     int `cbor:"4,keyasint"`
	// Ends and Marks say how the phrase is divided, since the text may have its words written together.
	Ends  []int  `cbor:"5,keyasint"`
	Marks string `cbor:"6,keyasint,omitempty"`
}

// Places returns the first place of each phrase that some texts have.
func (all List) Places(texts ...string) (places []Place) {
	left := slices.Clone(all)
	for t, text := range texts {
		for i, r := range readings(Readable(text)) {
			left = slices.DeleteFunc(left, func(p Phrase) (found bool) {
				List{p}.scan(r.text, func(_ *Phrase, match []merge.Span) bool {
					places, found = append(places, Place{t, i, match[0].Start, match[len(match)-1].End, p.ends, p.marks}), true
					return false
				})
				return found
			})
		}
	}
	return places
}

// At returns the phrases at some places. It passes over a place that does not fit the texts.
func At(places []Place, texts ...string) (all List) {
	for t, text := range texts {
		for i, r := range readings(Readable(text)) {
			for _, at := range places {
				if at.Text != t || at.Reading != i {
					continue
				} else if p, fits := at.read(r.text); fits {
					all = append(all, p)
				}
			}
		}
	}
	return all
}

func (at Place) read(text string) (p Phrase, fits bool) {
	for w := range wordindex.Scan(text) {
		if w.End > at.End {
			break
		} else if w.Start >= at.Start {
			p.joined += string(w.Folded)
		}
	}
	from := 0
	for _, end := range at.Ends {
		if end < from || end > len(p.joined) {
			return p, false
		}
		p.Words, from = append(p.Words, p.joined[from:end]), end
	}
	p.ends, p.marks = at.Ends, at.Marks
	return p, from > 0 && from == len(p.joined)
}
