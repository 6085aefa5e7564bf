// Command blobsizes plays a host that knows only the sizes of blobs, against the product's own writer,
// and weighs the ways of sending an edit that lost.
//
//	cd experiments && go run ./blobsizes TEXT DIR...
//
// TEXT is prose of at least 30,000 bytes. The files under each DIR are what people might store.
package main

import (
	"bytes"
	"io"
	"log"
	"os"

	"github.com/klauspost/compress/flate"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: blobsizes TEXT DIR...")
	}
	story := must(os.ReadFile(os.Args[1]))[:30_000]
	recognise(os.Args[2:])
	plant(story)
	weighEdits(story)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// upload is a new document, as the product writes it.
type upload struct {
	content document.Content
	items   map[item.ID]document.Batch
	pages   map[*byte]bool
}

func write(data []byte) *upload {
	u := &upload{items: map[item.ID]document.Batch{}, pages: map[*byte]bool{}}
	w := must(document.Draft{Sink: func(b document.Batch) (item.ID, error) {
		id := item.ID{1, byte(len(u.items)), byte(len(u.items) >> 8)}
		u.items[id] = b
		return id, nil
	}}.Write(bytes.NewReader(data)))
	u.content, u.items[item.ID{}] = w.Content, w.Last
	return u
}

// Blob is asked only for pages.
func (u *upload) Blob(ref *document.Ref) ([]byte, error) {
	b := u.items[ref.Item]
	blob := b.Payload[(&item.Body{Blobs: b.Blobs}).BlobOffset(int(ref.Index)):][:b.Blobs[ref.Index].Size]
	u.pages[&blob[0]] = true
	return blob, nil
}

func deflatedSize(w *flate.Writer, data []byte) int {
	var out bytes.Buffer
	w.Reset(&out)
	must(w.Write(data))
	must(0, w.Close())
	return out.Len()
}

func newDeflater() *flate.Writer { return must(flate.NewWriter(io.Discard, 7)) }
