package resolve

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Duplicated is [vault.Config.Duplicated]. A file asks about a word that it brings to its document, if it has that in a [merge.Run]
// of a story which is asked about it. If the words of a question are unknown, it asks if it brings most runs of the story.
func (s Settler) Duplicated(ctx context.Context, file []byte, over vault.Entry, stories []vault.Entry) (_ *vault.NewAsk, merges []item.ID, _ error) {
	j, d := s.joiner(ctx, stories[0].Scope, over.Resource), &draft{}
	d.setText(file)
	text, known, err := j.wording(d)
	if !known {
		return nil, nil, err
	}
	var before string
	if over.Version != (item.ID{}) {
		before, _, _ = j.wording(&draft{Entry: over}) // If that cannot be read, all words count as new.
	}
	runs, had := merge.RunsOf(text), merge.VocabularyOf(before)
	var words []string
	unknown := false
	for _, story := range stories {
		told, _, err := j.wording(&draft{Entry: story})
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		} else if err != nil { // This device cannot have handed it out, and it must not stop every new file.
			continue
		}
		theirs := merge.RunsOf(told)
		shared := theirs.Shared(runs)
		if len(shared) == 0 {
			continue
		}
		open, err := s.Questions(ctx, story)
		if err != nil {
			open = []Question{{Holds: true}}
		}
		for _, q := range open {
			brought := slices.DeleteFunc(q.Words, func(word string) bool {
				return had.Has(word) || !slices.ContainsFunc(shared, func(run merge.Run) bool { return run.Has(word) })
			})
			whole := q.Holds && len(q.Words) == 0 && 2*len(shared) > len(theirs) && 2*len(theirs.Shared(merge.RunsOf(before))) <= len(theirs)
			if whole || len(brought) > 0 {
				words, merges, unknown = append(words, brought...), append(merges, q.Merge), unknown || whole
			}
		}
	}
	slices.Sort(words)
	ask := asked{words: slices.Compact(words)}.in([]byte(text))
	if unknown {
		ask = &vault.NewAsk{Ask: document.Ask{Holds: true}}
	} else if ask != nil {
		ask.Size = int64(len(file)) // The spans are in its wording, which is where they are read from.
	}
	return ask, merges, nil
}
