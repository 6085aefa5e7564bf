package resolve

import (
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
)

// blankInPlace blanks in a copy or a moved text what was taken out of some source texts, where it stood in those.
// The same words elsewhere are their author's own, and stay. It reports false if the draft is no prose, or a place cannot be found.
func (j *joiner) blankInPlace(d *draft, cuts merge.Cuts, sources ...string) (done bool, _ error) {
	if words, _, err := j.wording(d); err != nil || cuts.In(words) == 0 {
		return err == nil, err
	}
	content, err := j.text(d)
	if err != nil || !merge.IsProse(d.Path) || !merge.Mergeable(content) {
		return false, unlessUnmergeable(err)
	}
	text, done := string(content), len(sources) > 0
	for _, source := range sources {
		var lost bool
		text, lost = cuts.BlankedAt(source, text, confined.Diff(j.ctx, source, text))
		done = done && !lost
	}
	d.setText([]byte(text))
	return done, j.ctx.Err()
}

// blankFrom is [joiner.blankInPlace] with one version as the source. If that has gone, the draft's document began as the nearest text to it.
func (j *joiner) blankFrom(source, d *draft, cuts merge.Cuts) (done bool, err error) {
	if source.Deleted {
		doc := vault.Doc{Scope: d.Scope, Resource: d.Resource}
		if source, err = j.joiner(j.ctx, doc.Scope, doc.Resource).load(j.oldest(doc)); isLost(err) {
			return j.blankInPlace(d, cuts)
		} else if err != nil {
			return false, err
		}
	}
	words, _, err := j.wording(source)
	if err != nil {
		return false, err
	}
	return j.blankInPlace(d, cuts, words)
}
