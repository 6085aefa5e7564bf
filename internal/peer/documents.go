package peer

import (
	"cmp"
	"io"
	"io/fs"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The two modes that the API tells apart.
const (
	plainMode      fs.FileMode = 0o644
	executableMode fs.FileMode = 0o755
)

// List returns the documents of a scope, by path.
func (p *Peer) List(scope string, opts client.ListOptions) ([]client.Document, error) {
	in, err := p.readableScope(scope)
	if err != nil {
		return nil, err
	}
	if !opts.Partial {
		if err := p.awaitKeys(in); err != nil {
			return nil, err
		}
	}
	entries, err := p.vault.ListUnder(in, opts.Prefix)
	if err != nil {
		return nil, err
	}
	if opts.Deleted {
		deleted, err := p.vault.ListDeleted(in)
		if err != nil {
			return nil, err
		}
		entries = slices.Concat(entries, deleted)
		slices.SortStableFunc(entries, func(a, b vault.Entry) int { return cmp.Compare(a.Path, b.Path) })
	}
	docs, authorOf := make([]client.Document, 0, len(entries)), p.authorsIn(in.Space)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Path, opts.Prefix) {
			docs = append(docs, p.describeDocument(entry, authorOf))
		}
	}
	return docs, nil
}

// authorsIn returns a function that gives the person behind a device, asking the graph once for each.
func (p *Peer) authorsIn(space authority.SpaceID) func(identity.DeviceID) string {
	people := map[identity.DeviceID]string{}
	return func(device identity.DeviceID) string {
		if _, asked := people[device]; !asked {
			people[device], _ = inGraph(p, space, func(g *authority.Graph) (string, error) {
				person, _ := g.PersonOf(device)
				return hexOrEmpty(person), nil
			})
		}
		return people[device]
	}
}

func (p *Peer) describeDocument(entry vault.Entry, authorOf func(identity.DeviceID) string) client.Document {
	doc := client.Document{
		Path: entry.Path, Resource: entry.Resource.String(), Version: entry.Version.String(), Size: entry.Size,
		Scope: entry.Scope.ID.String(), Time: entry.Time, Written: entry.Written, Author: authorOf(entry.Author),
		State: stateName(p.node.State(entry.Scope.Space, entry.Version)), Deleted: entry.Deleted,
		Executable: entry.Mode&0o100 != 0, SetAside: entry.SetAside, Damaged: entry.Damaged,
		Moved: entry.Action == document.MovedAway,
	}
	for _, head := range entry.Heads {
		if head != entry.Version {
			doc.Concurrent = append(doc.Concurrent, head.String())
		}
	}
	return doc
}

// Stat returns a document's current version. A deleted document is found only by its resource ID.
func (p *Peer) Stat(doc client.Doc) (client.Document, error) {
	at, err := p.locate(doc)
	if err != nil {
		return client.Document{}, err
	}
	entry, err := p.unlocked(at.scope, func() (vault.Entry, error) {
		if doc.Resource == "" {
			return p.vault.Lookup(at.scope, doc.Path)
		}
		return p.vault.Stat(at.scope, at.resource, item.ID{})
	})
	if err != nil {
		return client.Document{}, about(doc, err)
	}
	return p.describeDocument(entry, p.authorsIn(at.scope.Space)), nil
}

// Content is the bytes of one version.
type Content struct {
	io.ReadSeeker
	Resource, Version string
	Size              int64
}

// Get opens a version of a document, or the current one if version is empty.
func (p *Peer) Get(doc client.Doc, version string) (*Content, error) {
	at, id, err := p.locateWithVersion(doc, version)
	if err != nil {
		return nil, err
	}
	r, err := p.vault.Open(at.scope, at.resource, id)
	if err != nil {
		return nil, about(doc, err)
	}
	return &Content{r, at.resource.String(), r.Entry.Version.String(), r.Entry.Size}, nil
}

// Chunks lists the chunks of a version, or of the current one if version is empty.
func (p *Peer) Chunks(doc client.Doc, version string) ([]client.Chunk, error) {
	at, id, err := p.locateWithVersion(doc, version)
	if err != nil {
		return nil, err
	}
	layout, err := p.vault.Layout(at.scope, at.resource, id)
	chunks := make([]client.Chunk, len(layout))
	for i, chunk := range layout {
		chunks[i] = client.Chunk{Index: i, Blob: chunk.Blob.String(), Size: chunk.Size}
	}
	return chunks, about(doc, err)
}

func stateName(state replicate.State) client.State {
	switch state {
	case replicate.Local:
		return client.Local
	case replicate.Saved:
		return client.Saved
	case replicate.Replicated:
		return client.Replicated
	default:
		return client.Pending
	}
}
