package documents

import (
	"bytes"

	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/lookup/locate"
	"harborline/schema"
)

// NoteHandout tells the guard of a file that a client has made of what it read.
func (s *Service) NoteHandout(file schema.Handout) (err error) {
	var at locate.Document
	from := handouts.Origin{Inexact: true}
	switch {
	case file.Version != "":
		at, from.Version, _, err = s.Finder.FindListed(file.Doc, file.Version)
	case file.Doc == schema.Doc{Scope: file.Doc.Scope}:
		at.Scope, err = s.Names.ReadableScope(file.Doc.Scope)
	default:
		at, err = s.Finder.Find(file.Doc)
		from.Erasures = uint32(s.Node.Eraser.CountFor(at.Scope.Space, at.Scope.ID, at.Resource))
	}
	if from.Doc = at.Doc(); err == nil {
		err = s.Handouts.Note(from, bytes.NewReader(file.Start))
	}
	return err
}
