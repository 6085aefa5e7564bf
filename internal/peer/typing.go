package peer

import (
	"bytes"
	"context"
	"errors"
	"time"

	"harborline/client"
	"harborline/internal/app/typing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// SaveTyped writes a version with the edits that led to it.
func (p *Peer) SaveTyped(ctx context.Context, save client.TypedSave) (client.Written, error) {
	if save.Resource == "" || len(save.Base) == 0 {
		return client.Written{}, client.Errorf(client.CodeInvalid, "a save needs the document's resource ID and a base")
	}
	opts := client.WriteOptions{Wait: client.Local, Base: save.Base[0], Merge: save.Base[1:], Fork: true}
	return p.write(ctx, client.Doc{Scope: save.Scope, Resource: save.Resource}, opts, false, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		if in.ID == in.Space.Public() {
			return vault.Entry{}, client.Errorf(client.CodeForbidden, "a public document is changed by publishing it again")
		}
		story, err := typing.Load(p.settler(), in, w.Resource, time.Now())
		if err != nil {
			return vault.Entry{}, err
		}
		ready, err := story.Prepare(save)
		if err != nil {
			return vault.Entry{}, err
		} else if ready.Repeats != (item.ID{}) {
			return p.vault.Stat(in, w.Resource, ready.Repeats)
		}
		w.Edits, w.Action = ready.Edits, ready.Action
		return p.vault.Put(ctx, in, w, bytes.NewReader(ready.Content))
	})
}

// Typed returns the edits that an editor lacks.
func (p *Peer) Typed(ctx context.Context, req client.TypedRequest) (client.Typed, error) {
	at, err := p.locate(req.Doc)
	if err != nil {
		return client.Typed{}, err
	}
	story, err := typing.Load(p.settler(), at.scope, at.resource, time.Now())
	if err != nil {
		return client.Typed{}, about(req.Doc, err)
	}
	// An editor that cannot settle, as a reader's, stays with one head until someone has.
	if settled, err := story.Settle(ctx); err == nil {
		story = settled
	} else if !errors.Is(err, vault.ErrForbidden) && !errors.Is(err, vault.ErrNoKey) && ctx.Err() == nil {
		p.logFailure("settling concurrent versions", err)
	}
	authorOf := p.authorsIn(at.scope.Space)
	typed, err := story.CatchUp(req, authorOf)
	typed.Document = p.describeDocument(story.Current, authorOf)
	for _, c := range story.Conflicts(ctx, req) {
		typed.Conflicts = append(typed.Conflicts, client.TypedConflict{Kept: c.Kept.String(), Other: c.Of.String(), Copy: p.describeDocument(c.Document, authorOf)})
	}
	return typed, about(req.Doc, err)
}
