package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/workload"
)

// Writer carries out a plan's writes through the client API, and tells the checker of each.
type Writer struct {
	plan    *plan.Plan
	content *plan.Content
	journal *check.Journal
	// spaces holds a function that returns each space's founding, and prefixes
	// the hash of the blobs that a document keeps.
	spaces, prefixes sync.Map
}

// NewWriter returns a writer for a plan.
func NewWriter(p *plan.Plan, journal *check.Journal) *Writer {
	return &Writer{plan: p, content: plan.NewContent(p, check.Marker), journal: journal}
}

// found returns the founding of a scope's space.
func (w *Writer) found(scope plan.ScopeID) (*plan.Founding, error) {
	space := w.plan.Scopes[scope].Space
	once, ok := w.spaces.Load(space)
	if !ok {
		once, _ = w.spaces.LoadOrStore(space, sync.OnceValues(func() (*plan.Founding, error) { return w.plan.Found(space) }))
	}
	return once.(func() (*plan.Founding, error))()
}

// Draft is a write that is ready to be sent.
type Draft struct {
	writer *Writer
	doc    client.Doc
	pieces []client.Piece
	record check.Write
	// first is set if it creates its document, and edited if the plan has later writes to that.
	first, edited bool
	// written names the document by its ID, once the peer has answered.
	written client.Doc
}

// Draft makes a write's content.
func (w *Writer) Draft(id plan.WriteID) (*Draft, error) {
	write, scope := w.plan.Writes[id], w.plan.ScopeOf(id)
	space, err := w.found(scope)
	if err != nil {
		return nil, err
	}
	d := &Draft{
		writer: w, doc: client.Doc{Scope: space.Scope(scope), Path: w.content.Path(write.Doc)},
		record: check.Write{Author: w.plan.Device(write.Author).ID(), Space: space.Space()},
	}
	writes := w.plan.Docs[write.Doc].Writes
	d.first, d.edited = writes[0] == id, len(writes) > 1
	before, after := w.content.Kept(id)
	sum := sha256.New()
	if before > 0 {
		d.pieces = append(d.pieces, client.Keep(0, before))
		if sum, err = w.prefix(write.Doc); err != nil {
			return nil, err
		}
	}
	for i := range int(write.Blobs) {
		blob := w.content.AppendBlob(nil, id, i)
		sum.Write(blob)
		d.pieces = append(d.pieces, client.NewChunk(blob))
	}
	if after > 0 {
		d.pieces = append(d.pieces, client.Keep(before+int(write.Blobs), after))
	}
	if before+after == 0 || w.plan.Workload.Writes.BuildsOn != workload.Latest {
		sum.Sum(d.record.Sum[:0])
	}
	return d, nil
}

// settleSum tells the checker what a committed write holds, if that depended on what its author had.
func (d *Draft) settleSum(ctx context.Context, c *client.Client, doc plan.DocID) error {
	if d.record.Sum != [sha256.Size]byte{} {
		return nil
	}
	whole, err := c.ReadAll(ctx, d.written, d.record.Version.String())
	if err != nil {
		return err
	}
	if d.writer.content.IdentifyWhole(doc, whole) == plan.None {
		d.writer.journal.Mismatch(d.record.Author, d.record.Version)
	}
	d.record.Sum = sha256.Sum256(whole)
	d.writer.journal.Wrote(d.record)
	return nil
}

// prefix returns a hash that has been fed the blobs that a document keeps.
func (w *Writer) prefix(doc plan.DocID) (hash.Hash, error) {
	sum, ok := w.prefixes.Load(doc)
	if !ok {
		fresh := sha256.New()
		fresh.Write(w.content.AppendKept(nil, doc))
		sum, _ = w.prefixes.LoadOrStore(doc, fresh)
	}
	return sum.(hash.Cloner).Clone()
}

// Commit sends the write, and waits for a state.
func (d *Draft) Commit(ctx context.Context, c *client.Client, wait client.State, limit time.Duration) error {
	d.record.Started = time.Now()
	// A public document is held back without its author's consent.
	written, err := c.Commit(ctx, d.doc, d.pieces, client.WriteOptions{Wait: wait, Timeout: limit, Create: d.first, Consent: client.Consent{Confirmed: true}})
	if d.first && d.edited && client.CodeOf(err) == client.CodeConflict { // One of those has overtaken it.
		d.first = false
		return d.Commit(ctx, c, wait, limit)
	}
	return errors.Join(err, d.report(written))
}

// report tells the checker what the peer answered, if it made a version.
func (d *Draft) report(written client.Written) (err error) {
	if written.Version == "" {
		return nil
	}
	if d.record.Version, err = item.ParseID(written.Version); err != nil {
		return err
	}
	d.written = client.Doc{Scope: d.doc.Scope, Resource: written.Resource}
	d.record.Doc, d.record.Saved = d.written.String(), written.State.Reached(client.Saved)
	d.record.Path = d.doc.Path
	d.writer.journal.Wrote(d.record)
	d.pieces = nil
	return nil
}

// Loaded tells the checker of a write that was put straight into its author's store.
func (d *Draft) Loaded(version *item.Item) error {
	d.record.Started = time.Now()
	return d.report(client.Written{Version: version.ID.String(), Resource: version.Resource.String()})
}

// Await waits until a committed write is on its space's hosts.
func (d *Draft) Await(ctx context.Context, c *client.Client, limit time.Duration) error {
	if _, err := c.Await(ctx, d.doc.Scope, d.record.Version.String(), client.WriteOptions{Wait: client.Replicated, Timeout: limit}); err != nil {
		return err
	}
	d.record.Saved = true
	d.writer.journal.Wrote(d.record)
	return nil
}

// importAll streams an import's documents to a peer, and waits until all are saved.
func (w *Writer) importAll(ctx context.Context, c *client.Client, imp plan.Import, limit time.Duration) error {
	space, err := w.found(imp.Scope)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	drafts := map[string]*Draft{}
	files := func(yield func(client.File, error) bool) {
		var data []byte
		for _, doc := range imp.Docs {
			id := w.plan.Docs[doc].Writes[0]
			data = w.content.AppendAdded(data[:0], id)
			d := &Draft{
				writer: w, doc: client.Doc{Scope: space.Scope(imp.Scope), Path: w.content.Path(doc)},
				record: check.Write{Author: w.plan.Device(imp.Author).ID(), Space: space.Space(), Sum: sha256.Sum256(data), Started: time.Now()},
			}
			mu.Lock()
			drafts[d.doc.Path] = d
			mu.Unlock()
			if !yield(client.File{Path: d.doc.Path, Size: int64(len(data)), Content: bytes.NewReader(data)}, nil) {
				return
			}
		}
	}
	imported, err := c.Import(ctx, space.Scope(imp.Scope), files, client.WriteOptions{Timeout: limit, BringBack: true}) // They are all new.
	mu.Lock()
	defer mu.Unlock()
	for _, written := range imported.Documents {
		if d := drafts[written.Path]; d != nil {
			err = errors.Join(err, d.report(written))
		}
	}
	return err
}
