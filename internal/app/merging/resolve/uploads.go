package resolve

import (
	"context"
	"strings"

	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
)

// This file compares a file that is about to be put with the version that it would replace.

// wordsOfBoth returns the wordings of a file and of a version, and whether both could be read.
func (s Settler) wordsOfBoth(ctx context.Context, file []byte, version vault.Entry) (text, now string, known bool) {
	j, d := s.joiner(ctx, version.Scope, version.Resource), &draft{}
	d.setText(file)
	text, known, errText := j.wording(d)
	now, _, errNow := j.wording(&draft{Entry: version})
	return text, now, known && errText == nil && errNow == nil
}

// MayBringName reports whether a file has a word that is written like a name, and has been taken out on the way to a version. In doubt it has.
func (s Settler) MayBringName(ctx context.Context, file []byte, version vault.Entry) bool {
	text, now, known := s.wordsOfBoth(ctx, file, version)
	cuts, err := s.joiner(ctx, version.Scope, version.Resource).cutsOfAllTime(version)
	if !known || err != nil {
		return true
	}
	cuts.Spare(now)
	return cuts.ExposureIn(text) != merge.NoName
}

// AddedNames returns the greatest exposure among the words of a file that a version lacks.
func (s Settler) AddedNames(ctx context.Context, file []byte, version vault.Entry) merge.Exposure {
	text, now, _ := s.wordsOfBoth(ctx, file, version)
	return merge.NamesCutOf(text, now).ExposureIn(text)
}

// FillsBlank reports whether a file has fewer of a redaction's blanks than a version.
func (s Settler) FillsBlank(ctx context.Context, file []byte, version vault.Entry) bool {
	text, now, _ := s.wordsOfBoth(ctx, file, version)
	return strings.Count(text, merge.Blank) < strings.Count(now, merge.Blank)
}

// IsLike reports whether a file has most of the runs of a version's words.
func (s Settler) IsLike(ctx context.Context, file []byte, version vault.Entry) bool {
	text, now, _ := s.wordsOfBoth(ctx, file, version)
	runs := merge.RunsOf(now)
	return 2*runs.Shared(merge.RunsOf(text)) > len(runs)
}

// HasNameLostFrom reports whether a file has a name of one version that another lacks.
func (s Settler) HasNameLostFrom(ctx context.Context, file []byte, had, lacks vault.Entry) bool {
	text, before, _ := s.wordsOfBoth(ctx, file, had)
	_, now, _ := s.wordsOfBoth(ctx, file, lacks)
	return merge.NamesCutOf(before, now).ExposureIn(text) != merge.NoName
}
