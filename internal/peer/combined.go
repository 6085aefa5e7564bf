package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
)

// Combined is a peer as its user sees it: one person, with their aliases' spaces
// among their own. It replaces the operations that concern no one scope. For the
// others, [Peer.For] picks the identity.
type Combined struct{ *Peer }

// gather joins the answers of every identity, or if a scope is named gives only the peer's own.
func gather[T any](c Combined, scope string, ask func(*Peer) ([]T, error)) ([]T, error) {
	if scope != "" {
		return ask(c.Peer)
	}
	all := []T{}
	for _, q := range c.Identities() {
		some, err := ask(q)
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

// awaitAliases waits, as [Peer.Spaces] does, while spaces may yet appear.
func (c Combined) awaitAliases() {
	c.awaitSpaces()
	c.poll(c.ctx, joinWait, func() bool { return !c.aliases.changing() })
}

// Identity is [Peer.Identity], with the aliases' IDs.
func (c Combined) Identity() client.Identity {
	out := c.Peer.Identity()
	for _, q := range c.aliases.running() {
		out.Aliases = append(out.Aliases, q.device.Person().String())
	}
	return out
}

// Spaces is [Peer.Spaces] for every identity.
func (c Combined) Spaces() []client.Space {
	c.awaitAliases()
	spaces, _ := gather(c, "", func(q *Peer) ([]client.Space, error) { return q.Spaces(), nil })
	slices.SortStableFunc(spaces, func(a, b client.Space) int { return cmp.Compare(a.Name, b.Name) })
	return spaces
}

// Scopes is [Peer.Scopes] for every identity.
func (c Combined) Scopes(space string) ([]client.Scope, error) {
	if space != "" {
		return c.Peer.Scopes(space)
	}
	scopes := []client.Scope{}
	for _, described := range c.Spaces() {
		id, _ := authority.ParseSpaceID(described.Space) // Spaces wrote it
		some, err := c.holder(id).Scopes(described.Space)
		if err != nil {
			return nil, err
		}
		scopes = append(scopes, some...)
	}
	return scopes, nil
}

// SetAside is [Peer.SetAside] for every identity.
func (c Combined) SetAside(scope string) ([]client.Version, error) {
	return gather(c, scope, func(q *Peer) ([]client.Version, error) { return q.SetAside(scope) })
}

// Publications is [Peer.Publications] for every identity.
func (c Combined) Publications(space string) ([]client.Publication, error) {
	return gather(c, space, func(q *Peer) ([]client.Publication, error) { return q.Publications(space) })
}

// Invitations is [Peer.Invitations] for every identity.
func (c Combined) Invitations() []client.Invitation {
	list, _ := gather(c, "", func(q *Peer) ([]client.Invitation, error) { return q.Invitations(), nil })
	slices.SortStableFunc(list, func(a, b client.Invitation) int { return a.Expires.Compare(b.Expires) })
	return list
}

// Blobs is [Peer.Blobs] for every identity.
func (c Combined) Blobs() ([]item.BlobID, error) {
	blobs, err := gather(c, "", (*Peer).Blobs)
	return codec.SortIDs(blobs), err
}

// Fetch is [Peer.Fetch] as the alias that holds the blob, if one does: no host may see the everyday key ask for it.
func (c Combined) Fetch(ctx context.Context, req client.FetchRequest) ([]byte, error) {
	blob, _ := parseID[item.BlobID]("blob hash", req.Blob) // Fetch explains a bad one
	for _, q := range c.aliases.running() {
		if held, _ := q.Blobs(); slices.Contains(held, blob) {
			return q.Fetch(ctx, req)
		}
	}
	return c.Peer.Fetch(ctx, req)
}

// Status is [Peer.Status], with the aliases' spaces and totals.
func (c Combined) Status(ctx context.Context) client.Status {
	out := c.Peer.Status(ctx)
	for _, q := range c.aliases.running() {
		part := q.Status(ctx)
		out.Spaces = append(out.Spaces, part.Spaces...)
		out.BytesSent += part.BytesSent
		out.BytesReceived += part.BytesReceived
		out.StoreBytes += part.StoreBytes
		out.Outbox += part.Outbox
		if err := q.diskProblem(); err != nil {
			out.Problems = append(out.Problems, "cannot write a source's space to the disk: "+err.Error())
		}
	}
	slices.SortStableFunc(out.Spaces, func(a, b client.SpaceStatus) int { return cmp.Compare(a.Name, b.Name) })
	out.Problems = append(out.Problems, c.aliasProblems()...)
	return out
}

// Sync is [Peer.Sync] for every identity.
func (c Combined) Sync(ctx context.Context) (err error) {
	for _, q := range c.Identities() {
		err = errors.Join(err, q.Sync(ctx))
	}
	return err
}

// Verify is [Peer.Verify] for every identity.
func (c Combined) Verify(ctx context.Context) (out client.Verified, err error) {
	for _, q := range c.Identities() {
		part, failure := q.Verify(ctx)
		out.Checked += part.Checked
		out.Blobs += part.Blobs
		out.Damaged += part.Damaged
		out.Repaired += part.Repaired
		err = errors.Join(err, failure)
	}
	return out, err
}

// SafetyCode is [Peer.SafetyCode] for the identity by which the other person knows this one.
func (c Combined) SafetyCode(who string) (client.SafetyCode, error) {
	for _, q := range c.aliases.running() {
		person, err := q.resolveMember(q.cover.space, who)
		_, isContact := c.contacts.Lookup(person)
		invited := slices.ContainsFunc(q.Invitations(), func(i client.Invitation) bool { return i.Person == person.String() })
		if err == nil && (invited || !isContact && slices.Contains(q.otherReaders(rootOf(q.cover.space)), person)) {
			return q.SafetyCode(person.String())
		}
	}
	return c.Peer.SafetyCode(who)
}

// Move is [Peer.Move], also into a scope of another identity.
func (c Combined) Move(ctx context.Context, from, to client.Doc, opts client.WriteOptions) (client.Written, error) {
	receiver, err := c.For(cmp.Or(to.Scope, from.Scope))
	if err != nil {
		return client.Written{}, err
	}
	if receiver == c.Peer || isBlank(to.Path) {
		return c.Peer.Move(ctx, from, to, opts)
	}
	at, err := c.locate(from)
	if err != nil {
		return client.Written{}, err
	}
	if err := c.settler().Merge(ctx, at.scope, at.resource); err != nil {
		return client.Written{}, about(from, err)
	}
	original, err := c.vault.Stat(at.scope, at.resource, item.ID{})
	if err != nil {
		return client.Written{}, about(from, err)
	}
	if base, _ := c.locateVersion(at, opts.Base); opts.Base != "" && base != original.Version {
		return client.Written{}, c.conflict(original, "has changed since the version that was to be moved")
	}
	if len(original.Heads) > 1 {
		return client.Written{}, client.Errorf(client.CodeConflict, "%q has versions that were made apart, and only one would move", original.Path).
			WithHint("choose between them first")
	}
	target, err := receiver.resolveScope(to.Scope)
	if err == nil {
		err = cmp.Or(c.require(at.scope, authority.Write), receiver.require(target, authority.Write))
	}
	if err != nil {
		return client.Written{}, err
	}
	passed, _, err := c.passDocument(ctx, at, target, opts.Consent)
	if err != nil {
		return client.Written{}, about(from, err)
	}
	copying := client.WriteOptions{Wait: client.Local, Create: true, Consent: client.Consent{Confirmed: true, KeepMetadata: true}}
	if target != publicOf(target.Space) {
		copying.Time, copying.Executable = original.Time, original.Mode == executableMode
	}
	moved, err := receiver.Put(ctx, to, passed.Content, copying)
	if client.CodeOf(err) == client.CodeConflict {
		return moved, client.Errorf(client.CodeExists, "there is already a document at %q", clip(to.String())).WithHint("remove or rename it first")
	} else if err != nil {
		return moved, err
	}
	// The deletion is of what was copied, so an edit made meanwhile stays.
	source := client.Doc{Scope: at.scope.ID.String(), Resource: at.resource.String()}
	if _, err := c.Remove(context.WithoutCancel(ctx), source, client.WriteOptions{Wait: client.Local, Base: original.Version.String()}); err != nil {
		return moved, client.Errorf(client.CodeInDoubt, "the document is now at %q, but it could not be deleted where it was: %v", clip(to.String()), err).
			WithHint("delete it there with `harborline rm`")
	}
	moved.State, err = receiver.Await(ctx, to.Scope, moved.Version, opts)
	return moved, err
}
