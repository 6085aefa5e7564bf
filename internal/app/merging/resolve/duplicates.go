package resolve

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Duplicated is [vault.Config.Duplicated]. A save asks about a word that it brings to its document, if it has that in a run of three words
// as a story does which is asked about it, or as the merge that asked did. If the words of a question are unknown, it asks if it brings most runs of the story.
func (s Settler) Duplicated(ctx context.Context, file []byte, parents, stories []vault.Entry) (_ *vault.NewAsk, merges []item.ID, _ error) {
	j, d := s.joiner(ctx, stories[0].Scope, item.ResourceID{}), &draft{}
	d.setText(file)
	text, known, err := j.wording(d)
	if !known {
		return nil, nil, err
	}
	before := make([]string, len(parents))
	for i, parent := range parents {
		before[i], _, _ = j.wording(&draft{Entry: parent}) // If that cannot be read, all its words count as new.
	}
	gain := merge.GainOf(text, before...)
	runs, old := merge.Runs(nil), merge.Runs(nil)
	var words []string
	unknown := false
	for _, story := range stories {
		guarded, err := s.guardedIn(ctx, story)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		} else if err != nil { // This device cannot have handed it out, and it must not stop every save.
			continue
		}
		for _, g := range guarded {
			if g.whole != nil && runs == nil {
				runs, old = merge.RunsOf(text), merge.RunsOf(before...)
			}
			brought, whole := gain.Brings(g.settings), 2*g.whole.Shared(runs) > len(g.whole) && 2*g.whole.Shared(old) <= len(g.whole)
			if whole || len(brought) > 0 {
				words, merges, unknown = append(words, brought...), append(merges, g.merge), unknown || whole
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

// guarded is what a question keeps from new readers: its words in their settings or, if they are unknown, the whole story.
type guarded struct {
	merge    item.ID
	settings merge.Settings
	whole    merge.Runs
}

// guardedByVersion spares reading every asked story again for each key that is typed in another.
var guardedByVersion, _ = lru.New[item.ID, []guarded](maxGuardedKept)

// guardedIn includes the questions that rest, since a passage that is cut from a story is often pasted into another.
func (s Settler) guardedIn(ctx context.Context, story vault.Entry) (all []guarded, _ error) {
	if all, known := guardedByVersion.Get(story.Version); known {
		return all, nil
	}
	j := s.joiner(ctx, story.Scope, story.Resource)
	told, _, err := j.wording(&draft{Entry: story})
	if err != nil {
		return nil, err
	}
	sure := true
	for _, ask := range story.Asks {
		q, merged, err := j.asks(ask)
		switch {
		case err == nil && !q.Holds:
		case err == nil && len(q.Words) > 0:
			all = append(all, guarded{merge: ask.Merge, settings: merge.SettingsOf(append(q.Words, formsOf(q.Words, told, merged)...), told, merged)})
		case ask.Holds:
			all, sure = append(all, guarded{merge: ask.Merge, whole: merge.RunsOf(told)}), false // The merge may yet arrive.
		}
	}
	if sure {
		guardedByVersion.Add(story.Version, all)
	}
	return all, nil
}
