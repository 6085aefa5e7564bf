package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/app/documents"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/unsaved"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
	"harborline/schema"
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

// awaitAliases waits, as a list of spaces does, while spaces may yet appear.
func (c Combined) awaitAliases() {
	c.Arrival.AwaitSpaces()
	c.life.Poll(c.life.Ctx, awaitsync.JoinWait, func() bool { return !c.Aliases.changing() })
}

// Identity returns the everyday identity, with the aliases' IDs.
func (c Combined) Identity() schema.Identity {
	out := c.Self.Identity()
	for _, q := range c.Aliases.running() {
		out.Aliases = append(out.Aliases, q.device.Person().String())
	}
	return out
}

// Spaces covers every identity.
func (c Combined) Spaces() []schema.Space {
	c.awaitAliases()
	spaces, _ := gather(c, "", func(q *Peer) ([]schema.Space, error) { return q.Spaces.List(), nil })
	slices.SortStableFunc(spaces, func(a, b schema.Space) int { return cmp.Compare(a.Name, b.Name) })
	return spaces
}

// Scopes covers every identity.
func (c Combined) Scopes(space string) ([]schema.Scope, error) {
	if space != "" {
		return c.Peer.Spaces.Scopes(space)
	}
	scopes := []schema.Scope{}
	for _, described := range c.Spaces() {
		id, _ := authority.ParseSpaceID(described.Space) // Spaces wrote it
		scopes = append(scopes, c.holder(id).catalog.DescribeScopes(id)...)
	}
	return scopes, nil
}

// SetAside covers every identity.
func (c Combined) SetAside(scope string) ([]schema.Version, error) {
	return gather(c, scope, func(q *Peer) ([]schema.Version, error) { return q.Documents.SetAside(scope) })
}

// Publications covers every identity.
func (c Combined) Publications(space string) ([]schema.Publication, error) {
	return gather(c, space, func(q *Peer) ([]schema.Publication, error) { return q.Publishing.List(space) })
}

// Invitations covers every identity.
func (c Combined) Invitations() []schema.Invitation {
	list, _ := gather(c, "", func(q *Peer) ([]schema.Invitation, error) { return q.Invitations.List(), nil })
	slices.SortStableFunc(list, func(a, b schema.Invitation) int { return a.Expires.Compare(b.Expires) })
	return list
}

// Blobs covers every identity.
func (c Combined) Blobs() ([]item.BlobID, error) {
	blobs, err := gather(c, "", func(p *Peer) ([]item.BlobID, error) {
		return p.Operator.Blobs()
	})
	return codec.SortIDs(blobs), err
}

// Fetch asks as the alias that holds the blob, if one does: no host may see the everyday key ask for it.
func (c Combined) Fetch(ctx context.Context, req schema.FetchRequest) ([]byte, error) {
	blob, _ := input.ParseID[item.BlobID]("blob hash", req.Blob) // Fetch explains a bad one
	for _, q := range c.Aliases.running() {
		if held, _ := q.Operator.Blobs(); slices.Contains(held, blob) {
			return q.Operator.Fetch(ctx, req)
		}
	}
	return c.Operator.Fetch(ctx, req)
}

// Status reports on the everyday peer, with the aliases' spaces and totals.
func (c Combined) Status(ctx context.Context) schema.Status {
	out := c.Peer.Status.Report(ctx)
	for _, q := range c.Aliases.running() {
		part := q.Status.Report(ctx)
		out.Spaces = append(out.Spaces, part.Spaces...)
		out.Outdated = append(out.Outdated, part.Outdated...)
		out.BytesSent += part.BytesSent
		out.BytesReceived += part.BytesReceived
		out.StoreBytes += part.StoreBytes
		out.Outbox += part.Outbox
		if err := q.Status.DiskProblem(); err != nil {
			out.Problems = append(out.Problems, "cannot write a source's space to the disk: "+err.Error())
		}
	}
	slices.SortStableFunc(out.Spaces, func(a, b schema.SpaceStatus) int { return cmp.Compare(a.Name, b.Name) })
	if r := c.Releases.Describe(); r.Available {
		out.Available = r.Latest
	}
	out.Outdated = slices.Compact(slices.Sorted(slices.Values(out.Outdated)))
	out.Problems = slices.Concat(out.Problems, c.Aliases.problems(), c.ownList.Problems(), c.storeProblems(), c.guardProblems(), c.unfinishedMoves(), c.guestKeeper.Problems(), unsaved.In(c.home).Problems())
	return out
}

