package handouts

import (
	"crypto/sha256"
	"hash/maphash"
	"math"
	"path"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An edited file no longer begins as its handout did. So a version that the user keeps as a file is also recorded under two heads
// that are made from no content: one for its document, and one for its name. The first confirms no guess, and outlasts an erasure.

func headOfDocument(resource item.ResourceID) Head {
	return sha256.Sum256(append([]byte("\x00kept document\x00"), resource[:]...))
}

func headOfName(name string) Head {
	return sha256.Sum256([]byte("\x00kept name\x00" + path.Base(name)))
}

func (h Handout) isOfDocument() bool { return h.Head == headOfDocument(h.Resource) }

// NoteKept records that the user has a version as a file. It fails as [Record.Note] does.
func (r *Record) NoteKept(version vault.Entry) error {
	from := Origin{Doc: vault.Doc{Scope: version.Scope, Resource: version.Resource}, Version: version.Version}
	return r.note(Handout{from, headOfDocument(from.Resource)}, Handout{from, headOfName(version.Path)})
}

// AnyKept reports whether [Record.Kept] may find anything.
func (r *Record) AnyKept() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.anyKept
}

// Kept returns the versions of a document that the user has had as files.
func (r *Record) Kept(resource item.ResourceID) (map[item.ID]bool, error) {
	versions := map[item.ID]bool{}
	return versions, r.each(headOfDocument(resource), func(from Origin) { versions[from.Version] = true })
}

// KeptAs returns the documents that the user has had as files with the last name of a path.
func (r *Record) KeptAs(name string) (map[vault.Doc]bool, error) {
	docs := map[vault.Doc]bool{}
	return docs, r.each(headOfName(name), func(from Origin) { docs[from.Doc] = true })
}

func (r *Record) each(head Head, visit func(Origin)) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hash := maphash.Comparable(r.seed, head)
	r.index.AscendRange(key{head: hash}, key{head: hash, scope: math.MaxUint32}, func(k key) bool {
		var out Handout
		if out, err = r.read(k); err == nil && out.Head == head {
			visit(out.Origin)
		}
		return err == nil
	})
	return err
}
