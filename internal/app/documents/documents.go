// Package documents reads, writes, moves and deletes documents, and shows their history.
package documents

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/guard/disclosure"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/revival"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/people/guests"
	"harborline/internal/app/publishing"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service has the operations on documents.
type Service struct {
	Device   *identity.Device
	Handouts *handouts.Record
	Home     *home.Home
	Node     *replicate.Node
	Role     mesh.Role
	Settling *resolve.Watcher
	Pinned   *trails.Watcher
	Moving   *moves.Open
	Vault    *vault.Vault
	// TypingSlack is passed to [typing.Load].
	TypingSlack time.Duration

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Arrival    *awaitsync.Waiter
	Names      *naming.Resolver
	Finder     *locate.Finder
	Progress   *awaitsave.Tracker
	Disclosure *disclosure.Checker
	Door       *door.Door
	Publishing *publishing.Service
	Guests     *guests.Service

	// histories is what is remembered of the versions that imports have been compared with.
	histories revival.Memory
	writing   await.Locks[documentKey]
}

// The two modes that the API tells apart.
const (
	plainMode      fs.FileMode = 0o644
	ExecutableMode fs.FileMode = 0o755
)

// List returns the documents of a scope, by path.
func (s *Service) List(scope string, opts schema.ListOptions) ([]schema.Document, error) {
	return s.ListPage(scope, opts, "", 0)
}

// ListPage returns the part of List after a path, if that is named, and at most limit documents, unless that is zero.
func (s *Service) ListPage(scope string, opts schema.ListOptions, after string, limit int) ([]schema.Document, error) {
	in, err := s.Names.ReadableScope(scope)
	if err != nil {
		return nil, err
	}
	if !opts.Partial {
		if err := cmp.Or(s.Finder.AwaitKeys(in), s.Finder.CheckNamed(in)); err != nil {
			return nil, err
		}
	}
	var entries []vault.Entry
	if after == "" && limit == 0 {
		entries, err = s.listWhole(in, opts)
	} else {
		entries, err = s.Vault.ListPage(in, vault.Page{Prefix: opts.Prefix, After: after, Limit: cmp.Or(limit, math.MaxInt32), Deleted: opts.Deleted, SetAside: opts.SetAside})
	}
	if err != nil {
		return nil, err
	}
	docs, authorOf := make([]schema.Document, 0, len(entries)), s.Catalog.AuthorsIn(in.Space)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Path, opts.Prefix) && !s.Catalog.IsHeldBack(entry) {
			doc := s.Finder.DescribeDocument(s.listed(entry), authorOf)
			doc.OnlySetAside = entry.OnlySetAside()
			doc.Undecided = opts.Undecided && s.isUndecided(entry)
			docs = append(docs, doc)
		}
	}
	return docs, nil
}

// isUndecided reads the version of a listing, which leaves out its asks. In doubt it is.
func (s *Service) isUndecided(listed vault.Entry) bool {
	whole, err := s.Vault.Stat(listed.Scope, listed.Resource, listed.Version)
	listed.Asks = whole.Asks
	return err != nil || s.Settler().Undecided(s.Life.Ctx, listed)
}

// listUnlocked lists the live documents. One may have become locked since the wait for keys, and would then be missing or old.
func (s *Service) listUnlocked(in vault.Scope, opts schema.ListOptions) ([]vault.Entry, error) {
	ctx, cancel := context.WithTimeout(s.Life.Ctx, awaitsync.JoinWait)
	defer cancel()
	for {
		looked := time.Now()
		listing, err := s.Vault.ListUnder(in, opts.Prefix)
		if err != nil || listing.Locked == 0 || opts.Partial {
			return listing.Entries, err
		} else if err := s.Finder.AwaitKeys(in); err != nil {
			return nil, err
		} else if lifetime.Pause(ctx, looked) != nil {
			return nil, s.Names.Arrival.ErrBehind(in.Space, freshness.Fetching)
		}
	}
}

