package peer

import (
	"cmp"
	"context"
	"errors"
	"path"
	"time"

	"harborline/client"
	"harborline/internal/app/audience"
	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

func publicOf(space authority.SpaceID) vault.Scope { return publication.ScopeOf(space) }

func (p *Peer) publications() publication.Register {
	return publication.Register{Node: p.node, Vault: p.vault}
}

func (at located) doc() publication.Doc {
	return publication.Doc{Scope: at.scope, Resource: at.resource}
}

// lockPublic keeps two writes from taking one public name.
func (p *Peer) lockPublic(ctx context.Context, public vault.Scope) (unlock func(), err error) {
	return p.lockDocument(ctx, documentKey{public.ID, ""})
}

// Publish makes or updates the public copy of a document, unless the result says
// that it was held back. A wait that runs out shows only in its State. If ctx ends
// first, the public sees what it saw before.
func (p *Peer) Publish(ctx context.Context, req client.PublishRequest) (out client.Published, err error) {
	wait, err := newWait(client.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)})
	if err != nil {
		return out, err
	}
	from, version, err := p.locateWithVersion(req.Doc, req.Version)
	if err != nil {
		return out, err
	}
	public := p.publicScopeFor(from)
	if err := p.mayPublish(public); err != nil {
		return out, err
	}
	r, err := p.vault.Open(from.scope, from.resource, version)
	if err != nil {
		return out, about(req.Doc, err)
	}
	if r.Entry.Size > maxPublicSize {
		return out, errTooLargeToFollow()
	}
	consent := client.Consent{Confirmed: req.Despite, KeepMetadata: req.KeepMetadata}
	passed, err := p.guard().Pass(ctx, audience.Passage{To: public, Publishing: true, Consent: consent}, r)
	if err != nil && client.CodeOf(err) != client.CodeHeld {
		return out, about(req.Doc, err)
	}
	out = client.Published{
		From: r.Entry.Version.String(), Held: req.DryRun || err != nil,
		Warnings: append(append([]client.Warning{}, passed.Warnings...), passed.Removed...), Removed: passed.Removed,
	}
	written, err := func() (vault.Entry, error) {
		unlock, err := p.lockPublic(ctx, public)
		if err != nil {
			return vault.Entry{}, err
		}
		defer unlock()
		w, err := p.placeCopy(from, public, path.Base(r.Entry.Path), req)
		out.Update = len(w.Parents) > 0
		out.Publication = client.Publication{Scope: public.ID.String(), Path: w.Path, Size: cmp.Or(passed.Size, r.Entry.Size)}
		if err != nil || out.Held {
			return vault.Entry{}, err
		}
		written, err := p.vault.Put(ctx, public, w, passed.Content)
		if err == nil && from.scope != public {
			err = p.publications().Record(from.doc(), written.Resource)
		}
		return written, err
	}()
	if err == nil && !out.Held {
		out.Publication = p.describePublication(written)
		err = cmp.Or(p.await(ctx, public.Space, wait, []item.ID{written.Version}, func(_ int, s client.State) { out.State = s }), ctx.Err())
	}
	if err != nil && written.Version != (item.ID{}) {
		p.logFailure("undoing a publication", p.unpublish(context.WithoutCancel(ctx), written))
	}
	return out, about(req.Doc, err)
}

