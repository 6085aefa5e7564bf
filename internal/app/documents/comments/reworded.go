package comments

import (
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/merge"
	"harborline/internal/sync/item"
)

// A suggestion is stored as edits of a passage, so it cannot be read once a redaction has erased the version that has that.

// Rewording has the blanks in a suggestion's passage, and in what it suggests for that.
type Rewording struct {
	Passage []merge.Span `json:"passage"`
	Wording []merge.Span `json:"wording,omitempty"`
}

// rewordingOf returns nil unless a remark is a suggestion for a passage in which a search finds something.
func (x *texts) rewordingOf(r remark, search func(string) []merge.Span) *Rewording {
	basis, wording, ok := x.wording(thread{r})
	if !ok {
		return nil
	} else if blanks := search(x.quote(thread{r}, basis)); len(blanks) > 0 {
		return &Rewording{blanks, search(wording)}
	}
	return nil
}

// reword makes a stand-in suggest the same for the redacted passage. If the text does not have that,
// the suggestion no longer fits, and becomes a comment that has its author's own words.
func (x *texts) reword(standIn *entry, r remark, at locate.Document, blanks Rewording) error {
	current, err := x.vault.Stat(at.Scope, at.Resource, item.ID{})
	if err != nil {
		return err
	}
	t := thread{r}
	basis, wording, known := x.wording(t)
	if now, found := x.place(t, at, current.Version); known && found {
		passage := merge.Blanked(x.quote(t, basis), blanks.Passage)
		if edits, err := editsOf(x.ctx, passage, merge.Blanked(wording, blanks.Wording)); err == nil && now.of(x.of(at, current.Version)) == passage {
			standIn.Pin, standIn.Edits = &pin{current.Version, now}, edits
			return nil
		}
	}
	standIn.becomeComment()
	return x.ctx.Err()
}