func (s *Service) listWhole(in vault.Scope, opts schema.ListOptions) ([]vault.Entry, error) {
	entries, err := s.listUnlocked(in, opts)
	var deleted, setAside []vault.Entry
	if err == nil && opts.Deleted {
		deleted, err = s.Vault.ListDeleted(in)
	}
	if err == nil && opts.SetAside {
		setAside, err = s.Vault.ListSetAside(in)
	}
	if len(deleted)+len(setAside) > 0 {
		entries = slices.Concat(entries, deleted, setAside)
		slices.SortStableFunc(entries, func(a, b vault.Entry) int { return cmp.Compare(a.Path, b.Path) })
	}
	return entries, err
}

// Stat returns a document's current version. A deleted document is found only by its resource ID.
func (s *Service) Stat(doc schema.Doc) (schema.Document, error) {
	at, err := s.Finder.FindCurrent(doc)
	if err != nil {
		return schema.Document{}, err
	}
	entry, err := s.Finder.Unlocked(at.Scope, func() (vault.Entry, error) {
		if doc.Resource == "" && !s.Catalog.IsGuestOf(at.Doc()) {
			return s.Vault.Lookup(at.Scope, doc.Path)
		}
		entry, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{})
		if doc.Resource == "" && s.Catalog.IsHeldBack(entry) {
			return entry, locate.ErrHeldBack()
		} else if doc.Resource == "" {
			return s.Vault.Lookup(at.Scope, doc.Path)
		}
		if err == nil && !entry.Deleted {
			entry.Path = s.Vault.NameOf(entry)
		}
		return entry, err
	})
	if err != nil {
		return schema.Document{}, locate.About(doc, err)
	}
	return s.Finder.DescribeDocument(s.listed(entry), s.Catalog.AuthorsIn(at.Scope.Space)), nil
}

// Get opens a version of a document, or the current one if version is empty.
func (s *Service) Get(doc schema.Doc, version string) (*locate.Content, error) {
	return s.get(doc, version, false)
}

func (s *Service) get(doc schema.Doc, version string, kept bool) (*locate.Content, error) {
	doc, version, err := s.Finder.Remade(doc, version)
	if err != nil {
		return nil, err
	}
	at, id, err := s.Finder.FindVersion(doc, version)
	if err != nil {
		return nil, err
	}
	r, err := s.Vault.Open(at.Scope, at.Resource, id)
	if err == nil {
		r, err = s.withoutCuts(r)
	}
	if err != nil {
		return nil, locate.About(doc, err)
	}
	current := r.Entry
	if err := s.Handouts.Note(handouts.Origin{Doc: vault.Doc{Scope: r.Entry.Scope, Resource: r.Entry.Resource}, Version: r.Entry.Version}, r); err != nil {
		return nil, err
	}
	if kept {
		if err := s.Handouts.NoteKept(r.Entry); err != nil {
			return nil, err
		}
	}
	_, _ = r.Seek(0, io.SeekStart) // only a negative offset fails
	return &locate.Content{
		ReadSeeker: r, Resource: at.Resource.String(), Version: r.Entry.Version.String(), Size: r.Entry.Size,
		SetAside: current.SetAside, Clashes: s.Settler().Clashes(s.Life.Ctx, current),
	}, nil
}

// Chunks lists the chunks of a version, or of the current one if version is empty.
func (s *Service) Chunks(doc schema.Doc, version string) ([]schema.Chunk, error) {
	at, id, err := s.Finder.FindVersion(doc, version)
	if err != nil {
		return nil, err
	}
	layout, err := s.Vault.Layout(at.Scope, at.Resource, id)
	chunks := make([]schema.Chunk, len(layout))
	for i, chunk := range layout {
		chunks[i] = schema.Chunk{Index: i, Blob: chunk.Blob.String(), Size: chunk.Size}
	}
	return chunks, locate.About(doc, err)
}
