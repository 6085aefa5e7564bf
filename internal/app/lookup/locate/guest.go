package locate

import (
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// FindListed is [Finder.FindVersion] that also finds a version which the user reads with blanks, and returns those.
func (f *Finder) FindListed(doc schema.Doc, version string) (at Document, id item.ID, blanks catalog.Blanks, err error) {
	if at, id, err = f.findVersion(doc, version); err != nil || id == (item.ID{}) {
		return at, id, blanks, err
	} else if blanks, err = f.Catalog.BlanksOf(at.Doc()); err == nil && !blanks.Has(id) {
		err = f.CheckShown(at, id)
	}
	return at, id, blanks, About(doc, err)
}

// CheckShown refuses a version that the user is not shown.
func (f *Finder) CheckShown(at Document, version item.ID) error {
	shown, err := f.Catalog.ShownVersions(at.Doc())
	switch {
	case err != nil || shown(version):
		return err
	case f.Catalog.IsGuestOf(at.Doc()):
		return schema.Errorf(schema.CodeNotFound, "a guest has only the current text, and their own work that the team has yet to take in")
	}
	return schema.Errorf(schema.CodeNotFound, "you are not shown that version: it was written after the document had moved away, or has words that were taken out of its original").
		WithHint("ask its author")
}

// ErrHeldBack is the answer to a guest who asks for a copy that the team has taken back for now.
func ErrHeldBack() error {
	return schema.Errorf(schema.CodeNotFound, "the team has changed this document, and has yet to send you the new text").
		WithHint("it comes once an admin of the team has looked at it")
}
