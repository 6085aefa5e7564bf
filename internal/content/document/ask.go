package document

import (
	"encoding/binary"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Ask is what a merge wants a writer to look at. Later versions carry it on until one answers.
// It has no words of its own, so it shows nothing to someone who cannot read the merge.
type Ask struct {
	// Merge is the version that asked. It is zero in that version's own manifest.
	Merge item.ID
	// Holds is set if that has words which one side took out.
	Holds bool
	// Words has those, and Sentences the ones that both sides changed. Only the merge's own manifest has them.
	// If it Holds and has no Words, they were too many.
	Words, Sentences []Span
}

// Span is the bytes of a text from Start to End.
type Span struct{ Start, End uint32 }

const (
	// InPath is added to the ends of a span that is in the path. No text that is asked about is that long.
	InPath = 1 << 31
	// MaxAsks bounds the asks of one version.
	MaxAsks = 32
	// MaxSpans bounds the words, and the sentences, of one ask.
	MaxSpans = 255
)

func appendAsks(b []byte, asks []Ask) []byte {
	b = append(b, byte(len(asks)))
	for _, ask := range asks {
		var holds byte
		if ask.Holds {
			holds = 1
		}
		b = append(flat.AppendKey(b, ask.Merge), holds)
		for _, spans := range [][]Span{ask.Words, ask.Sentences} {
			b = append(b, byte(len(spans)))
			for _, s := range spans {
				b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, s.Start), s.End)
			}
		}
	}
	return b
}

// parseAsks reports whether they are in their one encoding.
func parseAsks(r *flat.Reader) (asks []Ask, ok bool) {
	asks = make([]Ask, r.Uint8())
	ok = len(asks) > 0
	for i := range asks {
		ask := &asks[i]
		ask.Merge = r.Key()
		holds := r.Uint8()
		ask.Holds, ok = holds == 1, ok && holds <= 1
		for _, spans := range []*[]Span{&ask.Words, &ask.Sentences} {
			for range r.Uint8() {
				*spans = append(*spans, Span{r.Uint32(), r.Uint32()})
			}
		}
	}
	return asks, ok
}

func asksFit(asks []Ask) bool {
	return len(asks) <= MaxAsks && !slices.ContainsFunc(asks, func(ask Ask) bool { return max(len(ask.Words), len(ask.Sentences)) > MaxSpans })
}
