package resolve

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// asked is what a draft is to ask the writers about.
type asked struct {
	// words are those that one side took out, and known the versions that show all readers to have them already.
	words []string
	known []item.ID
	// titled are names that one side took out, and the other put into the path.
	titled []string
	// unshown is set if no version shows that.
	unshown bool
	// sentences are those that both sides changed.
	sentences []string
}

// askOfCopy returns what the conflict copy of a draft asks: about the words for which a passage of it was held out.
func (j *joiner) askOfCopy(loser *draft) (*vault.NewAsk, error) {
	if len(loser.heldOut) == 0 {
		return nil, nil
	}
	text, _, err := j.wording(loser)
	return asked{words: loser.heldOut}.in([]byte(text)), err
}

// ask returns what a version with a draft's text asks at some path, or nil.
func (d *draft) ask(path string) *vault.NewAsk { return d.asked.at(path, d.text) }

func (a asked) isEmpty() bool { return len(a.words)+len(a.titled)+len(a.sentences) == 0 }

func (a asked) with(sentences []string) asked {
	a.sentences = slices.Concat(a.sentences, sentences)
	return a
}

// in returns the ask for a version with some text, or nil if that has none of it.
func (a asked) in(text []byte) *vault.NewAsk { return a.at("", text) }

// at is in for a version that also has some path.
func (a asked) at(path string, text []byte) *vault.NewAsk {
	if a.isEmpty() {
		return nil
	}
	ask, vocabulary := vault.NewAsk{Known: a.known, Unshown: a.unshown, Size: int64(len(text))}, merge.VocabularyOf(string(text))
	for _, word := range a.words {
		if at, has := vocabulary.Find(word); has {
			ask.Words = append(ask.Words, document.Span{Start: uint32(at.Start), End: uint32(at.End)})
		}
	}
	ask.Words = append(ask.Words, a.placesIn(path)...)
	if ask.Holds = len(ask.Words) > 0; len(ask.Words) > document.MaxSpans {
		ask.Words = nil
	}
	for _, sentence := range a.sentences {
		if at := bytes.Index(text, []byte(sentence)); at >= 0 && len(ask.Sentences) < document.MaxSpans {
			ask.Sentences = append(ask.Sentences, document.Span{Start: uint32(at), End: uint32(at + len(sentence))})
		}
	}
	if !ask.Holds && len(ask.Sentences) == 0 {
		return nil
	}
	return &ask
}

// Question is what a merge asks of a document's writers, as far as a version still has it.
type Question struct {
	// Merge is the version that asked.
	Merge item.ID
	// Repeats are other merges that asked just the same, as when two devices made one at once.
	Repeats []item.ID
	// Holds is set while the version has words that one side took out, and so is kept from new readers.
	// Words has them, unless the merge can no longer be read.
	Holds bool
	Words []string
	// Sentences are those that both sides changed.
	Sentences []string
	// titled are the words that the merge had in its path.
	titled []string
}

func (q Question) isSameAs(other Question) bool {
	return q.Holds == other.Holds && slices.Equal(q.Words, other.Words) && slices.Equal(q.Sentences, other.Sentences)
}

