// Package public reads a host's public documents for people outside their space.
// It sees the host only through a [gate.Window].
package public

import (
	"errors"
	"io"

	"harborline/internal/content/document"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Document is the version of a public document that outsiders are shown. It may be a withdrawal.
type Document struct {
	document.Publication
	shown *gate.Shown
}

// Open returns the current version of a public document, or nil if an outsider may not have it.
func Open(w gate.Window, resource item.ResourceID) (doc *Document) {
	for _, shown := range w.Latest(resource) {
		if p, err := document.VerifyProof(resource, shown.Proof()); err == nil && (doc == nil || p.Prevails(doc.Publication)) {
			doc = &Document{p, shown}
		}
	}
	return doc
}

// Blob makes a Document the source of its own content, for one goroutine.
func (d *Document) Blob(ref *document.Ref) ([]byte, error) {
	blob, err := d.shown.Blob(ref.Item, int(ref.Index), ref.Hash)
	return blob.Data, err
}

// Answer answers an outsider's question, or returns nil for anything that is to look absent.
// It reads content only if admit agrees.
func Answer(w gate.Window, m *protocol.ReadPublic, admit func() bool) *protocol.Public {
	doc := Open(w, m.Resource)
	if doc == nil || doc.Deleted && !doc.shown.SameDocument(m.Have) { // Whoever never saw the document does not learn its name now.
		return nil
	}
	x := excerpt{from: doc.shown}
	if m.Content && m.Offset < uint64(doc.Size()) {
		if !admit() {
			return nil
		}
		r := doc.NewReader(&x)
		_, err := r.Seek(int64(m.Offset), io.SeekStart)
		if err == nil {
			_, err = r.WriteTo(io.Discard)
		}
		if err != nil && !errors.Is(err, errEnough) {
			return nil
		}
	}
	return doc.shown.Answer(m.Request, x.blobs)
}

// excerpt collects the blobs that a reader touches, until there are enough for one answer.
type excerpt struct {
	from  *gate.Shown
	blobs []protocol.Carried
	size  int
}

var errEnough = errors.New("the answer is full")

func (x *excerpt) Blob(ref *document.Ref) ([]byte, error) {
	if x.size >= answerBytes || len(x.blobs) == protocol.MaxPublicBlobs {
		return nil, errEnough
	}
	blob, err := x.from.Blob(ref.Item, int(ref.Index), ref.Hash)
	if err == nil {
		x.blobs, x.size = append(x.blobs, blob), x.size+len(blob.Data)
	}
	return blob.Data, err
}
