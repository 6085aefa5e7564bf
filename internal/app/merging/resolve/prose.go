package resolve

import (
	"bytes"
	"errors"
	"slices"

	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// The rule for merging prose:
//
//  1. Edits merge by place, as [merge.Prose] says.
//  2. If the result has words that one side took out, it stands, and asks the writers about them (questions.go).
//  3. That holds only if all who read it now could read those words already (readers.go). Otherwise their passage is held out.
//  4. If one side took a name out, it also asks about the names that the other brought in. That is a guess, so it holds no passage out.
//     So it does about that name in a path that the other gave (titles.go).

// manner says what the caller of [joiner.mergeProse] can do with the result.
type manner uint8

const (
	// joining writes the result with its ask, and makes a conflict copy of either side.
	joining manner = iota
	// forBase only builds on it.
	forBase
	// accepting writes it with its ask, and makes a conflict copy only of the second side.
	accepting
	// taking makes that copy too, but holds out every passage that would ask.
	taking
	// repeating is taking, but writes the result with its ask, so a guess holds no passage out.
	repeating
)

// proseOutcome is what has become of the two sides of a merge.
type proseOutcome struct {
	// lost says of each whether the result lacks some of its wording.
	lost [2]bool
	// undoes is set if the result has words which a side took out, and asks nobody about them.
	undoes bool
	// heldOut are the words for which a passage was held out.
	heldOut []string
}

// losers returns those of the versions behind the two sides that need a conflict copy.
func (o *proseOutcome) losers(first []*draft, second *draft) (lost []*draft) {
	if o != nil && o.lost[1] {
		lost = append(lost, second)
	}
	if o != nil && o.lost[0] {
		lost = append(lost, first...)
	}
	for _, d := range lost {
		d.heldOut = append(d.heldOut, o.heldOut...)
	}
	return lost
}

// errWrongBase is a base that was joined from several and has a word twice, so that each side seems to have deleted one of the two.
var errWrongBase = errors.New("the merge would lose a word that both sides have")

// mergeProse merges next's text into joined. It returns nil, and changes nothing, unless they are prose with a base and can be merged.
func (j *joiner) mergeProse(joined, base, next *draft, how manner) (*proseOutcome, error) {
	texts, err := j.texts(base, joined, next)
	if err != nil || !merge.IsProse(joined.Path) || slices.ContainsFunc(texts, func(text []byte) bool { return !merge.Mergeable(text) }) {
		return nil, unlessUnmergeable(err)
	}
	sides := [2]*draft{joined, next}
	p := proseMerge{joiner: j, name: joined.Path, texts: texts, with: merge.Options{Firm: how >= accepting}}
	for i, side := range sides {
		if p.cuts[i], err = j.cuts(side, base, sides[1-i]); err != nil {
			return nil, err
		}
	}
	if joined.Resource != next.Resource { // No question is carried on from another document, so it is asked anew.
		open, _ := j.heldWords(j.ctx, next.Entry)
		p.cuts[0].Ask(open)
	}
	if ok, err := p.run(); !ok {
		return nil, err
	}
	if base.merged && merge.Drops(p.Text, texts[1], texts[2]) {
		return nil, errWrongBase
	}
	if len(p.back) > 0 {
		if twin, err := j.writtenByBoth(sides); err != nil {
			return nil, err
		} else if twin != nil {
			if p.texts[0], err = j.text(twin); err != nil {
				return nil, err
			} else if ok, err := p.run(); !ok {
				return nil, err
			}
		}
	}
	asked, stands := joined.asked.with(p.sentences()), how == forBase
	if len(p.back) > 0 && (how == joining || how == accepting || how == repeating && len(p.sureWords()) == 0) {
		known, may, err := j.readersKnow(p.words(anyWord), base, sides)
		guessed := false
		if !may && err == nil && joined.Resource == j.resource { // A guess holds no passage out. It keeps the whole text from those readers.
			known, guessed, err = j.readersKnow(p.sureWords(), base, sides)
		}
		if stands = may || guessed; err != nil {
			return nil, err
		} else if stands {
			asked.unshown = asked.unshown || guessed
			asked.words, asked.known = slices.Concat(asked.words, p.words(anyWord)), slices.Concat(asked.known, known)
		}
	}
	var heldOut []string
	if !stands {
		heldOut = p.words(func(word merge.Typed) bool { return word.ID != spared })
		if ok, err := p.holdOut(); !ok {
			return nil, err
		}
	}
	if how != forBase {
		if asked, err = p.withNewNames(asked, base, sides); err != nil {
			return nil, err
		} else if asked, err = p.withTitledNames(asked, base, sides); err != nil {
			return nil, err
		}
	}
	if doubles, err := j.doubles(p.Text, joined, next); doubles || err != nil {
		return nil, err
	}
	switch {
	case bytes.Equal(p.Text, texts[1]):
	case bytes.Equal(p.Text, texts[2]):
		joined.adopt(next)
	default:
		joined.setText(p.Text)
	}
	if joined.asked = asked; !asked.isEmpty() {
		joined.setText(p.Text)
	}
	if joined.clearOf = next.Version; p.Undoes || !stands && len(p.back) > 0 {
		joined.clearOf = item.ID{}
	}
	return &proseOutcome{p.Lost, !stands && len(p.back) > 0, heldOut}, nil
}

// proseMerge is one merge of two texts, which is made again for each passage that is held out.
type proseMerge struct {
	*joiner
	name string
	// texts are the base and the sides, and cuts what each side has taken out.
	texts [][]byte
	cuts  [2]merge.Cuts
	with  merge.Options

	merge.Merged
	// back are the words of the result that a side took out. Those that a clash has spared have the ID spared.
	back []merge.Typed
}

const spared = -1

// run reports whether the texts can be merged.
func (p *proseMerge) run() (ok bool, err error) {
	p.back = nil
	for side := range 2 { // A side that has changed nothing needs no comparison, unless it has typed words and taken them out again.
		if other := p.texts[2-side]; bytes.Equal(p.texts[0], p.texts[1+side]) && len(p.cuts[side].ToAsk(string(other), string(p.texts[1+side]))) == 0 {
			p.Merged = merge.Merged{Text: other}
			return true, nil
		}
	}
	if p.Merged, ok, err = confined.Prose(p.ctx, p.name, p.texts[0], p.texts[1], p.texts[2], p.with); !ok {
		return false, err
	}
	for _, span := range p.Spared {
		p.back = append(p.back, merge.Typed{Span: span, ID: spared})
	}
	for cutter, cuts := range p.cuts {
		typed := p.Typed
		for _, word := range cuts.ToAsk(string(p.Text), string(p.texts[1+cutter])) {
			for len(typed) > 0 && typed[0].End <= word.Start {
				typed = typed[1:]
			}
			if len(typed) > 0 && typed[0].Start < word.End && typed[0].Side != cutter {
				p.back = append(p.back, merge.Typed{Span: word, Side: typed[0].Side, ID: typed[0].ID})
			}
		}
	}
	return true, nil
}

// holdOut leaves out the passages that bring words back. With [merge.Options.Firm] it leaves those of the first side to the caller.
func (p *proseMerge) holdOut() (ok bool, err error) {
	for range maxHoldRounds { // Words get new neighbours.
		before := p.with
		for _, word := range p.back {
			if word.ID == spared {
				p.with.Strict = !p.with.Firm
			} else if (word.Side == 1 || !p.with.Firm) && !slices.Contains(p.with.Hold, word.ID) {
				p.with.Hold = append(p.with.Hold, word.ID)
			}
		}
		if p.with.Strict == before.Strict && len(p.with.Hold) == len(before.Hold) {
			return p.with.Firm || len(p.back) == 0, nil
		} else if ok, err := p.run(); !ok {
			return false, err
		}
	}
	return false, nil
}

// withNewNames applies rule 4. Readers who never had the name that went are kept from the text. A guest's copy has nobody to ask.
func (p *proseMerge) withNewNames(a asked, base *draft, sides [2]*draft) (asked, error) {
	if sides[0].Resource == vault.GuestCopyOf(sides[0].Scope) {
		return a, nil
	}
	for _, side := range p.texts[1:] {
		brought, gone := merge.NewNames(string(p.texts[0]), string(side), string(p.Text))
		if brought = slices.DeleteFunc(brought, func(name string) bool { return slices.Contains(a.words, name) }); len(brought) == 0 {
			continue
		}
		known, shown, err := p.readersKnow(gone, base, sides)
		if err != nil {
			return a, err
		}
		a.words, a.known, a.unshown = slices.Concat(a.words, brought), slices.Concat(a.known, known), a.unshown || !shown
	}
	return a, nil
}

// askAboutNewNames applies rule 4 to a text that was merged by another base.
func (j *joiner) askAboutNewNames(merged, base, ours, theirs *draft) error {
	texts, err := j.texts(base, ours, theirs, merged)
	if err != nil || !merge.IsProse(merged.Path) {
		return unlessUnmergeable(err)
	}
	p := proseMerge{joiner: j, texts: texts[:3], Merged: merge.Merged{Text: texts[3]}}
	if merged.asked, err = p.withNewNames(merged.asked, base, [2]*draft{ours, theirs}); !merged.asked.isEmpty() {
		merged.setText(p.Text)
	}
	return err
}

// sureWords returns those that are back and were taken out, and are not just like a name that was.
func (p *proseMerge) sureWords() []string {
	sure := [2][]merge.Span{p.cuts[0].Returned(string(p.Text)), p.cuts[1].Returned(string(p.Text))}
	return p.words(func(word merge.Typed) bool { return word.ID == spared || slices.Contains(sure[1-word.Side], word.Span) })
}

func anyWord(merge.Typed) bool { return true }

// words returns some of those that are back.
func (p *proseMerge) words(which func(merge.Typed) bool) (words []string) {
	for _, word := range p.back {
		if which(word) {
			words = append(words, string(p.Text[word.Start:word.End]))
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

func (p *proseMerge) sentences() (sentences []string) {
	for _, s := range p.Shared {
		sentences = append(sentences, string(p.Text[s.Start:s.End]))
	}
	return sentences
}

// writtenByBoth returns the latest text that both sides came to by themselves, as when both accept one suggestion, or nil. It is their true base.
func (j *joiner) writtenByBoth(sides [2]*draft) (*draft, error) {
	ours, errOurs := j.ownVersions(sides[0], sides[1])
	theirs, errTheirs := j.ownVersions(sides[1], sides[0])
	if err := errors.Join(errOurs, errTheirs); err != nil {
		return nil, err
	}
	for _, d := range ours {
		for _, other := range theirs {
			if same, err := j.same(d, other); err != nil && !isLost(err) {
				return nil, err
			} else if same && !j.keepsText(d) && !j.keepsText(other) {
				return d, nil
			}
		}
	}
	return nil, nil
}

// keepsText reports whether a version has the text of a parent. In doubt it has.
func (j *joiner) keepsText(d *draft) bool {
	return slices.ContainsFunc(d.Parents[:min(len(d.Parents), MaxHeads)], func(id item.ID) bool {
		parent, err := j.load(id)
		if err != nil {
			return true
		}
		same, err := j.same(d, parent)
		return same || err != nil
	})
}
