package documents

import (
	"bytes"
	"encoding/gob"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// An erasure leaves no name or text to compare a file with. So a device remembers which document each file of its imports became.

// fingerprint is the end of a hash. It is short, so that a search over many guesses at an erased name or text finds wrong ones too.
type fingerprint uint32

func nameprint(path string) fingerprint { return fingerprint(xxhash.Sum64String(path)) }

// imported is a document, and the contents with which it was imported under some name, the latest first.
type imported struct {
	Resource item.ResourceID
	Contents []fingerprint
}

// imports are those of one scope, by name.
type imports map[fingerprint][]imported

// importedFile is one file of an import.
type importedFile struct {
	name, content fingerprint
	resource      item.ResourceID
}

func (all imports) add(file importedFile) {
	docs := all[file.name]
	i := slices.IndexFunc(docs, func(doc imported) bool { return doc.Resource == file.resource })
	if i < 0 {
		i, docs = len(docs), append(docs, imported{Resource: file.resource})
	}
	earlier := slices.DeleteFunc(docs[i].Contents, func(content fingerprint) bool { return content == file.content })
	docs[i].Contents = slices.Insert(earlier[:min(len(earlier), maxImportedContents-1)], 0, file.content)
	all[file.name] = docs
}

func (all imports) documents() iter.Seq[imported] {
	return func(yield func(imported) bool) {
		for _, docs := range all {
			for _, doc := range docs {
				if !yield(doc) {
					return
				}
			}
		}
	}
}

// importsFile can be large. So each scope's imports are packed, and it is read only for an import.
type importsFile = home.File[map[authority.ScopeID][]byte]

func (s *Service) loadImports() (*importsFile, error) {
	return home.Load[map[authority.ScopeID][]byte](s.Home, "imported.json")
}

func unpackImports(packed []byte) (imports, error) {
	all := imports{}
	if packed == nil {
		return all, nil
	}
	err := gob.NewDecoder(bytes.NewReader(packed)).Decode(&all)
	return all, err
}

// contentsOutside returns the contents that were imported into all scopes but one.
func contentsOutside(file *importsFile, scope authority.ScopeID) (map[fingerprint]bool, error) {
	contents := map[fingerprint]bool{}
	for other, packed := range file.Get() {
		if other == scope {
			continue
		}
		all, err := unpackImports(packed)
		if err != nil {
			return nil, err
		}
		for doc := range all.documents() {
			for _, content := range doc.Contents {
				contents[content] = true
			}
		}
	}
	return contents, nil
}

func (s *Service) rememberImport(scope authority.ScopeID, files []importedFile) error {
	if len(files) == 0 {
		return nil
	}
	s.remembering.Lock()
	defer s.remembering.Unlock()
	stored, err := s.loadImports()
	if err != nil {
		return err
	}
	all, err := unpackImports(stored.Get()[scope])
	if err != nil {
		return err
	}
	for _, file := range files {
		all.add(file)
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(all); err != nil {
		return err
	}
	return stored.Update(func(old map[authority.ScopeID][]byte) (map[authority.ScopeID][]byte, error) {
		updated := map[authority.ScopeID][]byte{}
		maps.Copy(updated, old)
		updated[scope] = encoded.Bytes()
		return updated, nil
	})
}
