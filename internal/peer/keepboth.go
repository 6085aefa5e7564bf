package peer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
)

// A source sends evidence, often on separate days and with no memory of what went
// before. So a file of theirs takes a free name, and replaces nothing unless it names
// the version that it is an edit of.

// besideEarlier returns where and how to put a document.
func (p *Peer) besideEarlier(ctx context.Context, doc client.Doc, opts client.WriteOptions) (_ client.Doc, _ client.WriteOptions, err error) {
	if p.role != mesh.RoleSource || doc.Resource != "" || doc.Path == "" || opts.Base != "" || opts.Create {
		return doc, opts, nil
	}
	in, err := p.readableScope(doc.Scope)
	if err != nil {
		return doc, opts, err
	}
	p.awaitArrival(ctx, in, func() bool { return false })
	doc.Path, err = p.freePath(in, doc.Path, nil)
	opts.Create = true // should another write take the name first
	return doc, opts, err
}

// allBesideEarlier is besideEarlier for an import.
func (p *Peer) allBesideEarlier(in vault.Scope, files iter.Seq2[client.File, error]) iter.Seq2[client.File, error] {
	if p.role != mesh.RoleSource {
		return files
	}
	return func(yield func(client.File, error) bool) {
		if _, err := p.readableScope(in.ID.String()); err != nil {
			yield(client.File{}, err)
			return
		}
		given := map[string]bool{}
		for file, err := range files {
			if err == nil {
				file.Path, err = p.freePath(in, file.Path, given)
				given[file.Path] = true
			}
			if !yield(file, err) {
				return
			}
		}
	}
}

// freePath returns name, or else "name (2).ext" and so on: the first that no document has, and that is not given.
func (p *Peer) freePath(in vault.Scope, name string, given map[string]bool) (string, error) {
	ext := path.Ext(name)
	for n, free := 2, name; ; n++ {
		_, err := p.vault.Lookup(in, free)
		if errors.Is(err, vault.ErrNoKey) {
			return name, err
		} else if err != nil && !given[free] { // the write explains a path that is not valid
			return free, nil
		}
		free = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(name, ext), n, ext)
	}
}
