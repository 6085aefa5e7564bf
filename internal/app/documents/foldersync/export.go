package foldersync

import (
	"path"

	"harborline/internal/content/vault"
	"harborline/schema"
)

// Export is a document, and the name of its file in a copy of a folder.
type Export struct {
	schema.Document
	Name string
}

// ExportNames names the files for some documents, each at the place for its path. It leaves out
// a repository's own files, and renames a document whose name some drive would take for a folder's or an earlier document's.
// An undecided file gets the name of a conflict copy too, so that nobody takes it for the agreed one.
func ExportNames(docs []schema.Document, place func(path string) string) (files []Export, leftOut []schema.Document) {
	taken := set[key]{}
	for _, doc := range docs {
		name := place(doc.Path)
		if InRepository(name) {
			leftOut = append(leftOut, doc)
			continue
		}
		if doc.Damaged || len(doc.Concurrent) > 0 && !doc.Undecided { // The listed version may be an earlier one, or undo a cut. Asked for the current one, the peer refuses or gives the right text.
			doc.Version = ""
		}
		files = append(files, Export{doc, name})
		for dir := path.Dir(name); dir != "." && !taken.has(loosest.key(dir)); dir = path.Dir(dir) {
			taken.add(loosest.key(dir))
		}
	}
	for i, file := range files {
		if file.Undecided || taken.has(loosest.key(file.Name)) {
			files[i].Name = vault.ConflictName(file.Name, file.Resource[:8])
		}
		taken.add(loosest.key(files[i].Name))
	}
	return files, leftOut
}