func (c Combined) unfinishedMoves() (problems []string) {
	for _, q := range c.Identities() {
		for _, original := range q.departures.Unfinished() {
			problems = append(problems, fmt.Sprintf("the move of %q has not finished: if it has arrived, delete it here; otherwise move it again, or save it to keep it here",
				q.catalog.ScopePath(original.Scope)+":"+original.Path))
		}
	}
	slices.Sort(problems)
	return problems
}

// Sync covers every identity.
func (c Combined) Sync(ctx context.Context) (err error) {
	for _, q := range c.Identities() {
		err = errors.Join(err, q.Operator.Sync(ctx))
	}
	return err
}

// GiveUpLostRecords covers every identity.
func (c Combined) GiveUpLostRecords(ctx context.Context) error {
	for _, q := range c.Identities() {
		q.node.GiveUpLostRecords()
	}
	return c.Sync(ctx)
}

// Verify covers every identity.
func (c Combined) Verify(ctx context.Context) (out schema.Verified, err error) {
	for _, q := range c.Identities() {
		part, failure := q.Operator.Verify(ctx)
		out.Checked += part.Checked
		out.Blobs += part.Blobs
		out.Damaged += part.Damaged
		out.Repaired += part.Repaired
		err = errors.Join(err, failure)
	}
	out.LostEntries, out.LostFiles = c.hasLostEntries(), c.lostFiles()
	return out, err
}

// SafetyCode gives the code of the identity by which the other person knows this one.
func (c Combined) SafetyCode(who string) (schema.SafetyCode, error) {
	for _, q := range c.Aliases.running() {
		person, err := q.Names.Member(q.cover.space, who)
		_, isContact := c.Contacts.Table.Lookup(person)
		invited := slices.ContainsFunc(q.Invitations.List(), func(i schema.Invitation) bool { return i.Person == person.String() })
		if err == nil && (invited || !isContact && slices.Contains(q.disclosure.OtherReaders(catalog.RootOf(q.cover.space)), person)) {
			return q.Contacts.SafetyCode(person.String())
		}
	}
	return c.Contacts.SafetyCode(who)
}

// otherWatchers returns the watchers of late redactions that this person's other identities have.
func (p *Peer) otherWatchers() (others []*copyredact.Watcher) {
	for _, q := range append([]*Peer{p.everyday()}, p.everyday().Aliases.running()...) {
		if q != p {
			others = append(others, q.lateCuts)
		}
	}
	return others
}

