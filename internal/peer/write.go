package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Put writes content as a new version, creating the document if need be. If
// the wait runs out, the result comes with an error of [client.CodeTimeout].
func (p *Peer) Put(ctx context.Context, doc client.Doc, content io.Reader, opts client.WriteOptions) (client.Written, error) {
	doc, opts, err := p.besideEarlier(ctx, doc, opts)
	if err != nil {
		return client.Written{}, err
	}
	var removed []client.Warning
	out, err := p.write(ctx, doc, opts, false, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		passed, err := p.pass(ctx, in, doc, content, opts.Consent)
		if err != nil {
			return vault.Entry{}, err
		}
		removed = passed.Removed
		return p.vault.Put(ctx, in, w, passed.Content)
	})
	out.Removed = removed
	return out, err
}

// Commit is Put for content that the application cut into chunks itself.
func (p *Peer) Commit(ctx context.Context, doc client.Doc, pieces []client.Piece, opts client.WriteOptions) (client.Written, error) {
	openEnded := slices.ContainsFunc(pieces, func(piece client.Piece) bool { return piece.Count < 0 })
	return p.write(ctx, doc, opts, openEnded, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		var base []vault.ChunkInfo
		if openEnded && len(w.Parents) > 0 {
			var err error
			if base, err = p.vault.Layout(in, w.Resource, w.Parents[0]); err != nil {
				return vault.Entry{}, err
			}
		}
		chunks, err := expand(pieces, len(base))
		if err == nil {
			err = p.passChunks(ctx, in, doc, pieces, opts.Consent)
		}
		if err != nil {
			return vault.Entry{}, err
		}
		return p.vault.Commit(ctx, in, w, chunks)
	})
}

// expand turns runs of kept chunks into single ones.
func expand(pieces []client.Piece, baseChunks int) ([]vault.Chunk, error) {
	chunks := make([]vault.Chunk, 0, len(pieces))
	for i, piece := range pieces {
		isNew, count := len(piece.Data) > 0, piece.Count
		if count == -1 {
			count = baseChunks - piece.From
		}
		if piece.From < 0 || count < 0 || isNew && (piece.From != 0 || piece.Count != 0) {
			return nil, client.Errorf(client.CodeInvalid, "piece %d is neither a new chunk nor a run of the base's chunks", i)
		}
		if count > maxCommitChunks-len(chunks) {
			return nil, client.Errorf(client.CodeTooLarge, "a commit has at most %d chunks", maxCommitChunks)
		}
		if isNew {
			chunks = append(chunks, vault.Chunk{Data: piece.Data})
		}
		for n := range count {
			chunks = append(chunks, vault.Chunk{Keep: true, Index: piece.From + n})
		}
	}
	return chunks, nil
}

// write checks the conditions in opts, lets store write the version, and
// waits. With pin, store is told the parent even if opts name none.
func (p *Peer) write(ctx context.Context, doc client.Doc, opts client.WriteOptions, pin bool, store func(vault.Scope, vault.Write) (vault.Entry, error)) (client.Written, error) {
	wait, err := newWait(opts)
	if err != nil {
		return client.Written{}, err
	}
	in, err := p.resolveScope(doc.Scope)
	if err != nil {
		return client.Written{}, err
	}
	entry, err := p.writeIn(ctx, in, doc, opts, pin, store)
	if errors.Is(err, vault.ErrForbidden) {
		err = cmp.Or(p.require(in, authority.Write), err)
	}
	if err != nil {
		return client.Written{}, about(doc, err)
	}
	return p.finish(ctx, wait, entry)
}

