package resolve

import (
	"context"
	"errors"
	"strings"

	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
)

// This file compares a file that is about to be put with the version that it would replace.

// MayBringName reports whether a file has a word that is written like a name, and has been taken out on the way to a version. In doubt it has.
func (s Settler) MayBringName(ctx context.Context, file []byte, version vault.Entry) bool {
	j, d := s.joiner(ctx, version.Scope, version.Resource), &draft{}
	d.setText(file)
	text, known, errText := j.wording(d)
	now, _, errNow := j.wording(&draft{Entry: version})
	cuts, err := j.cutsOfAllTime(version)
	if !known || errors.Join(errText, errNow, err) != nil {
		return true
	}
	cuts.Spare(now)
	return cuts.ExposureIn(text) != merge.NoName
}

// FillsBlank reports whether a file has fewer of a redaction's blanks than a version. In doubt it has.
func (s Settler) FillsBlank(ctx context.Context, file []byte, version vault.Entry) bool {
	j, d := s.joiner(ctx, version.Scope, version.Resource), &draft{}
	d.setText(file)
	text, _, errText := j.wording(d)
	now, _, err := j.wording(&draft{Entry: version})
	return errText != nil || err != nil || strings.Count(text, merge.Blank) < strings.Count(now, merge.Blank)
}
