// Package documents reads, writes, moves and deletes documents, and shows their history.
package documents

import (
	"io"
	"io/fs"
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
	outlining outlining
	writing   await.Locks[documentKey]
}

// The two modes that the API tells apart.
const (
	plainMode      fs.FileMode = 0o644
	ExecutableMode fs.FileMode = 0o755
)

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
	at, id, blanks, err := s.Finder.FindListed(doc, version)
	if err != nil {
		return nil, err
	} else if blanks.Has(id) {
		content, err := s.getBlanked(at, id, blanks, kept)
		return content, locate.About(doc, err)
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
		if err := s.noteKept(r.Entry); err != nil {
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
