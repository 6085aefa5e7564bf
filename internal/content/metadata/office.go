package metadata

import (
	"encoding/xml"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"harborline/internal/base/lazyre"
)

// This file has what the two families of office formats share.

// sidePart is a kind of member that an office file can do without.
type sidePart struct {
	name *lazyre.Regexp
	// kind and what describe it. One with no kind tells nothing.
	kind Kind
	what string
}

func side(pattern string, kind Kind, what string) sidePart {
	return sidePart{lazyre.New(pattern), kind, what}
}

func findSidePart(parts []sidePart, name string) (sidePart, bool) {
	if i := slices.IndexFunc(parts, func(s sidePart) bool { return s.name.MatchString(name) }); i >= 0 {
		return parts[i], true
	}
	return sidePart{}, false
}

// withoutSideParts reports on them, and returns the other members.
func (p part) withoutSideParts(members []member, parts []sidePart) []member {
	return slices.DeleteFunc(members, func(m member) bool {
		s, is := findSidePart(parts, m.Name)
		if !is || s.kind == "" || len(m.content) == 0 || strings.HasSuffix(m.Name, ".rels") {
			return is
		}
		inside := p.in(m.Name)
		if s.what != "" {
			inside.add(s.kind, "", s.what)
		}
		if strings.HasSuffix(m.Name, ".xml") {
			inside.readAs(xmlReader(func(p part, e *element) {
				if e.depth == 1 {
					e.remove(s.kind)
				} else if e.is("cmAuthor", "author") {
					p.add(Author, e.Name.Local, e.attr("name"))
				}
			}), m.content)
		}
		return true
	})
}

func xmlReader(rule func(p part, e *element)) reader {
	return func(p part, file []byte) ([]byte, error) {
		return p.editXML(file, func(e *element) { rule(p, e) })
	}
}

// officeNamespace matches the namespaces of the standards and of the two office suites.
var officeNamespace = lazyre.New(`^(http://(schemas\.(openxmlformats\.org|microsoft\.com)|purl\.(oclc\.)?org|www\.w3\.org|(www\.)?openoffice\.org|sun\.com)/|` +
	`urn:(schemas-microsoft-com|oasis|openoffice|org:documentfoundation):|$)`)

func (e *element) noteNamespaces() {
	for _, a := range e.Attr {
		if a.Name.Space == "xmlns" || a.Name.Local == "xmlns" {
			if e.foreign == nil {
				e.foreign = map[string]bool{}
			}
			e.foreign[strings.TrimPrefix(a.Name.Local, "xmlns")] = !officeNamespace.MatchString(a.Value)
		}
	}
}

// isForeign reports whether a prefix stands for another namespace at this element.
func (e *element) isForeign(prefix string) bool {
	for ; e != nil; e = e.parent {
		if foreign, declared := e.foreign[prefix]; declared {
			return foreign
		}
	}
	return false
}

// bodyReader reads a part that makes up what the document shows. Besides applying
// rule, it removes what other programs added in namespaces of their own, and reports
// words in an element where they are not known to be shown or to set the layout.
func bodyReader(rule func(part, *element), holdsText func(*element) bool) reader {
	return xmlReader(func(p part, e *element) {
		if e.removed {
			return
		}
		e.noteNamespaces()
		if e.isForeign(e.Name.Space) && e.depth > 1 {
			p.add(Unchecked, e.Name.Local, "another program's data is not understood")
			e.remove(Detail)
			return
		}
		e.editAttrs(func(a *xml.Attr) bool {
			if a.Name.Space == "" || !e.isForeign(a.Name.Space) {
				return true
			}
			p.describe(a.Name.Local, a.Value)
			return false
		})
		rule(p, e)
		e.strange = !holdsText(e)
	})
}

// slivers is about a millimetre in each unit of length. Excel's have no name: they are characters across, and points down.
var slivers = map[string]float64{"": 0.5, "mm": 1, "cm": 0.1, "in": 0.04, "pt": 3, "pc": 0.25, "px": 4}

// isSliver reports whether a column or row of this size is too thin to show what is in it.
func isSliver(size string) bool {
	number := strings.TrimRightFunc(size, unicode.IsLetter)
	n, err := strconv.ParseFloat(number, 64)
	return err == nil && n < slivers[size[len(number):]]
}

// statistics are the properties that could be counted from the document itself, or are the same for everyone.
var statistics = setOf(`Pages Words Characters CharactersWithSpaces Lines Paragraphs Slides Notes HiddenSlides MMClips DocSecurity ScaleCrop
	LinksUpToDate SharedDoc HyperlinksChanged HeadingPairs PresentationFormat AppVersion document-statistic`)

// emptyProperties removes all of a document's properties.
func emptyProperties(_ part, e *element) {
	switch {
	case e.removed, e.depth == 1, e.is("meta") && e.depth == 2:
	case statistics[e.Name.Local]:
		e.remove("")
	default:
		e.remove(Detail)
	}
}

// What is left in a cleaned copy, because removing it could change what the document shows.
const (
	croppedPicture  = "a cropped picture, whose edges are still in the file"
	hiddenSheet     = "a hidden sheet"
	hiddenCells     = "hidden rows or columns"
	coveredCells    = "cells that a merge covers"
	blankedCells    = "cells whose format or protection hides what is in them"
	faintCells      = "cells whose text may not show: it is white, tiny, blacked out or in the colour of its ground"
	hiddenShape     = "a hidden shape or layer"
	embeddedFile    = "another file, of which the page may show only a part"
	attachedFile    = "an attached file, which no page shows"
	trackedRow      = "a row of a table that was tracked as added or deleted"
	trackedDeletion = "a deletion that was tracked"
	hiddenSlide     = "a hidden slide"
	hiddenText      = "text that is formatted as hidden"
)