func (p *Peer) writeIn(ctx context.Context, in vault.Scope, doc client.Doc, opts client.WriteOptions, pin bool, store func(vault.Scope, vault.Write) (vault.Entry, error)) (_ vault.Entry, err error) {
	w := vault.Write{Path: doc.Path, Time: opts.Time}
	if opts.Executable {
		w.Mode = executableMode
	}
	switch {
	case doc.Resource != "":
		if w.Resource, err = parseID[item.ResourceID]("resource ID", doc.Resource); err != nil {
			return vault.Entry{}, err
		}
	case doc.Path == "":
		return vault.Entry{}, errNoPath()
	case isBlank(doc.Path) && len(p.vault.Namesakes(in, doc.Path)) == 0:
		return vault.Entry{}, errBlankPath()
	}
	p.awaitArrival(ctx, in, func() bool { return p.canBuildOn(in, w) })
	if pin || opts.Base != "" || opts.Create || len(opts.Merge) > 0 {
		unlock, err := p.lockDocument(ctx, documentKey{in.ID, cmp.Or(doc.Resource, doc.Path)})
		if err != nil {
			return vault.Entry{}, err
		}
		defer unlock()
		if err := p.chooseParents(in, &w, opts); err != nil {
			return vault.Entry{}, err
		}
	}
	return store(in, w)
}

// chooseParents checks a write's conditions against the current version, and names its parents.
func (p *Peer) chooseParents(in vault.Scope, w *vault.Write, opts client.WriteOptions) error {
	byPath := w.Resource == item.ResourceID{}
	current, err := p.current(in, *w)
	exists := err == nil
	if !exists && !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	if current.Locked && !opts.Fork {
		return vault.ErrNoKey
	}
	if opts.Create && exists && !current.Deleted {
		return p.conflict(current, "already exists")
	}
	base := current
	if opts.Base != "" {
		if base, err = p.baseOf(in, *w, current, opts.Base); err != nil {
			return err
		}
		if !exists { // deleted or renamed since
			current, err = p.vault.Stat(in, base.Resource, item.ID{})
		}
		if current.Version != base.Version && !opts.Fork {
			return cmp.Or(err, p.conflict(current, "has changed since the version that was edited"))
		}
	} else if !exists {
		if len(opts.Merge) > 0 {
			return err
		}
		w.New = opts.Create && byPath // It does not mean to replace a document that has yet to arrive.
		return nil
	}
	w.Resource, w.Parents = base.Resource, []item.ID{base.Version}
	if byPath {
		w.Path = ""
	}
	for _, text := range opts.Merge {
		other, err := p.versionOf(located{in, base.Resource}, text)
		if err != nil {
			return err
		}
		if !slices.Contains(w.Parents, other.Version) {
			w.Parents = append(w.Parents, other.Version)
		}
	}
	return nil
}

func (p *Peer) current(in vault.Scope, w vault.Write) (vault.Entry, error) {
	if w.Resource == (item.ResourceID{}) {
		return p.vault.Lookup(in, w.Path)
	}
	return p.vault.Stat(in, w.Resource, item.ID{})
}

func (p *Peer) versionOf(at located, text string) (vault.Entry, error) {
	id, err := p.locateVersion(at, text)
	if err != nil {
		return vault.Entry{}, err
	}
	return p.vault.Stat(at.scope, at.resource, id)
}

// baseOf finds the version that an application edited. Its document may have
// left the path since, and another may have taken it.
func (p *Peer) baseOf(in vault.Scope, w vault.Write, current vault.Entry, text string) (vault.Entry, error) {
	at := located{in, cmp.Or(w.Resource, current.Resource)}
	if id, err := item.ParseID(text); err == nil && w.Resource == (item.ResourceID{}) {
		if it, err := p.node.Item(in.Space, id); err == nil {
			at.resource = it.Resource
		}
	}
	base, err := p.versionOf(at, text)
	if err == nil && w.Resource == (item.ResourceID{}) && base.Resource != current.Resource && base.Path != w.Path {
		err = client.Errorf(client.CodeInvalid, "the base %s is a version of another document", text)
	}
	return base, err
}

func (p *Peer) conflict(current vault.Entry, what string) error {
	doc := p.describeDocument(current, p.authorsIn(current.Scope.Space))
	err := client.Errorf(client.CodeConflict, "%q %s", current.Path, what).
		WithHint("nothing was written; get the current version, merge your change into it, and write again")
	err.Current = &doc
	return err
}
