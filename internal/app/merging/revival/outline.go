package revival

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"harborline/internal/content/filetext"
)

// lengths has that of each sentence: its words in six bits, and their bytes in ten.
type lengths []uint16

// layout has the ways to divide a file into sentences. An export breaks lines anew and changes the markup, but keeps one of them.
type layout struct {
	// sentences end with a line too, and unwrapped only with a mark. It is nil if that makes no difference.
	sentences, unwrapped lengths
	// source has the sentences of its markup, if it has any.
	source lengths
}

// Shape is all that is needed to match a file with an [Outline].
type Shape struct {
	layout
	words []string
	// sorts are those that its sentences do not account for, and pictures name the files inside it.
	sorts    []Sort
	pictures []string
	// unread is set if it may have writing besides its words.
	unread bool
}

// shapeWith returns the shape of a file with some text.
func (s Sample) shapeWith(t text) Shape {
	shape, zipped := Shape{layout: t.layout, words: t.words}, isZipped(s.Content)
	shape.unread = t.missed || len(s.Content) > 0 && !t.known && !t.blank && !filetext.IsMedia(s.Content)
	switch {
	case len(s.Content) == 0:
	case (t.known || t.blank) && (zipped || bytes.IndexByte(s.Content, 0) < 0 && !bytes.HasPrefix(s.Content, []byte("%PDF-"))):
		shape.sorts, shape.pictures = t.sorts(zipped || len(s.Content) >= longFrom), t.pictures
	case !shape.HasWords() && !t.scanned && filetext.IsDocument(s.Content):
		shape.sorts = append(sortsOf(s.Content), closed)
	default:
		shape.sorts = sortsOf(s.Content)
	}
	return shape
}

// HasAgain reports whether a file has one of some runs, which another lacks.
func (f *File) HasAgain(ctx context.Context, runs []Run, other Matcher) bool {
	mine := Shape{layout: f.text(ctx).layout}.matcher()
	return slices.ContainsFunc(runs, func(run Run) bool { return mine.has(run) && !other.has(run) })
}

// Parting is what is noted of a file as it goes.
type Parting struct {
	Matcher
	// Cut are the runs that its successor lacks, if that lacks a word too.
	Cut []Run
	// Lost are the sorts of what may have gone with it, and cannot be compared.
	Lost []Sort
}

// givingWayTo returns the parting of a file whose successor, if any, has some shape. A word that is typed to its end is not lost.
func (s Shape) givingWayTo(next Shape) Parting {
	p, old, now := Parting{Matcher: s.matcher(), Lost: slices.Clip(s.sorts)}, text{words: s.words}, text{words: next.words}
	if next.HasWords() {
		if old.losesTo(now) {
			p.Cut = slices.DeleteFunc(slices.Concat(s.sentences.runsOf(3), s.source.runsOf(3)), next.matcher().has)
		}
		p.Lost = s.sortsBeyond(next, len(p.Cut) == 0)
	}
	if len(p.Cut) > 0 || s.HasWords() && !next.HasWords() {
		p.Lost = append(p.Lost, prose)
	}
	if s.unread {
		p.Lost = append(p.Lost, Unread)
	}
	return p
}

func (t text) losesTo(next text) bool {
	added := slices.Sorted(maps.Keys(next.surplus(t)))
	for lost := range t.surplus(next) {
		if i, _ := slices.BinarySearch(added, lost); i == len(added) || !strings.HasPrefix(added[i], lost) {
			return true
		}
	}
	return false
}

// HasWords reports whether any were found in the file.
func (s Shape) HasWords() bool { return len(s.sentences) > 0 }

// MayHaveWords reports whether it has some, or writing that could not be read.
func (s Shape) MayHaveWords() bool { return s.HasWords() || s.unread }

// Run is the lengths of two or three sentences in a row. Beyond the ends of a text they are zero.
type Run uint64

func (l lengths) runsOf(length int) (runs []Run) {
	padded := slices.Concat([]uint16{0}, l, []uint16{0})
	for i := 0; len(l) > 0 && i+length <= len(padded); i++ {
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

// OutlineOfWords returns that of a text with some number of sentences, given some of its runs.
func OutlineOfWords(length int, runs []Run) Outline {
	return Outline{Kind: sentences, Sentences: length, Runs: runs}
}

// IsOfWords reports whether it is a text's.
func (o Outline) IsOfWords() bool { return o.Kind == sentences }

// Keys are what to list it under. Whatever may come from it has one of them, since it cannot have a third of the runs among the others.
func (o Outline) Keys() []Run {
	if len(o.Runs) == 0 {
		return []Run{o.Kind.Key()}
	}
	return o.Runs[:2*len(o.Runs)/3+1]
}

// Keys are what to look for outlines under.
func (m Matcher) Keys() []Run {
	if !m.HasWords() {
		return nil
	}
	return slices.AppendSeq([]Run{sentences.Key()}, maps.Keys(m.runs))
}

// outline takes runs at even steps.
func (l lengths) outline() Outline {
	all := l.runsOf(2)
	if len(all) > maxRuns {
		all = l.runsOf(3)
	}
	o, n := Outline{Kind: sentences, Sentences: len(l)}, min(len(all), maxRuns)
	for i := range n {
		if run := all[i*len(all)/n]; !slices.Contains(o.Runs, run) {
			o.Runs = append(o.Runs, run)
		}
	}
	return o
}

// Outlines returns one for each way to divide a text that the ones before it cannot stand for.
func (s Shape) Outlines() (all []Outline) {
	for _, l := range []lengths{s.sentences, s.unwrapped, s.source} {
		if len(l) > 0 && (all == nil || !slices.ContainsFunc(all, Shape{layout: layout{sentences: l}}.matcher().IsCloseTo)) {
			all = append(all, l.outline())
		}
	}
	return all
}

// Matcher matches one file with many outlines.
type Matcher struct {
	Shape
	// runs has the number of sentences that each was found among.
	runs map[Run]int
}

func (s Shape) matcher() Matcher {
	s.words = nil
	m := Matcher{s, map[Run]int{}}
	for _, l := range []lengths{s.source, s.unwrapped, s.sentences} {
		for _, run := range slices.Concat(l.runsOf(2), l.runsOf(3)) {
			m.runs[run] = len(l)
		}
	}
	return m
}

func (m Matcher) has(run Run) bool { return m.runs[run] > 0 }

// count returns how many runs of an outline the file has, when it is divided into between least and most sentences.
func (m Matcher) count(o Outline, least, most int) (n int) {
	for _, run := range o.Runs {
		if among := m.runs[run]; least <= among && among <= most {
			n++
		}
	}
	return n
}

// Shared returns the runs of an outline that the file has.
func (m Matcher) Shared(o Outline) (shared []Run) {
	for _, run := range o.Runs {
		if m.has(run) {
			shared = append(shared, run)
		}
	}
	return shared
}

// MayComeFrom reports whether the file has a third of an outline. A far longer one would by chance, and does not count.
func (m Matcher) MayComeFrom(o Outline) bool {
	return m.HasWords() && o.IsOfWords() && (len(o.Runs) == 0 || 3*m.count(o, 1, 8*o.Sentences+maxRuns) >= len(o.Runs))
}

// IsCloseTo reports whether an outline can stand for the file too.
func (m Matcher) IsCloseTo(o Outline) bool {
	return m.HasWords() && o.IsOfWords() && 2*len(m.sentences) <= 3*o.Sentences && 4*m.count(o, len(m.sentences), len(m.sentences)) >= 3*len(o.Runs)
}
