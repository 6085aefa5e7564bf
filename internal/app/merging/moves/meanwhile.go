package moves

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// To its user a document has moved once the request has been answered. These let later requests treat it so, while the original is still listed.

// IsLeaving reports whether a document is the original of an open move.
func (s Service) IsLeaving(original item.ResourceID) bool {
	_, open := s.Open.lookup(original)
	return open
}

// AnyLeaving reports whether a scope still lists a document that this device has moved out of it, or may have.
func (o *Open) AnyLeaving(from vault.Scope) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.records() {
		if r.Move != nil && r.Move.From.Scope == from || r.Plan != nil && r.Plan.From.Scope == from {
			return true
		}
	}
	return false
}

// Into returns the open moves of which a document is the copy.
func (s Service) Into(copied item.ResourceID) []Move {
	return slices.DeleteFunc(s.Open.list(), func(m Move) bool { return m.To.Resource != copied })
}

// EndInto ends the originals of a copy at once, and theirs. It is for a copy that is about to be erased, and so will never be saved.
func (s Service) EndInto(ctx context.Context, copied item.ResourceID) error {
	for _, m := range s.Into(copied) {
		if err := s.EndInto(ctx, m.From.Resource); err != nil {
			return err
		} else if err := s.advance(ctx, m.From.Resource, true); err != nil {
			return err
		}
	}
	return nil
}

// EndOnto ends an original at once if what its end has to follow is about to be erased: one of some versions, or with none all of it.
// So an erasure that an open move meets was made without knowing of it.
func (s Service) EndOnto(ctx context.Context, original item.ResourceID, versions []item.ID) error {
	if m, _ := s.Open.lookup(original); !slices.ContainsFunc(m.Seen, func(seen item.ID) bool { return len(versions) == 0 || slices.Contains(versions, seen) }) {
		return nil
	} else if err := s.advance(ctx, original, true); err != nil {
		return err
	}
	s.Life.LogFailure("storing moves", s.store(ctx)) // It must not hold up the erasure.
	return nil
}

// Abandoned returns the copy that this device made of a document at a path, if a crash came before the move was stored.
// Either may have been edited since, so it looks for the version that the copy began as.
func (s Service) Abandoned(ctx context.Context, from vault.Doc, to vault.Scope, path string) (m Move, copied vault.Entry, found bool) {
	there, err := s.Settler.Vault.Lookup(to, path)
	if err != nil || to == from.Scope {
		return m, copied, false
	} else if copied, found = s.begunHere(there); found {
		m, found = s.moveThatMade(ctx, from, copied, there.Version)
	}
	return m, copied, found
}

// begunHere returns the first version of a document, if this device wrote it and no open move accounts for it.
func (s Service) begunHere(doc vault.Entry) (first vault.Entry, _ bool) {
	history := s.Settler.Node.Reader.History(doc.Scope.Space, doc.Resource)
	if len(history) == 0 || history[0].Author != s.Settler.Device || len(s.Into(doc.Resource)) > 0 {
		return first, false
	}
	first, err := s.Settler.Vault.Stat(doc.Scope, doc.Resource, history[0].ID)
	return first, err == nil
}

// moveThatMade returns the move of a document that a first version is the exact copy of. current is the copy's latest version.
func (s Service) moveThatMade(ctx context.Context, from vault.Doc, copied vault.Entry, current item.ID) (Move, bool) {
	v := s.Settler.Vault
	original, err := v.Stat(from.Scope, from.Resource, item.ID{})
	if err != nil || copied.Action != document.MovedHere || original.Deleted {
		return Move{}, false
	}
	// Two documents can begin alike. A copy that names no origin counts only while neither has changed.
	origin, err := v.Origin(copied)
	unchanged := current == copied.Version && original.Time.Equal(copied.Time)
	if err != nil || origin != from.Resource && (origin != item.ResourceID{} || !unchanged || !s.Settler.SameBytes(ctx, original, copied)) {
		return Move{}, false
	}
	standings := v.Standings(from.Scope, from.Resource)
	for _, r := range slices.Backward(s.Settler.Node.Reader.History(from.Scope.Space, from.Resource)) {
		if source, err := v.Stat(from.Scope, from.Resource, r.ID); err == nil && standings.Of(r.ID).Admitted() && source.Time.Equal(copied.Time) && s.Settler.SameBytes(ctx, source, copied) {
			return Move{From: from, Seen: []item.ID{r.ID}, To: vault.Doc{Scope: copied.Scope, Resource: copied.Resource}, Copy: copied.Version}, true
		}
	}
	return Move{}, false
}

// Vacate gives an original another name if it has a path, so that a write there begins a new document.
func (s Service) Vacate(ctx context.Context, in vault.Scope, path string) error {
	if s.Open.none() {
		return nil
	}
	v := s.Settler.Vault
	there, _ := v.Lookup(in, path) // The write reports a failure.
	if !s.IsLeaving(there.Resource) {
		return nil
	} else if err := s.Open.ending.Lock(ctx, there.Resource); err != nil {
		return err
	}
	defer s.Open.ending.Unlock(there.Resource)
	m, open := s.Open.lookup(there.Resource)
	if !open {
		return nil
	}
	renamed, err := v.Rename(ctx, in, there.Resource, vault.ConflictName(path, there.Resource.String()[:8]))
	if err == nil && slices.Equal(renamed.Parents, m.Seen) { // Otherwise it has an edit, which has to follow the move.
		m.Seen = []item.ID{renamed.Version}
		s.Add(m)
	}
	return err
}
