package comments

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"harborline/internal/app/merging/typing"
	"harborline/internal/authority"
	"harborline/internal/content/standing"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Decide accepts or declines a suggestion. That takes a writer, but its author may decline it too.
func (s *Service) Decide(ctx context.Context, req schema.DecideRequest) (schema.Commented, error) {
	return s.write(ctx, req.Doc, req.Wait, req.Timeout, func(d discussion) (draft, error) {
		t, _, err := findComment(d.threads, req.Thread)
		switch {
		case err != nil:
			return draft{}, err
		case !t.suggests():
			return draft{}, schema.Errorf(schema.CodeInvalid, "that is a comment, and suggests nothing")
		case !t.undecided():
			return draft{}, schema.Errorf(schema.CodeConflict, "the suggestion has been %s already", s.texts(ctx).suggestion(t, d).Status)
		case req.Accept || s.Catalog.AuthorsIn(d.Scope.Space)(t[0].Author) != s.Catalog.Device.Person().String():
			err = s.Names.Require(d.Scope, authority.Write)
		}
		e := t.draft(declines)
		if e.Settled = append(t.unsettled(), t.lostAcceptances()...); req.Accept && err == nil {
			e.Act = accepts
			e.Result, err = s.apply(ctx, d, t, req.Consent)
		}
		return e, err
	})
}

// apply writes a suggestion into the text. Should the device stop before it has said so, the suggestion no longer fits, and is not applied twice.
func (s *Service) apply(ctx context.Context, d discussion, t thread, consent schema.Consent) (item.ID, error) {
	r, err := s.Vault.Open(d.Scope, d.Resource, d.current.Version)
	if err = cmp.Or(d.current.Dispute(), err); err != nil {
		return item.ID{}, err
	}
	stored, err := io.ReadAll(io.LimitReader(r, typing.MaxStored))
	if err != nil {
		return item.ID{}, err
	}
	text, admission := s.texts(ctx).withSuggestion(t, d.Document, d.current.Version)
	if admission == nil {
		return item.ID{}, schema.Errorf(schema.CodeConflict, "the suggestion no longer fits the text").WithHint("decline it, or make the change by hand")
	}
	doc := schema.Doc{Scope: d.Scope.ID.String(), Resource: d.Resource.String()}
	content := typing.FromEditor([]byte(text), stored)
	written, err := s.Put(admission.Writing(ctx, d.Doc(), content), doc, bytes.NewReader(content), schema.WriteOptions{Wait: schema.Local, Base: d.current.Version.String(), Consent: consent})
	if schema.CodeOf(err) == schema.CodeConflict {
		return item.ID{}, schema.Errorf(schema.CodeConflict, "the text has just changed, so nothing was written").WithHint("try again")
	} else if err != nil {
		return item.ID{}, err
	}
	return item.ParseID(written.Version)
}

// rightful drops the remarks that only a writer may make, if someone else did. Hosts cannot see what a remark says, so each reader does this.
func (s *Service) rightful(t thread) (kept thread, _ error) {
	for _, r := range t {
		counts, err := s.counts(kept, r)
		if err != nil {
			return t, err
		} else if counts {
			kept = append(kept, r)
		}
	}
	return kept, nil
}

// counts judges a remark by those of its thread that came before it and count.
func (s *Service) counts(t thread, r remark) (bool, error) {
	switch r.Act {
	case accepts:
		if is := s.Vault.Standings(r.Scope, r.Subject).Of(r.Result); is.SetAside() || is == standing.Declined {
			return false, nil
		}
	case declines:
		if authorOf := s.Catalog.AuthorsIn(r.Scope.Space); authorOf(r.Author) == authorOf(t[0].Author) {
			return true, nil
		}
	case pins:
		if r.Author == t[0].Author && s.isAdrift(t) { // Its author cannot move it from a place that it still has.
			return true, nil
		}
	default:
		return true, nil
	}
	return s.Vault.WrittenWith(r.Scope, r.ID, authority.Write)
}
