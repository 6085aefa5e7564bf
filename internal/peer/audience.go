package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/client"
	"harborline/internal/app/audience"
	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
)

// guard returns what every write that may reach new readers has to pass.
func (p *Peer) guard() audience.Guard {
	return audience.Guard{Readers: p.otherReaders, Describe: p.describeReaders, Source: p.everyday().role == mesh.RoleSource}
}

// otherReaders goes by what this device is shown, or who is missing from a list of new readers would tell who is
// in a closed group. The scope's ID stands for the members of those that read it, who thus always count as new.
func (p *Peer) otherReaders(scope vault.Scope) (people []identity.PersonID) {
	p = p.holder(scope.Space)
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) { // an unknown space has no known readers
		view := p.viewOf(g)
		if view.Closed(scope.ID) || view.Unlisted(g, scope.ID) >= authority.Read {
			people = append(people, identity.PersonID(scope.ID))
		}
		if view.Closed(scope.ID) {
			return
		}
		for _, access := range view.Who(g, scope.ID) {
			if access.Level >= authority.Read && access.Person != p.device.Person() {
				people = append(people, access.Person)
			}
		}
	})
	return codec.SortIDs(people)
}

// describeReaders goes by what `who` shows, which leaves out the members of closed groups.
func (p *Peer) describeReaders(ctx context.Context, scope vault.Scope, people []identity.PersonID) (names []string) {
	unnamed := map[string]bool{}
	for _, person := range people {
		unnamed[person.String()] = true
	}
	who, _ := p.holder(scope.Space).Who(ctx, scope.ID.String()) // without it nobody is named
	for _, access := range who {
		if unnamed[access.Person] {
			delete(unnamed, access.Person)
			names = append(names, client.Names{access.Person: access.Name}.Of(access.Person))
		}
	}
	if slices.Sort(names); len(unnamed) > 0 {
		names = append(names, "members of a closed group")
	}
	return names
}

// pass takes new content through the guard. The right to write comes first, so that nobody confirms in vain.
func (p *Peer) pass(ctx context.Context, in vault.Scope, doc client.Doc, content io.Reader, consent client.Consent) (audience.Passed, error) {
	if !p.guard().Examines(in) {
		return audience.Passed{Content: content}, nil
	}
	if err := p.require(in, authority.Write); err != nil {
		return audience.Passed{}, err
	}
	return p.guard().Pass(ctx, audience.Passage{To: in, Name: doc.String(), Consent: consent}, content)
}

// passChunks takes a commit through the guard. Chunks cannot be cleaned.
func (p *Peer) passChunks(ctx context.Context, in vault.Scope, doc client.Doc, pieces []client.Piece, consent client.Consent) error {
	if !p.guard().Examines(in) {
		return nil
	}
	added := make([]io.Reader, len(pieces))
	for i, piece := range pieces {
		added[i] = bytes.NewReader(piece.Data)
	}
	consent.KeepMetadata = true
	_, err := p.pass(ctx, in, doc, io.MultiReader(added...), consent)
	return err
}

// passAgain takes through the guard an earlier version that is to be current again.
func (p *Peer) passAgain(ctx context.Context, old vault.Entry, consent client.Consent) error {
	if old.Scope != publicOf(old.Scope.Space) || old.Deleted {
		return nil
	}
	content, err := p.vault.Open(old.Scope, old.Resource, old.Version)
	if err != nil {
		return err
	}
	return p.guard().Check(ctx, audience.Passage{To: old.Scope, Name: old.Path, Consent: consent}, content)
}

// passDocument takes the current version of a document through the guard, on its way to another scope.
func (p *Peer) passDocument(ctx context.Context, at located, to vault.Scope, consent client.Consent) (audience.Passed, item.ID, error) {
	content, err := p.vault.Open(at.scope, at.resource, item.ID{})
	if err != nil {
		return audience.Passed{}, item.ID{}, err
	}
	passed, err := p.guard().Pass(ctx, audience.Passage{From: []vault.Scope{at.scope}, To: to, Name: content.Entry.Path, Consent: consent}, content)
	if held, ok := errors.AsType[*client.Error](err); ok && held.Disclosure != nil {
		held.Disclosure.Version = content.Entry.Version.String()
	}
	return passed, content.Entry.Version, err
}

// moveGuarded lets move take a document to a scope, if the guard does. Its public copy stays its own.
func (p *Peer) moveGuarded(ctx context.Context, at located, to vault.Scope, path string, consent client.Consent, move func() (vault.Entry, error)) (vault.Entry, error) {
	if at.scope == to {
		return move()
	}
	if err := p.require(at.scope, authority.Write); err != nil {
		return vault.Entry{}, err
	}
	if old, ok := p.publications().Claimed(at.doc()); ok && !old.Deleted && old.Scope != at.scope && to == publicOf(to.Space) {
		return vault.Entry{}, client.Errorf(client.CodeExists, "this document is public already, as %q", old.Path).
			WithHint("`harborline publish` updates that copy, at the same link")
	}
	passed, version, err := p.passDocument(ctx, at, to, consent)
	if err != nil {
		return vault.Entry{}, err
	}
	if to == publicOf(to.Space) {
		return p.moveToPublic(ctx, at, version, to, path, passed.Content)
	}
	moved, err := move()
	if err != nil {
		return moved, err
	}
	return moved, p.publications().Carry(at.doc(), publication.Doc{Scope: moved.Scope, Resource: moved.Resource})
}

// moveToPublic writes what the guard passed, which may be a cleaned copy. The original stays in its history.
func (p *Peer) moveToPublic(ctx context.Context, at located, version item.ID, public vault.Scope, path string, content io.Reader) (vault.Entry, error) {
	unlock, err := p.lockPublic(ctx, public)
	if err != nil {
		return vault.Entry{}, err
	}
	defer unlock()
	if _, err := p.vault.Lookup(public, path); err == nil {
		return vault.Entry{}, client.Errorf(client.CodeExists, "another public document is called %q", clip(path)).WithHint("withdraw or rename it first")
	} else if !errors.Is(err, vault.ErrNotFound) {
		return vault.Entry{}, err
	}
	moved, err := p.vault.Put(ctx, public, vault.Write{Path: path, New: true}, content)
	if err == nil {
		_, err = p.vault.Supersede(context.WithoutCancel(ctx), at.scope, at.resource, []item.ID{version}, moved.Resource)
	}
	return moved, err
}
