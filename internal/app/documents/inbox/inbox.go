// Package inbox shows a person what others have said and changed, and they have not read.
//
// Nothing is done when a write arrives, and no entry is stored. Each question works the entries out from what the
// device reads then, so an erasure or a loss of access leaves none behind. Only the marks of what has been read are kept.
package inbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// ListEntry is the kind of entry in the person's list that has what one device has read.
const ListEntry = "read"

// Service is the inbox of one identity.
type Service struct {
	Device *identity.Device
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	Vault  *vault.Vault

	Catalog  *catalog.Catalog
	Names    *naming.Resolver
	Comments *comments.Service

	mu      sync.Mutex
	digests map[item.ResourceID]*digest
	// otherWindow is zero outside tests.
	otherWindow time.Duration
}

// SetWindow replaces the time for which a change is shown, in tests.
func (s *Service) SetWindow(other time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.otherWindow = other
}

// readStates returns each device's, by its key in the list.
func (s *Service) readStates() map[string]readState {
	states := map[string]readState{}
	for key, value := range s.Mesh.List() {
		var state readState
		if strings.HasPrefix(key, ListEntry+"/") && codec.Unmarshal(value, &state) == nil {
			states[key] = state
		}
	}
	return states
}

// Entries returns them in no order, and counts the documents of which it cannot tell.
func (s *Service) Entries(ctx context.Context) (entries []schema.InboxEntry, unknown int, _ error) {
	s.mu.Lock()
	v, err := s.survey(ctx)
	s.mu.Unlock()
	if err != nil {
		return nil, 0, err
	}
	names := map[authority.SpaceID]schema.Names{}
	for _, e := range v.entries {
		space := e.home.Space
		if names[space] == nil {
			names[space] = s.Names.In(space)
		}
		switch shown, err := s.describe(e, names[space]); {
		case err == nil:
			entries = append(entries, shown)
		case !isForGood(err) && !errors.Is(err, vault.ErrNotFound):
			v.unknown++
		}
	}
	return entries, v.unknown, nil
}

func (s *Service) describe(e entry, names schema.Names) (schema.InboxEntry, error) {
	current, err := s.Vault.Stat(e.doc.Scope, e.doc.Resource, item.ID{})
	author := s.Catalog.AuthorsIn(e.home.Space)(e.author)
	out := schema.InboxEntry{
		ID: codec.FormatID(e.id()), Kind: e.kind, Scope: e.doc.Scope.ID.String(), ScopePath: s.Catalog.ScopePath(e.doc.Scope), Resource: e.doc.Resource.String(),
		Path: current.Path, Deleted: e.deleted, Author: author, AuthorName: names[author], PassedOn: e.passedOn, Time: e.written, Count: e.count,
	}
	if e.kind == schema.InboxChange {
		out.From, out.To = apitypes.ID(e.first), e.latest.String()
	} else if e.isThread() && err == nil {
		if shown, err := s.Catalog.ShownComments(e.doc.Doc()); err != nil || !shown(e.author, e.written) {
			return out, cmp.Or(err, vault.ErrNotFound)
		}
		var remark vault.Remark
		remark, err = s.Vault.OpenRemark(e.home, e.latest)
		out.Thread, out.Text = e.first.String(), comments.Said(remark.Data)
	}
	return out, err
}

// MarkRead marks those of the entries that are this identity's, and counts them.
func (s *Service) MarkRead(ctx context.Context, req schema.MarkReadRequest) (read int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, err := s.survey(ctx)
	if err != nil {
		return 0, err
	}
	var added readState
	for _, e := range v.entries {
		id, into := [][32]byte{e.id()}, &added.Changes
		if e.isThread() {
			into = &added.Threads
		}
		isRead := req.All || slices.ContainsFunc(req.Entries, func(text string) bool { return len(input.WithPrefix(id, text)) > 0 })
		for _, m := range marksOver(e.unread, time.Now()) {
			if !isRead {
				m = m.hole()
			} else if e.kind == schema.InboxChange {
				m = v.changes.joined(m)
			}
			into.List = append(into.List, m)
		}
		if isRead {
			read++
		}
	}
	if v.unknown > 0 { // What was unread may be among those documents.
		added.Changes.List = append(added.Changes.List, v.changes.holesBeside(added.Changes)...)
		added.Threads.List = append(added.Threads.List, v.threads.holesBeside(added.Threads)...)
	}
	if read == 0 {
		return 0, nil
	}
	return read, s.publish(added, v)
}

// publish adds to this device's marks. It takes over those of retired devices, so that the list does not grow with them.
// An alias must not send them just as its reporter does, or their home peers could tell that the two are one.
func (s *Service) publish(added readState, v *survey) error {
	key, retired := ownlist.Key(ListEntry, s.Device.ID()), s.readStates()
	own := retired[key]
	for _, chain := range s.Mesh.Card().Live() {
		delete(retired, ownlist.Key(ListEntry, chain.Device()))
	}
	delete(retired, key)
	for _, state := range retired {
		own.Changes.takeOver(state.Changes)
		own.Threads.takeOver(state.Threads)
	}
	own.Changes.add(own.Changes.makeRoom(added.Changes, func() stock { return v.stockOfChanges(added.Changes) }, time.Now()))
	own.Threads.add(own.Threads.makeRoom(added.Threads, func() stock { return v.stockOfThreads(added.Threads) }, time.Now()))
	if err := s.Mesh.SetQuietly(key, codec.Marshal(own)); err != nil {
		return err
	}
	for key := range retired {
		_ = s.Mesh.SetQuietly(key, nil) // only growth can fail
	}
	return nil
}
