package moves

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/trails"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Two moves of one document that were made apart are rivals. Their copies are joined once: by the
// device that ends its move second or, if the first one's copy is out of its reach, by the first. Later cuts are for the watcher of package settle.

// meetRival is the second device's part.
func (s Service) meetRival(ctx context.Context, second, first vault.Entry) error {
	if err := s.join(ctx, second, first); err != nil || s.Settler.Reaches(first) || second.Scope.ID == second.Scope.Space.Public() {
		return err
	}
	_, err := s.Settler.Vault.SetNote(second.Scope, leftovers.RivalsTopic+second.Resource.String(), second.Version[:])
	return err
}

// joinForRival is the first one's, given the topic of the note that asks for it.
func (s Service) joinForRival(ctx context.Context, in vault.Scope, about string) error {
	v, self := s.Settler.Vault, s.Settler.Device
	resource, _ := item.ParseResourceID(about[len(leftovers.RivalsTopic):]) // zero has no ends
	notes, err := v.Notes(in, about)
	var first vault.Entry
	for _, end := range s.Settler.EndsOf(vault.Doc{Scope: in, Resource: resource}) {
		if to, _ := v.MovedTo(end); vault.MayHaveBegun(self, s.Settler.Node.Reader.History(to.Scope.Space, to.Resource)) {
			first = end
		}
	}
	var answered []byte
	if i := slices.IndexFunc(notes, func(n vault.Note) bool { return n.Author == self }); i >= 0 {
		answered = notes[i].Value
	}
	for _, n := range notes {
		if first.Action != document.MovedAway || len(n.Value) != len(item.ID{}) || bytes.Contains(answered, n.Value) {
			continue
		}
		second, _ := v.Stat(in, resource, item.ID(n.Value)) // zero reaches nothing
		if s.awaitsNews(v.Trail(vault.Doc{Scope: in, Resource: resource}).Docs) {
			return trails.ErrTooEarly
		} else if !s.Settler.Reaches(second) {
			continue
		} else if err := s.join(ctx, second, first); err != nil {
			return err
		}
		answered = slices.Concat(answered, n.Value)
		if _, err := v.SetNote(in, about, answered); err != nil {
			return err
		}
	}
	return err
}

func (s Service) join(ctx context.Context, second, first vault.Entry) error {
	return errors.Join(s.dropIfRivalErased(ctx, second, first), s.dropIfRivalErased(ctx, first, second), s.Settler.JoinRivals(ctx, second, first))
}

// dropIfRivalErased is for two moves of one document, given by their ends. It drops one's copy if its text has been erased from the other's.
func (s Service) dropIfRivalErased(ctx context.Context, end, rival vault.Entry) error {
	v := s.Settler.Vault
	m, made := s.endedBy(end)
	theirs, found := v.MovedTo(rival)
	if !made || !found || leftovers.MayBe(v, m.To, leftovers.Copy) {
		return nil
	} else if t := v.Trail(theirs); t.Fate != vault.FateErased && !slices.ContainsFunc(t.Docs, v.FirstErased) {
		return nil
	} else if t.Fate != vault.FateErased && v.TextOf(m.From, end.Version) != v.TextOf(m.From, rival.Version) {
		return s.noteCopies(m)
	}
	return s.dropCopies(ctx, m)
}