// Questions returns those that are open in a version.
func (s Settler) Questions(ctx context.Context, version vault.Entry) (open []Question, _ error) {
	if len(version.Asks) == 0 || version.Deleted {
		return nil, nil
	}
	j := s.joiner(ctx, version.Scope, version.Resource)
	d := &draft{Entry: version}
	if version.Unwritten != nil {
		d.setText(version.Unwritten)
	}
	text, _, err := j.wording(d)
	if err != nil {
		return nil, err
	}
	vocabulary := merge.VocabularyOf(text)
	for _, ask := range version.Asks {
		q, merged, err := j.asks(ask)
		if err != nil {
			return nil, err
		}
		if len(q.Words)+len(q.titled) > 0 {
			forms := formsOf(q.Words, text, merged)
			q.Words = slices.DeleteFunc(q.Words, func(word string) bool { return !vocabulary.Has(word) })
			q.Words = append(q.Words, forms...)
			for _, name := range q.titled {
				if (len(inPath(version.Path, name)) > 0 || vocabulary.Has(name)) && !slices.Contains(q.Words, name) {
					q.Words = append(q.Words, name)
				}
			}
			q.Holds = len(q.Words) > 0
		}
		q.Sentences = slices.DeleteFunc(q.Sentences, func(sentence string) bool { return !strings.Contains(text, sentence) })
		if i := slices.IndexFunc(open, q.isSameAs); i >= 0 {
			open[i].Repeats = append(open[i].Repeats, q.Merge)
		} else if q.Holds || len(q.Sentences) > 0 {
			open = append(open, q)
		}
	}
	return open, nil
}

// formsOf returns the other forms that some words have been given in a text, since the merge that asked about them.
func formsOf(words []string, text, merged string) []string {
	cuts := merge.Cuts{}
	cuts.Ask(words)
	return wordsAt(text, cuts.OtherForms(text, merged))
}

// wordsAt returns each once, sorted.
func wordsAt(text string, spans []merge.Span) (words []string) {
	for _, at := range spans {
		words = append(words, text[at.Start:at.End])
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// asks returns a question as its merge put it, and the text of that.
func (j *joiner) asks(ask document.Ask) (_ Question, text string, _ error) {
	q := Question{Merge: ask.Merge, Holds: ask.Holds}
	if fate, _ := j.Node.Eraser.Fate(j.scope.Space, j.scope.ID, j.resource, ask.Merge); fate == replicate.Thinned { // It is spared while the story has its words.
		return Question{Merge: ask.Merge}, "", nil
	}
	merged, err := j.Vault.Stat(j.scope, item.ResourceID{}, ask.Merge) // It may be of a document that this one has replaced.
	d := &draft{Entry: merged}
	if err == nil {
		text, _, err = j.wording(d)
	}
	own := slices.IndexFunc(d.Asks, func(other document.Ask) bool { return other.Merge == ask.Merge })
	if isLost(err) || err == nil && own < 0 {
		return q, "", nil
	} else if err != nil {
		return q, "", err
	}
	quote := func(spans []document.Span) (quoted []string) {
		for _, s := range spans {
			if s.Start < s.End && uint64(s.End) <= uint64(len(text)) {
				quoted = append(quoted, text[s.Start:s.End])
			}
		}
		return quoted
	}
	q.Words, q.Sentences = quote(d.Asks[own].Words), quote(d.Asks[own].Sentences)
	q.titled = titledIn(d.Path, d.Asks[own].Words)
	return q, text, nil
}

// heldWords reports whether a version, or the one that it shows, has words that a merge has asked about. In doubt it has.
func (s Settler) heldWords(ctx context.Context, version vault.Entry) (words []string, held bool) {
	var err error
	if shown := version.Shows; !shown.IsZero() && len(version.Asks) == 0 {
		version, err = s.Vault.Stat(version.Scope, shown.Resource, shown.Version)
	}
	if err != nil || !slices.ContainsFunc(version.Asks, func(ask document.Ask) bool { return ask.Holds }) {
		return nil, err != nil && !isLost(err)
	}
	open, err := s.Questions(ctx, version)
	for _, q := range open {
		words, held = append(words, q.Words...), held || q.Holds
	}
	slices.Sort(words)
	return slices.Compact(words), held || err != nil
}

// Answer writes a version that has the text of the current one, and no longer carries the questions of some merges.
func (s Settler) Answer(ctx context.Context, current vault.Entry, merges []item.ID) (vault.Entry, error) {
	w := vault.Write{Resource: current.Resource, Parents: []item.ID{current.Version}, Time: current.Time, Action: document.Renamed, Answers: merges}
	return s.Vault.Amend(ctx, current.Scope, w)
}