// Move moves a document, also into a scope of another identity.
func (c Combined) Move(ctx context.Context, from, to schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	receiver, err := c.For(cmp.Or(to.Scope, from.Scope))
	if err != nil {
		return schema.Written{}, err
	}
	if receiver == c.Peer || locate.IsBlank(to.Path) {
		return c.Documents.Move(ctx, from, to, opts)
	}
	at, err := c.finder.Find(from)
	if err != nil {
		return schema.Written{}, err
	}
	if err := c.Documents.Settler().Merge(ctx, at.Scope, at.Resource); err != nil {
		return schema.Written{}, locate.About(from, err)
	}
	original, err := c.vault.Stat(at.Scope, at.Resource, item.ID{})
	if err != nil {
		return schema.Written{}, locate.About(from, err)
	}
	if base, _ := c.finder.Version(at, opts.Base); opts.Base != "" && base != original.Version {
		return schema.Written{}, c.Documents.Conflict(original, "has changed since the version that was to be moved")
	}
	target, err := receiver.Names.Scope(to.Scope)
	if err == nil {
		err = cmp.Or(c.Names.Require(at.Scope, authority.Write), receiver.Names.Require(target, authority.Write))
	}
	if err != nil {
		return schema.Written{}, err
	}
	passed, err := c.Documents.ClearMove(ctx, at, target, to.Path, opts)
	if original = passed.Current; len(original.Heads) > 1 {
		return schema.Written{}, schema.Errorf(schema.CodeConflict, "%q has versions that were made apart, and only one would move", original.Path).
			WithHint("choose between them first")
	} else if err != nil {
		return schema.Written{}, locate.About(from, err)
	}
	copying := schema.WriteOptions{Wait: schema.Local, Create: true, Consent: schema.Consent{Confirmed: true, KeepMetadata: true}}
	if target != publication.ScopeOf(target.Space) {
		copying.Time, copying.Executable = original.Time, original.Mode == documents.ExecutableMode
	}
	sent := c.Door.Sending(passed.Settled)
	if err := cmp.Or(c.lateCuts.Expect(sent), c.departures.Depart(original)); err != nil {
		return schema.Written{}, err
	}
	moved, err := receiver.Documents.PutMoved(ctx, to, passed, copying)
	c.life.LogFailure("noting a move", c.lateCuts.Arrived(sent))
	if moved.Version == "" {
		c.departures.Departed(original)
	}
	if schema.CodeOf(err) == schema.CodeConflict {
		return moved, schema.Errorf(schema.CodeExists, "there is already a document at %q", input.Clip(to.String())).WithHint("remove or rename it first")
	} else if err != nil {
		return moved, err
	}
	batch := awaitsave.NewBatch(opts)
	if !moves.IsAlone(receiver.node, receiver.device.ID(), target) { // No record of the move may tie the two identities, so nothing finishes it later.
		if _, err := receiver.Progress.Await(ctx, to.Scope, moved.Version, schema.WriteOptions{Timeout: opts.Timeout}); err != nil {
			return moved, schema.Errorf(schema.CodeInDoubt, "the document has been copied to %q, but the copy is not saved yet, so it also stays where it was", input.Clip(to.String())).
				WithHint("delete it there with `harborline rm`, once `harborline status` shows nothing unsaved")
		}
	}
	// The deletion is of what was copied, so an edit made meanwhile stays.
	source := schema.Doc{Scope: at.Scope.ID.String(), Resource: at.Resource.String()}
	// It is no move to anyone else, since that would tie the two identities together. So a public copy comes down.
	removed, err := c.Documents.Remove(context.WithoutCancel(ctx), source, schema.WriteOptions{Wait: schema.Local, Base: original.Version.String()})
	if err != nil {
		return moved, schema.Errorf(schema.CodeInDoubt, "the document is now at %q, but it could not be deleted where it was: %v", input.Clip(to.String()), err).
			WithHint("delete it there with `harborline rm`")
	}
	c.departures.Departed(original)
	moved.Removed = passed.Removed
	if original.Pinned {
		_, err = receiver.Documents.Pin(ctx, schema.PinRequest{Doc: schema.Doc{Scope: to.Scope, Resource: moved.Resource}, Pinned: true})
		c.life.LogFailure("moving a pin", err)
	}
	moved.Takedown = removed.Takedown
	copied, err := item.ParseID(moved.Version)
	batch.Note(err)
	moved.State = awaitsave.Weaker(batch.Await(ctx, receiver.Progress, target.Space, copied), c.Documents.Moves().Await(ctx, at.Doc(), batch))
	moved.Trouble = batch.Trouble
	return moved, c.Guests.ConfirmEnds(ctx, at.Doc(), opts, c.Publishing.ConfirmTakedown(ctx, moved.Takedown, opts, opts.Explain(moved.State, moved.Trouble)))
}
