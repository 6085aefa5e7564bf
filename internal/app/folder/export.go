package folder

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
// a repository's own files, and renames a document whose name is also a folder's.
func ExportNames(docs []schema.Document, place func(path string) string) (files []Export, leftOut []schema.Document) {
	dirs := set[string]{}
	for _, doc := range docs {
		name := place(doc.Path)
		if InRepository(name) {
			leftOut = append(leftOut, doc)
			continue
		}
		files = append(files, Export{doc, name})
		for dir := path.Dir(name); dir != "." && !dirs.has(dir); dir = path.Dir(dir) {
			dirs.add(dir)
		}
	}
	for i, file := range files {
		if dirs.has(file.Name) {
			files[i].Name = vault.ConflictName(file.Name, file.Resource[:8])
		}
	}
	return files, leftOut
}
