package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Duplicated is [vault.Config.Duplicated]. A save asks about a word that it brings to its document, if it has that in a run of three words
// as a doubted text does, or as the merge that asked did. If the words of a doubt are unknown, it asks if it brings most runs of that text, or has its bytes.
func (s Settler) Duplicated(ctx context.Context, file []byte, parents []vault.Entry, doubted vault.Doubted) (_ *vault.NewAsk, merges []item.ID, _ error) {
	all := s.guardedAmong(ctx, doubted)
	if len(all) == 0 || ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	j, d := s.joiner(ctx, doubted.Scope, item.ResourceID{}), &draft{}
	d.setText(file)
	var text string
	var before []string
	if slices.ContainsFunc(all, func(g guarded) bool { return len(g.settings)+len(g.whole) > 0 }) {
		var err error
		if text, _, err = j.wording(d); err != nil {
			return nil, nil, err
		}
	}
	for i := 0; i < len(parents) && text != ""; i++ {
		had, _, _ := j.wording(&draft{Entry: parents[i]}) // If that cannot be read, all its words count as new.
		before = append(before, had)
	}
	gain, sum := merge.GainOf(text, before...), sha256.Sum256(file)
	runs, old := merge.Runs(nil), merge.Runs(nil)
	allRuns := sync.OnceValue(func() merge.Runs { return merge.RunsOf(text) })
	var words []string
	unknown := false
	for _, g := range all {
		if g.whole != nil && runs == nil {
			runs, old = allRuns(), merge.RunsOf(before...)
		}
		brought, whole := gain.Brings(g.settings), 2*g.whole.Shared(runs) > len(g.whole) && 2*g.whole.Shared(old) <= len(g.whole)
		if len(brought) > 0 && g.start != nil && !g.sharesPassage(allRuns()) {
			brought = nil
		}
		if len(brought) == 0 && len(before) == 0 && bytes.Equal(g.start, sum[:]) {
			whole = true
		}
		if whole || len(brought) > 0 {
			words, merges, unknown = append(words, brought...), append(merges, g.merge), unknown || whole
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

// guardedAmong leaves out what cannot be read. This device cannot have handed that out, and it must not stop every save.
func (s Settler) guardedAmong(ctx context.Context, doubted vault.Doubted) (all []guarded) {
	for _, story := range doubted.Stories {
		if more, err := s.guardedIn(ctx, story); err == nil {
			all = append(all, more...)
		}
	}
	for _, clash := range doubted.Clashes {
		if more, err := s.guardedInClash(ctx, clash); err == nil {
			all = append(all, more...)
		}
	}
	return all
}

// guarded is what a doubt keeps from new readers: its words in their settings or, if they are unknown, the whole story.
type guarded struct {
	// merge is the version that asked, or the side of a clash.
	merge    item.ID
	settings merge.Settings
	whole    merge.Runs
	// The rest is for the side of a clash. passages have its words, and start is the SHA-256 of its [vault.ComparedStart].
	words    []string
	passages []merge.Runs
	start    []byte
}

// guardedByVersion spares reading every asked story again for each key that is typed in another.
var guardedByVersion, _ = lru.New[item.ID, []guarded](maxGuardedKept)

// guardedIn includes the questions that rest, since a passage that is cut from a story is often pasted into another.
func (s Settler) guardedIn(ctx context.Context, story vault.Entry) (all []guarded, _ error) {
	if all, known := guardedByVersion.Get(story.Version); known {
		return all, nil
	}
	j := s.joiner(ctx, story.Scope, story.Resource)
	last, err := j.lastText(story.Version)
	if isLost(err) {
		last = &draft{Entry: story}
	} else if err != nil {
		return nil, err
	}
	told, _, err := j.wording(last)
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
