package revival

import (
	"context"
	"strings"

	"github.com/aymanbagabas/go-udiff/lcs"

	"harborline/internal/sync/item"
)

// An editor that was left open saves a file that lacks all that was added since it read its text. So does someone who cuts just that.

// AskDropped applies rule 5 to a file that may have been made from any of some earlier versions. The zero one stands for those that are gone.
func (s Scope) AskDropped(ctx context.Context, file *File, e Edit, earlier []item.ID) *Question {
	if len(earlier) == 0 {
		return nil
	}
	mine := file.text(ctx)
	over, err := s.textOf(ctx, e.Resource, e.Over)
	if err != nil || !over.known || !mine.known && !mine.blank || len(over.inserted(mine)) == 0 { // [Scope.Ask] deals with what cannot be compared.
		return nil
	}
	var found *Question
	onlyCuts := len(mine.inserted(over)) == 0
	for old, err := range readAll(ctx, earlier, maxReadBytes, func(version item.ID) ([]byte, error) {
		if version == (item.ID{}) {
			return nil, nil
		}
		return s.contentOf(e.Resource, version)
	}) {
		if err != nil {
			return &Question{Reason: MayBeStale, Resource: e.Resource}
		}
		gain := mine.keeps(over, old.text)
		if unknown := !old.known && !old.blank; len(gain.lost) == 0 || gain.kept > len(gain.lost) && !unknown {
			continue
		}
		found = &Question{Reason: Drops, Resource: e.Resource, Words: strings.Join(gain.lost[:min(len(gain.lost), maxQuoted)], " ")}
		if found.MayBeCut = onlyCuts || gain.kept >= len(phrase{}) || !gain.lostPassage; !found.MayBeCut {
			break
		}
	}
	return found
}

// remains is what a file has of the words that a change added.
type remains struct {
	// kept counts those that it has among the same neighbours, and lost are the others.
	kept int
	lost []string
	// lostPassage is set unless the change only put those in the place of others, a few at a time.
	lostPassage bool
}

// keeps compares a text with the change from an older one to a newer.
func (t text) keeps(newer, older text) (gain remains) {
	all := func(string) bool { return true }
	mine, now, old := t.count(all), newer.count(all), older.count(all)
	gone := newer.inserted(t)
	for _, change := range lcs.DiffLines(older.words, newer.words) {
		for i := change.ReplStart; i < change.ReplEnd; i++ {
			isNew, has := false, false
			for middle := i - 1; middle <= i+1; middle++ {
				p := newer.around(middle)
				isNew, has = isNew || now.phrases[p] > old.phrases[p], has || mine.phrases[p] > old.phrases[p]
			}
			if has {
				gain.kept++
			} else if isNew && gone[newer.words[i]] { // The diff of a large change is rough, and has passages that did not change.
				gain.lost = append(gain.lost, newer.words[i])
				gain.lostPassage = gain.lostPassage || change.Start == change.End || change.ReplEnd-change.ReplStart > maxStock
			}
		}
	}
	return gain
}
