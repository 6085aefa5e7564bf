package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/item"
	"harborline/internal/metadata"
	"harborline/internal/vault"
)

// publishedTopic, with a document's ID, is the note that names its public copy.
// It is in the document's own scope, so only its readers can connect the two.
const publishedTopic = "published/"

func publicOf(space authority.SpaceID) vault.Scope {
	return vault.Scope{Space: space, ID: space.Public()}
}

// Publish makes or updates the public copy of a document, unless the result
// says that it was held back. A wait that runs out shows only in its State.
func (p *Peer) Publish(ctx context.Context, req client.PublishRequest) (out client.Published, err error) {
	wait, err := newWait(client.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)})
	if err != nil {
		return out, err
	}
	from, version, err := p.locateWithVersion(req.Doc, req.Version)
	if err != nil {
		return out, err
	}
	public := publicOf(from.scope.Space)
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
	out = client.Published{From: r.Entry.Version.String(), Warnings: []client.Warning{}}
	out.Warnings = append(out.Warnings, metadata.Examine(ctx, r, r.Entry.Size)...)
	out.Held = req.DryRun || len(out.Warnings) > 0 && !req.Despite

	written, err := func() (vault.Entry, error) {
		unlock, err := p.lockDocument(ctx, documentKey{public.ID, ""})
		if err != nil {
			return vault.Entry{}, err
		}
		defer unlock()
		w, err := p.placeCopy(from, path.Base(r.Entry.Path), req)
		out.Update = len(w.Parents) > 0
		out.Publication = client.Publication{Scope: public.ID.String(), Path: w.Path, Size: r.Entry.Size}
		if err != nil || out.Held {
			return vault.Entry{}, err
		}
		return p.writeCopy(ctx, from, r, w)
	}()
	if err != nil || out.Held {
		return out, about(req.Doc, err)
	}
	out.Publication = p.describePublication(written)
	err = p.await(ctx, public.Space, wait, []item.ID{written.Version}, func(_ int, s client.State) { out.State = s })
	return out, err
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
func (p *Peer) placeCopy(from located, name string, req client.PublishRequest) (vault.Write, error) {
	old, known := p.publicCopy(from)
	name = cmp.Or(req.As, old.Path, name)
	taken, err := p.vault.Lookup(publicOf(from.scope.Space), name)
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

func (p *Peer) writeCopy(ctx context.Context, from located, r io.ReadSeeker, w vault.Write) (vault.Entry, error) {
	if _, err := r.Seek(0, io.SeekStart); err != nil {
		return vault.Entry{}, err
	}
	written, err := p.vault.Put(ctx, publicOf(from.scope.Space), w, r)
	if err == nil && from.scope != written.Scope {
		_, err = p.vault.SetNote(from.scope, publishedTopic+from.resource.String(), written.Resource[:])
	}
	return written, err
}

// publicCopy returns the public copy of a document, even a withdrawn one. Any
// reader can write a note, so only an admin's is believed.
func (p *Peer) publicCopy(of located) (vault.Entry, bool) {
	public := publicOf(of.scope.Space)
	resource, found := of.resource, of.scope == public
	notes, _ := p.vault.Notes(of.scope, publishedTopic+of.resource.String()) // with none, it was never published
	_ = p.node.Graph(public.Space, func(g *authority.Graph) {
		i := slices.IndexFunc(notes, func(note vault.Note) bool {
			person, _ := g.PersonOf(note.Author)
			return len(note.Value) == len(resource) && g.Level(person, public.ID) == authority.Admin
		})
		if i >= 0 {
			resource, found = item.ResourceID(notes[i].Value), true
		}
	})
	if !found {
		return vault.Entry{}, false
	}
	entry, err := p.vault.Stat(public, resource, item.ID{})
	return entry, err == nil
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

// Withdraw deletes a public document, which is named itself or by the document
// that it was copied from. A wait that runs out shows only in the State.
func (p *Peer) Withdraw(ctx context.Context, req client.WithdrawRequest) (client.Written, error) {
	at, err := p.locate(req.Doc)
	if err != nil {
		return client.Written{}, err
	}
	public, ok := p.publicCopy(at)
	if !ok || public.Deleted {
		return client.Written{}, client.Errorf(client.CodeNotFound, "%q has no public copy", clip(req.Doc.String())).
			WithHint("`harborline publish list` shows what is public; name one as SPACE/%s:NAME", client.PublicScope)
	}
	doc := client.Doc{Scope: public.Scope.ID.String(), Resource: public.Resource.String()}
	written, err := p.Remove(ctx, doc, client.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)})
	if client.CodeOf(err) == client.CodeTimeout {
		err = nil
	}
	return written, err
}
