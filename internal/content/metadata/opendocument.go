package metadata

import (
	"encoding/xml"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

var openDocumentSideParts = []sidePart{
	side(`^Thumbnails/`, Hidden, thumbnail),
	side(`^(Versions/|VersionList\.xml$)`, Hidden, "earlier versions"),
	side(`^META-INF/.*signatures\.xml$`, Author, "a digital signature"),
	side(`^ObjectReplacements/`, Unchecked, "previews of charts and objects are not read"),
	side(`^Configurations2/`, Detail, "the author's menus and shortcuts"),
	side(`^layout-cache$`, "", ""),
}

// readOpenDocument reads a file of LibreOffice and its kind.
func readOpenDocument(p part, members []member) []member {
	members = p.withoutSideParts(members, openDocumentSideParts)
	for i, m := range members {
		read := embeddedReader(m)
		switch path.Base(m.Name) { // a chart or a formula is a folder with the same files
		case "mimetype":
			continue
		case "meta.xml":
			read = xmlReader(emptyProperties)
		case "settings.xml":
			read = xmlReader(openDocumentSetting)
		case "content.xml", "styles.xml":
			read = bodyReader(func(p part, e *element) {
				if path.Dir(m.Name) != "." && e.parent.is("body") && !e.is("chart") {
					p.add(Hidden, "", embeddedFile)
				}
				openDocumentElement(p, e)
			}, holdsOpenDocumentText)
		case "manifest.xml":
			read = xmlReader(func(_ part, e *element) {
				if _, gone := findSidePart(openDocumentSideParts, e.attr("full-path")); gone {
					e.remove("")
				}
			})
		case "manifest.rdf":
			read = xmlReader(func(_ part, e *element) {
				if !e.removed && !e.is("RDF", "Description", "type", "hasPart") {
					e.remove(Detail)
				}
			})
		}
		members[i].content = p.in(m.Name).readAs(read, m.content)
	}
	p.withoutUnusedPageHeaders(members)
	members = p.withoutUnusedAssets(members)
	p.reportUnshownWords(members, func(name string) bool { return path.Base(name) == "content.xml" || path.Base(name) == "styles.xml" })
	return members
}

// openDocumentSetting keeps the numbers and switches, which affect the layout, and drops the words.
func openDocumentSetting(p part, e *element) {
	switch name, kind := e.attr("name"), e.attr("type"); {
	case !e.is("config-item"):
	case name == "PrinterName", name == "PrinterSetup":
		e.remove(Device)
		e.field = name
	case strings.HasPrefix(name, "Rsid"), name == "ViewId", name == "ActiveTable":
		e.remove("")
	case (kind == "string" || kind == "base64Binary") && name != "PrinterIndependentLayout" && !e.parent.parent.isNamed("ForbiddenCharacters"):
		e.remove(Detail)
		e.field = name
	}
}

var headersAndFooters = []string{"header", "header-left", "header-first", "footer", "footer-left", "footer-first"}

func (e *element) isHeaderOrFooter() bool { return e.is(headersAndFooters...) }

func (e *element) isNamed(name string) bool { return e != nil && e.attr("name") == name }

// propertyFields show a property on the page. They become plain text, since the property will be gone.
var propertyFields = setOf(`title subject description keywords user-defined initial-creator creator printed-by
	creation-date creation-time modification-date modification-time print-date print-time`)

// holdsOpenDocumentText reports whether an element is in a paragraph or a formula, or is a label or a format.
func holdsOpenDocumentText(e *element) bool {
	if e.Name.Space == "number" || e.is("title", "desc", "text", "binary-data", "index-title-template", "index-entry-span", "option",
		"note-continuation-notice-forward", "note-continuation-notice-backward") {
		return true
	}
	return e.within("p", "h", "math") != nil
}

var clipped = lazyre.New(`[ (,]0*\.?0*[1-9]`)

func openDocumentElement(p part, e *element) {
	switch {
	// Tracked changes are accepted, and comments and speaker's notes deleted.
	case e.is("annotation") && !e.parent.is("semantics"), e.is("tracked-changes"), e.is("notes") && !e.parent.is("master-page"):
		e.remove(Hidden)
		return
	case e.isHeaderOrFooter() && e.attr("display") == "false":
		e.remove(Hidden)
		return
	case e.is("annotation-end", "change", "change-start", "change-end"):
		e.remove("")
	case e.Name.Space == "text" && propertyFields[e.Name.Local]:
		e.unwrapped = true
	case e.is("binary-data"):
		e.editText = func(text string) string { return string(p.encodedFiles([]byte(text))) }
	case e.is("script"):
		p.add(Unchecked, "", "macros are not read")
	case e.is("table-properties") && e.attr("display") == "false":
		p.add(Hidden, "", hiddenSheet)
	case e.is("table-row", "table-column") && e.attr("visibility") != "" && e.attr("visibility") != "visible",
		isSliver(e.attr("column-width") + e.attr("row-height")):
		p.add(Hidden, "", hiddenCells)
	case e.attr("cell-protect") == "hidden-and-protected":
		p.add(Hidden, "", blankedCells)
	case e.is("table-row-properties") && e.attr("text-changes-only") == "false":
		p.add(Hidden, "", trackedRow)
	case e.is("drawing-page-properties") && e.attr("visibility") == "hidden":
		p.add(Hidden, "", hiddenSlide)
	case e.is("hidden-text", "hidden-paragraph", "conditional-text"), isOn(e.attr("is-hidden")):
		p.add(Hidden, "", hiddenText)
	case slices.Contains([]string{"none", "condition", "printer"}, e.attr("display")):
		if e.Name.Space == "draw" {
			p.add(Hidden, e.attr("name"), hiddenShape)
		} else {
			p.add(Hidden, e.attr("name"), hiddenText)
		}
	case e.is("table-source", "cell-range-source", "dde-link"):
		p.add(Hidden, "", "a copy of the data behind a link")
	case clipped.MatchString(e.attr("clip")):
		p.add(Hidden, "", croppedPicture)
	}
	e.editAttrs(func(a *xml.Attr) bool {
		if a.Name.Local == "href" || a.Name.Local == "formula" || a.Name.Local == "name" {
			a.Value = p.withoutFolders("link", a.Value)
		}
		return !strings.HasSuffix(a.Name.Local, "rsid")
	})
}
