package metadata

import (
	"bytes"
	"maps"
	"slices"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// Pages often share one list of pictures, so a PDF still lists those of a page that was cut out. This file finds which are drawn.

// pdfDrawables is the lists among a page's resources whose entries can hold a picture or words.
var pdfDrawables = setOf("XObject Pattern")

// findDrawn notes the entries of such lists that some commands name. Commands with no resources of their own use those given.
func (d *pdf) findDrawn(object types.Object, key string, resources types.Dict, visited map[int]bool) {
	if reference, is := object.(types.IndirectRef); is {
		if visited[int(reference.ObjectNumber)] {
			return
		}
		visited[int(reference.ObjectNumber)] = true
	}
	var dict types.Dict
	var commands []types.Object
	switch object := d.peek(object).(type) {
	case types.Array:
		for _, value := range object {
			d.findDrawn(value, key, resources, visited)
		}
	case types.StreamDict:
		if dict = object.Dict; dict["BBox"] != nil || key == "CharProcs" {
			commands = types.Array{object}
		}
	case types.Dict:
		dict = object
	}
	if own, has := d.peek(dict["Resources"]).(types.Dict); has {
		resources = own
	}
	if d.isOfCutPage(dict) || d.peek(dict["Type"]) == types.Name("Page") && key != "Kids" {
		if reference, is := object.(types.IndirectRef); is { // A page is read where the tree has it, with what it inherits.
			delete(visited, int(reference.ObjectNumber))
		}
		return
	}
	if several, is := d.peek(dict["Contents"]).(types.Array); is {
		commands = several
	} else if dict["Contents"] != nil {
		commands = append(commands, dict["Contents"])
	}
	for _, stream := range commands {
		d.noteDrawn(stream, resources, visited)
	}
	for _, inner := range slices.Sorted(maps.Keys(dict)) {
		if key == "CharProcs" {
			d.findDrawn(dict[inner], key, resources, visited)
		} else if !pdfDrawables[inner] && inner != "Parent" {
			d.findDrawn(dict[inner], inner, resources, visited)
		}
	}
}

func (d *pdf) noteDrawn(commands types.Object, resources types.Dict, visited map[int]bool) {
	stream, is := d.peek(commands).(types.StreamDict)
	pictures, _ := d.peek(resources["XObject"]).(types.Dict)
	patterns, _ := d.peek(resources["Pattern"]).(types.Dict)
	if !is || len(pictures)+len(patterns) == 0 {
		return
	}
	for word := range bytes.SplitSeq(d.decode(stream, len(stream.FilterPipeline)), []byte("/")) {
		if end := bytes.IndexAny(word, "\x00\t\n\f\r ()<>[]{}%"); end >= 0 {
			word = word[:end]
		}
		name, _ := types.DecodeName(string(word)) // what is no name is in no list
		for _, entry := range []types.Object{pictures[name], patterns[name]} {
			if reference, is := entry.(types.IndirectRef); is {
				d.drawn[int(reference.ObjectNumber)] = true
			}
			if entry != nil {
				d.findDrawn(entry, "", resources, visited)
			}
		}
	}
}

// isUndrawn reports on an entry of a list of pictures that nothing draws.
func (d *pdf) isUndrawn(entry types.Object, at pdfPlace) bool {
	reference, is := entry.(types.IndirectRef)
	if is = is && pdfDrawables[at.key] && !d.drawn[int(reference.ObjectNumber)]; is {
		d.add(Hidden, "PDF", "a picture that no page draws")
	}
	return is
}

// isOfCutPage reports whether a form's field, or a description for screen readers, is of a page that the document no longer has.
func (d *pdf) isOfCutPage(dict types.Dict) bool {
	page := dict["Pg"]
	if dict["Rect"] != nil {
		page = dict["P"]
	}
	reference, is := page.(types.IndirectRef)
	return is && !d.pages[int(reference.ObjectNumber)] && !d.isOnAPage(dict)
}

// isOnAPage reports whether a page of the document lists an annotation, whichever page that itself names.
func (d *pdf) isOnAPage(annotation types.Dict) bool {
	return annotation["Rect"] != nil && d.annotations[annotation.PDFString()]
}
