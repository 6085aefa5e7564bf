package moves

import "harborline/internal/content/vault"

// Onward returns a document, and then each that its open moves have made of it.
func (o *Open) Onward(doc vault.Doc) []vault.Doc {
	docs := []vault.Doc{doc}
	for m, open := o.lookup(doc.Resource); open; m, open = o.lookup(m.To.Resource) { // A copy is new, so this ends.
		docs = append(docs, m.To)
	}
	return docs
}

// Behind returns the documents that open moves have made one of.
func (o *Open) Behind(doc vault.Doc) (docs []vault.Doc) {
	for _, m := range o.list() {
		if m.To == doc {
			docs = append(append(docs, m.From), o.Behind(m.From)...)
		}
	}
	return docs
}
