package revival

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
)

// Shape is all that is needed to match a file with an [Outline].
type Shape struct {
	// sentences has the number of words and of bytes in each.
	sentences []uint16
	words     []string
	// sorts are those that its sentences do not account for, and pictures are those of an office file.
	sorts    []Sort
	pictures []string
}

// ShapeOf returns that of a file, or with whole unset that of one which starts so. Only text and office files have sentences.
func ShapeOf(ctx context.Context, content []byte, whole bool) Shape {
	zipped := bytes.HasPrefix(content, []byte("PK\x03\x04"))
	if whole && (zipped || bytes.IndexByte(content, 0) < 0 && !bytes.HasPrefix(content, []byte("%PDF-"))) {
		if t := textOf(ctx, content); t.known || t.blank {
			return Shape{t.sentences, t.words, t.sorts(zipped || len(content) >= longFrom), t.pictures}
		}
	}
	return Shape{sorts: sortsOf(content)}
}

// HasAgain reports whether a file has one of some runs, which another lacks.
func (f *File) HasAgain(ctx context.Context, runs []Run, other Shape) bool {
	mine, theirs := Shape{sentences: f.text(ctx).sentences}.Matcher(), other.Matcher()
	return slices.ContainsFunc(runs, func(run Run) bool { return mine.runs[run] && !theirs.runs[run] })
}

// Parting is what is noted of a file as it goes.
type Parting struct {
	Matcher
	// Cut are the runs that its successor lacks, if that lacks a word too.
	Cut []Run
	// Lost are the sorts of what may have gone with it, and cannot be compared.
	Lost []Sort
}

// GivingWayTo returns the parting of a file whose successor, if any, has some shape. A word that is typed to its end is not lost.
func (s Shape) GivingWayTo(next Shape) Parting {
	p, old, now := Parting{Matcher: s.Matcher()}, text{words: s.words}, text{words: next.words}
	if p.Lost = s.sorts; !next.HasWords() {
		return p
	}
	added := slices.Sorted(maps.Keys(now.surplus(old)))
	for lost := range old.surplus(now) {
		if i, _ := slices.BinarySearch(added, lost); i == len(added) || !strings.HasPrefix(added[i], lost) {
			kept := next.Matcher()
			p.Cut = slices.DeleteFunc(s.runsOf(3), func(run Run) bool { return kept.runs[run] })
			break
		}
	}
	p.Lost = s.sortsBeyond(next, len(p.Cut) == 0)
	return p
}

// HasWords reports whether any were found in the file.
func (s Shape) HasWords() bool { return len(s.sentences) > 0 }

// Run is the lengths of two or three sentences in a row. Beyond the ends of a text they are zero.
type Run uint64

func (s Shape) runsOf(length int) (runs []Run) {
	padded := slices.Concat([]uint16{0}, s.sentences, []uint16{0})
	for i := 0; len(s.sentences) > 0 && i+length <= len(padded); i++ {
		run := Run(length)
		for _, sentence := range padded[i : i+length] {
			run = run<<16 | Run(sentence)
		}
		runs = append(runs, run)
	}
	return runs
}

// Outline is enough to know an edited copy of a file by. It has no letter of it and no hash, so it may outlast an erasure.
// One without runs stands for every file of its kind.
type Outline struct {
	_         struct{} `cbor:",toarray"`
	Kind      Sort
	Sentences int
	Runs      []Run
}

// IsOfWords reports whether it is a text's.
func (o Outline) IsOfWords() bool { return o.Kind == sentences }

// Keys are what to list it under. Whatever may come from it has one of them, since it cannot have a third of the runs among the others.
func (o Outline) Keys() []Run {
	if len(o.Runs) == 0 {
		return []Run{o.Kind.key()}
	}
	return o.Runs[:2*len(o.Runs)/3+1]
}

// Keys are what to look for outlines under.
func (m Matcher) Keys() []Run {
	if !m.HasWords() {
		return nil
	}
	return slices.AppendSeq([]Run{sentences.key()}, maps.Keys(m.runs))
}

// Outline takes runs at even steps.
func (s Shape) Outline() Outline {
	all := s.runsOf(2)
	if len(all) > maxRuns {
		all = s.runsOf(3)
	}
	o, n := Outline{Kind: sentences, Sentences: len(s.sentences)}, min(len(all), maxRuns)
	for i := range n {
		if run := all[i*len(all)/n]; !slices.Contains(o.Runs, run) {
			o.Runs = append(o.Runs, run)
		}
	}
	return o
}

// Matcher matches one file with many outlines.
type Matcher struct {
	Shape
	runs map[Run]bool
}

// Matcher returns one for the file.
func (s Shape) Matcher() Matcher {
	m := Matcher{Shape{sentences: s.sentences, sorts: s.sorts, pictures: s.pictures}, map[Run]bool{}}
	for _, run := range slices.Concat(s.runsOf(2), s.runsOf(3)) {
		m.runs[run] = true
	}
	return m
}

// Shared returns the runs of an outline that the file has.
func (m Matcher) Shared(o Outline) (shared []Run) {
	for _, run := range o.Runs {
		if m.runs[run] {
			shared = append(shared, run)
		}
	}
	return shared
}

// MayComeFrom reports whether the file has a third of an outline. A far longer one would by chance, and does not count.
func (m Matcher) MayComeFrom(o Outline) bool {
	return m.HasWords() && o.IsOfWords() && (len(o.Runs) == 0 || len(m.sentences) <= 8*o.Sentences+maxRuns && 3*len(m.Shared(o)) >= len(o.Runs))
}

// IsCloseTo reports whether an outline can stand for the file too.
func (m Matcher) IsCloseTo(o Outline) bool {
	return m.HasWords() && o.IsOfWords() && 2*len(m.sentences) <= 3*o.Sentences && 4*len(m.Shared(o)) >= 3*len(o.Runs)
}
