package documents

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// A source sends evidence, often on separate days and with no memory of what went
// before. So a file of theirs takes a free name, and replaces nothing unless it names
// the version that it is an edit of.

// besideEarlier returns where and how to put a document.
func (s *Service) besideEarlier(ctx context.Context, doc schema.Doc, opts schema.WriteOptions) (_ schema.Doc, _ schema.WriteOptions, err error) {
	if s.Role != mesh.RoleSource || doc.Resource != "" || doc.Path == "" || opts.Base != "" || opts.Create {
		return doc, opts, nil
	}
	in, err := s.Names.ReadableScope(doc.Scope)
	if err != nil {
		return doc, opts, err
	}
	s.Arrival.AwaitArrival(ctx, in, func() bool { return false })
	doc.Path, err = s.freePath(in, doc.Path, nil)
	opts.Create = true // should another write take the name first
	return doc, opts, err
}

// allBesideEarlier is besideEarlier for an import.
func (s *Service) allBesideEarlier(in vault.Scope, files iter.Seq2[schema.File, error]) iter.Seq2[schema.File, error] {
	if s.Role != mesh.RoleSource {
		return files
	}
	return func(yield func(schema.File, error) bool) {
		if _, err := s.Names.ReadableScope(in.ID.String()); err != nil {
			yield(schema.File{}, err)
			return
		}
		given := map[string]bool{}
		for file, err := range files {
			if err == nil {
				file.Path, err = s.freePath(in, file.Path, given)
				given[file.Path] = true
			}
			if !yield(file, err) {
				return
			}
		}
	}
}

// freePath returns name, or else "name (2).ext" and so on: the first that no document has, and that is not given.
func (s *Service) freePath(in vault.Scope, name string, given map[string]bool) (string, error) {
	ext := path.Ext(name)
	for n, free := 2, name; ; n++ {
		_, err := s.Vault.Lookup(in, free)
		if errors.Is(err, vault.ErrNoKey) {
			return name, err
		} else if err != nil && !given[free] { // the write explains a path that is not valid
			return free, nil
		}
		free = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(name, ext), n, ext)
	}
}