// unpublish undoes a publication that was cancelled or failed after it was written, unless another has followed.
func (p *Peer) unpublish(ctx context.Context, written vault.Entry) error {
	unlock, err := p.lockPublic(ctx, written.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	switch current, err := p.vault.Stat(written.Scope, written.Resource, item.ID{}); {
	case err != nil || current.Version != written.Version:
		return err
	case len(written.Parents) == 0:
		_, err = p.vault.Remove(ctx, written.Scope, written.Resource)
		return cmp.Or(err, p.node.Sync(ctx))
	default:
		_, err = p.vault.Restore(ctx, written.Scope, written.Resource, written.Parents[0])
		return cmp.Or(err, p.node.Sync(ctx))
	}
}

// publicScopeFor is that of a document's own space, unless it was published in another and moved since.
func (p *Peer) publicScopeFor(from located) vault.Scope {
	if old, known := p.publications().CopyOf(from.doc()); known {
		if level, _ := p.levelIn(old.Scope); level == authority.Admin || !old.Deleted {
			return old.Scope
		}
	}
	return publicOf(from.scope.Space)
}

func errTooLargeToFollow() error {
	return client.Errorf(client.CodeTooLarge, "a public document can have at most %d GiB", maxPublicSize>>30).WithHint("publish it in parts")
}

func (p *Peer) mayPublish(public vault.Scope) error {
	if err := p.require(rootOf(public.Space), authority.Admin); err != nil {
		return err
	}
	if len(p.hostsLink(public.Space).Hosts) == 0 {
		return client.Errorf(client.CodeUnavailable, "only hosts serve public documents, and this space has none").
			WithHint("add one with `harborline host add SPACE CARD`")
	}
	return nil
}

// placeCopy decides which public document a publication is a version of.
func (p *Peer) placeCopy(from located, public vault.Scope, name string, req client.PublishRequest) (vault.Write, error) {
	old, known := p.publications().CopyOf(from.doc())
	known = known && old.Scope == public
	name = cmp.Or(req.As, old.Path, name)
	taken, err := p.vault.Lookup(public, name)
	if errors.Is(err, vault.ErrNotFound) && req.Replace && !known { // a withdrawn document's link can be taken over too
		taken, err = p.vault.LookupAny(public, name)
	}
	switch {
	case errors.Is(err, vault.ErrNotFound), err == nil && known && taken.Resource == old.Resource:
	case err != nil:
		return vault.Write{}, err
	case !req.Replace:
		return vault.Write{}, client.Errorf(client.CodeExists, "another public document is called %q", clip(name)).
			WithHint("choose a name with --as NAME, or pass --replace to take over its name and link")
	case known && !old.Deleted:
		return vault.Write{}, client.Errorf(client.CodeExists, "this document is public already, as %q", old.Path).
			WithHint("withdraw that copy before it replaces another")
	default:
		old, known = taken, true
	}
	if !known {
		return vault.Write{Path: name, New: true}, nil
	}
	// Following every head makes the serial greater than any that a follower has seen.
	return vault.Write{Path: name, Resource: old.Resource, Parents: old.Heads[:min(len(old.Heads), item.MaxLinks)]}, nil
}

// PublicCopy describes the public copy of a document. A public document is its own.
func (p *Peer) PublicCopy(doc client.Doc) (client.Publication, error) {
	at, err := p.locate(doc)
	if err != nil {
		return client.Publication{}, err
	}
	public, ok := p.publications().Claimed(at.doc())
	if !ok || public.Deleted {
		return client.Publication{}, errNoPublicCopy(doc)
	}
	return p.describePublication(public), nil
}

func (p *Peer) describePublication(entry vault.Entry) client.Publication {
	space := entry.Scope.Space
	return client.Publication{
		Link:     publicLink{entry.Resource, p.hostsLink(space).Hosts}.String(),
		Resource: entry.Resource.String(), Version: entry.Version.String(), Scope: entry.Scope.ID.String(),
		Path: entry.Path, Size: entry.Size, State: stateName(p.node.State(space, entry.Version)),
	}
}

// Publications lists the public documents of a space, or of all if space is empty.
func (p *Peer) Publications(space string) ([]client.Publication, error) {
	spaces := p.node.Spaces()
	if space != "" {
		in, err := p.resolveScope(space)
		if err != nil {
			return nil, err
		}
		spaces = []authority.SpaceID{in.Space}
	}
	list := []client.Publication{}
	for _, space := range spaces {
		if len(p.node.Documents(space, space.Public())) == 0 {
			continue
		}
		listing, err := p.vault.List(publicOf(space))
		if err != nil {
			return nil, err
		}
		for _, entry := range listing.Entries {
			list = append(list, p.describePublication(entry))
		}
	}
	return list, nil
}
