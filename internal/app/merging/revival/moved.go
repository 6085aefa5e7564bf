package revival

import (
	"context"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Undecided is the reason to ask about a file that would leave its conflict copy behind.
const Undecided = "it may have what a colleague took out of another version, and nobody has decided between the two"

// AskMoved applies rule 1 to the past that a document left where it was moved from. end is its last version there.
func (s Scope) AskMoved(ctx context.Context, file *File, e Edit, there Scope, end vault.Entry) *Question {
	moved := there.Vault.TextOf(vault.Doc{Scope: end.Scope, Resource: end.Resource}, end.Version)
	earlier := there.before(end.Resource, moved)
	if file.Size == 0 || len(earlier) == 0 || s.Equals(file, e.Resource, e.Cut) {
		return nil
	}
	mine := file.text(ctx)
	over, errOver := s.textOf(ctx, e.Resource, e.Over)
	cut, errCut := s.textOf(ctx, e.Resource, e.Cut)
	var q *Question
	var whole bool
	switch {
	case errOver != nil || errCut != nil:
		q = &Question{Reason: Unreadable}
	case mine.known && over.known && cut.known:
		past := Edit{Resource: end.Resource, Cut: moved, Saver: e.Saver}
		q, whole = there.findReturned(ctx, mine.addedTo(over, cut), past, func() []item.ID { return earlier }, func(text) bool { return true })
	case there.isBefore(file, end.Resource, moved):
		q = &Question{Reason: TakenOut}
	}
	if q == nil && e.Unseen && (!whole || mine.partial || mine.opaque) {
		q = &Question{Reason: MayBeStale}
	}
	if q != nil {
		q.Resource = e.Resource
	}
	return q
}
