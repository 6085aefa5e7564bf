package resolve

import (
	"context"
	"errors"

	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Suggested is a suggestion, applied to a version of a document.
type Suggested struct {
	vault.Doc
	// Basis is the version for which it was made, and Version the one that it is applied to.
	Basis, Version item.ID
	// Text is the result, and Span what the suggestion has put in it.
	Text string
	Span merge.Span
}

// Admission is the leave to write a suggestion, with what that version must ask.
type Admission struct{ asked asked }

// Admit applies rules 2 and 3 of prose.go to a suggestion. It returns nil if that has words which were taken out since it was made, and which not all readers know.
func (s Settler) Admit(ctx context.Context, suggested Suggested) (*Admission, error) {
	j := s.joiner(ctx, suggested.Scope, suggested.Resource)
	base, errBase := j.load(suggested.Basis)
	now, errNow := j.load(suggested.Version)
	if err := errors.Join(errBase, errNow); err != nil {
		return nil, err
	}
	cuts, errCuts := j.cuts(now, base, base)
	kept, _, err := j.wording(now)
	if err := errors.Join(errCuts, err); err != nil {
		return nil, err
	}
	var words []string
	for _, at := range cuts.ToAsk(suggested.Text, kept) {
		if suggested.Span.Start < at.End && at.Start < suggested.Span.End {
			words = append(words, suggested.Text[at.Start:at.End])
		}
	}
	if len(words) == 0 {
		return &Admission{}, nil
	}
	known, may, err := j.readersKnow(words, base, [2]*draft{now, base})
	if !may {
		return nil, err
	}
	return &Admission{asked{words: words, known: known}}, nil
}

// IsFree reports whether there is leave, and nothing to ask.
func (a *Admission) IsFree() bool { return a != nil && a.asked.isEmpty() }

// Writing returns the context under which to write the text, as it is to be stored.
func (a *Admission) Writing(ctx context.Context, doc vault.Doc, stored []byte) context.Context {
	return vault.Asking(ctx, doc, a.asked.in(stored))
}
