package handouts

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"math"
	"path"
	"strings"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An edited file no longer begins as its handout did. So a version that the user keeps as a file is also recorded under three heads
// that are made from no content: for its document, for that and its file type with the length of its name, and for its name. The first two confirm no guess, and outlast an erasure.

func headOfDocument(resource item.ResourceID) Head {
	return sha256.Sum256(append([]byte("\x00kept document\x00"), resource[:]...))
}

func headOfName(name string) Head {
	return sha256.Sum256([]byte("\x00kept name\x00" + path.Base(name)))
}

// headOfType is that of the document, with the file's extension at its end. One that is long or has a capital may be a name, and counts as none.
func headOfType(resource item.ResourceID, name string) Head {
	ext := path.Ext(name)
	if len(ext) > typeSize || ext != strings.ToLower(ext) {
		ext = ""
	}
	return headEnding(resource, ext)
}

func headEnding(resource item.ResourceID, end string) Head {
	head := headOfDocument(resource)
	tail := head[len(head)-typeSize:]
	clear(tail)
	copy(tail, end)
	return head
}

func (h Handout) isOfDocument() bool {
	head := headOfDocument(h.Resource)
	return bytes.HasPrefix(h.Head[:], head[:len(head)-typeSize])
}

// NoteKept records that the user has a version as a file. It fails as [Record.Note] does.
func (r *Record) NoteKept(version vault.Entry) error {
	from := Origin{Doc: vault.Doc{Scope: version.Scope, Resource: version.Resource}, Version: version.Version}
	return r.note(Handout{from, headOfDocument(from.Resource)}, Handout{from, headOfName(version.Path)},
		Handout{Origin{Doc: from.Doc, Erasures: uint32(len(path.Base(version.Path)))}, headOfType(from.Resource, version.Path)})
}

// OfType says whether the user has had a document as a file of a path's type, whether under as long a name, and whether they have answered for that.
type OfType struct{ Any, AsLongAName, Answered bool }

// KeptOfType returns that.
func (r *Record) KeptOfType(resource item.ResourceID, name string) (kept OfType, _ error) {
	err := r.each(headOfType(resource, name), func(from Origin) {
		kept = OfType{true, kept.AsLongAName || int(from.Erasures) == len(path.Base(name)), kept.Answered || from.Inexact}
	})
	return kept, err
}

// NoteAnswered records that the user has been asked about a file of a path's type that may have been an erased document, and has said yes.
func (r *Record) NoteAnswered(doc vault.Doc, name string) error {
	return r.note(Handout{Origin{Doc: doc, Inexact: true}, headOfType(doc.Resource, name)})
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
