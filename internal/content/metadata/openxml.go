package metadata

import (
	"bytes"
	"encoding/xml"
	"net/url"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

const contentTypes = "[Content_Types].xml"

var (
	openXMLSideParts = []sidePart{
		side(`^docProps/thumbnail\.`, Hidden, thumbnail),
		side(`/printerSettings/`, Device, "a printer's name and settings"),
		side(`^(word|xl|ppt)/(glossary/)?(_rels/)?(comments[^/]*$|comments/|threadedComments/)`, Hidden, ""),
		side(`^(word/(glossary/)?people|xl/persons/.*|ppt/(commentAuthors|authors))\.xml$`, Author, ""),
		side(`^ppt/notesSlides/`, Hidden, ""),
		side(`^(xl/revisions/|ppt/changesInfos/|ppt/revisionInfo)`, Hidden, "a log of changes"),
		side(`^_xmlsignatures/`, Author, "a digital signature"),
		side(`^docMetadata/`, Author, "an organisation's label"),
		side(`^(customXml/|\[trash\]/|(word|xl|ppt)/(webextensions/|tags/|intelligence|documenttasks|recipientData))`, Detail, "data of add-ins or of a document server"),
	}
	// openXMLText is the elements whose text is shown, is a formula, or sets the layout.
	openXMLText = setOf(`t v f instrText formula formula1 formula2 definedName calculatedColumnFormula totalsRowFormula sqref formatCode separator name
		oddHeader oddFooter evenHeader evenFooter firstHeader firstFooter align attrName tableStyleId txfldGUID pt lvl`)
	// openXMLBody is the parts that make up what the document shows.
	openXMLBody = lazyre.New(`^(word/(glossary/)?(document|styles|stylesWithEffects|settings|webSettings|fontTable|numbering|footnotes|endnotes|header|footer)` +
		`|xl/(workbook|styles|sharedStrings|calcChain|metadata|(worksheets|chartsheets|tables|pivotTables|pivotCache|externalLinks|ctrlProps)/\w+)` +
		`|ppt/(presentation|presProps|viewProps|tableStyles|(slides|slideLayouts|slideMasters|notesMasters|handoutMasters)/\w+)` +
		`|(word|xl|ppt)/(theme|charts|diagrams|drawings)/\w+)\d*\.(xml|vml)$`)
	// openXMLStyles is those of them that only define styles and fonts.
	openXMLStyles = lazyre.New(`/(styles|stylesWithEffects|fontTable|numbering|tableStyles|theme/\w+|diagrams/(layout|colors|quickStyle)\d*)\.xml$`)
)

// readOpenXML reads a Word, Excel or PowerPoint file.
func readOpenXML(p part, members []member) []member {
	members = p.withoutSideParts(members, openXMLSideParts)
	original := contents(members)
	// cut has, for each part, the relationships that are gone. What refers to them must go too.
	cut := map[string][]string{}
	for i, m := range members {
		if owner, is := ownerOf(m.Name); is {
			members[i].content = p.in(m.Name).readAs(xmlReader(func(p part, e *element) {
				if relationship(p, e, path.Dir(owner)); e.removed {
					cut[owner] = append(cut[owner], e.attr("Id"))
				}
			}), m.content)
		}
	}
	for i, m := range members {
		var read reader
		switch {
		case path.Ext(m.Name) == ".rels":
			continue
		case m.Name == contentTypes:
			read = xmlReader(func(_ part, e *element) {
				if _, gone := findSidePart(openXMLSideParts, strings.TrimPrefix(e.attr("PartName"), "/")); gone {
					e.remove("")
				}
			})
		case path.Dir(m.Name) == "docProps" && path.Ext(m.Name) == ".xml":
			read = xmlReader(emptyProperties)
		case openXMLBody.MatchString(m.Name):
			tracked := newRevisions()
			read = bodyReader(func(p part, e *element) {
				tracked.accept(p, e)
				openXMLElement(p, e)
				openXMLAttributes(p, e, cut[m.Name])
			}, func(e *element) bool { return openXMLText[e.Name.Local] || e.parent.is("ClientData") })
		default:
			read = embeddedReader(m)
		}
		members[i].content = p.in(m.Name).readAs(read, m.content)
	}
	p.withoutUnusedNotes(members)
	p.withoutUnusedHeaders(members)
	p.withoutUnusedRelationships(members, original)
	members = p.withoutUnrelatedParts(members)
	p.reportCoveredCells(members)
	p.reportUnshownWords(members, func(name string) bool { return openXMLBody.MatchString(name) && !openXMLStyles.MatchString(name) })
	return members
}

// embeddedReader is for the members of an office file that are not its own XML: pictures and other files.
// Text there is not on show, as a text file's is.
func embeddedReader(m member) reader {
	if len(m.content) > 0 && isText(m.content) && !svgStart.Match(m.content) && !hasAt(m.content, 0, "%PDF-") {
		return func(p part, file []byte) ([]byte, error) { return nil, describeUnknownXML(p, file) }
	}
	return readerFor(m.content)
}

var webLink = lazyre.New(`(?i)^(https?|mailto|tel):`)

// relationship removes one that leads to a side part or a template, and cuts the path of a linked file down to its name.
func relationship(p part, e *element, folder string) {
	target, kind := e.attr("Target"), path.Base(e.attr("Type"))
	switch {
	case !e.is("Relationship"):
	case e.attr("TargetMode") != "External":
		if !path.IsAbs(target) {
			target = path.Join(folder, target)
		}
		if _, gone := findSidePart(openXMLSideParts, strings.TrimPrefix(target, "/")); gone {
			e.remove("")
		}
	case kind == "attachedTemplate", kind == "mailMergeSource":
		p.add(Detail, kind, unescaped(target))
		e.remove("")
	case kind != "hyperlink" || !webLink.MatchString(target):
		e.editAttrs(func(a *xml.Attr) bool {
			if a.Name.Local == "Target" && strings.ContainsAny(target, `/\`) {
				p.add(Detail, "linked file", unescaped(target))
				a.Value = target[strings.LastIndexAny(target, `/\`)+1:]
			}
			return true
		})
	}
}

func unescaped(link string) string {
	if plain, err := url.PathUnescape(link); err == nil {
		return plain
	}
	return link
}

func isOn(value string) bool { return value == "1" || value == "true" || value == "on" }

// switchesOn reports whether one of Word's switches is on, as it is if it has no value.
func (e *element) switchesOn() bool { return e.attr("val") == "" || isOn(e.attr("val")) }

// cropsAway matches an amount above zero.
var cropsAway = lazyre.New(`^[0.]*[1-9]`)

func openXMLElement(p part, e *element) {
	isWord := e.Name.Space == "w"
	switch name := e.Name.Local; name {
	// Tracked changes are accepted, and comments deleted.
	case "ins", "moveTo":
		e.unwrapped = isWord || e.attr("author") != "" // a drawing's path has a moveTo too
	case "del", "moveFrom", "rPrChange", "pPrChange", "sectPrChange", "tblPrChange", "tblPrExChange", "tblGridChange", "trPrChange", "tcPrChange",
		"numberingChange", "cellIns", "cellDel", "cellMerge", "moveFromRangeStart", "moveToRangeStart":
		e.remove(Hidden)
	case "moveFromRangeEnd", "moveToRangeEnd", "commentRangeStart", "commentRangeEnd", "commentReference", "permEnd":
		e.remove("")
	case "dataBinding": // Word would replace the text of a field by the property that is gone
		e.remove("")
	case "ClientData": // the box of a cell's comment
		if e.attr("ObjectType") == "Note" {
			e.parent.remove("")
		}
	case "vanish":
		switch run := e.parent.parent; {
		case !e.switchesOn():
		case run.is("r"):
			run.remove(Hidden)
			e.parent.remove("")
		case run.is("style"):
			p.add(Hidden, "style", hiddenText)
		}

	// A sheet keeps the words of a header that was switched off.
	case "firstHeader", "firstFooter":
		if !isOn(e.parent.attr("differentFirst")) {
			e.remove(Hidden)
		}
	case "evenHeader", "evenFooter":
		if !isOn(e.parent.attr("differentOddEven")) {
			e.remove(Hidden)
		}

	// A chart has its own copy of what it shows.
	case "externalData":
		p.add(Hidden, "", "the workbook behind a chart")
		e.remove("")
	case "filteredBarSeries", "filteredLineSeries", "filteredPieSeries", "filteredAreaSeries", "filteredScatterSeries", "filteredRadarSeries",
		"filteredBubbleSeries", "filteredSurfaceSeries":
		e.remove(Hidden)

	// What ties a file to its author's machine, or to their other files.
	case "absPath":
		p.add(Detail, "saved in", e.attr("url"))
		if e.remove(""); e.parent.is("Choice") {
			e.parent.parent.remove("")
		}
	case "rsids", "docId", "revisionPtr":
		p.add(Detail, name, "numbers that link it to other files of the same origin")
		e.remove("")
	case "docVar", "mailMerge", "permStart", "fileSharing", "customWorkbookView", "customSheetView", "alternateUrls", "smartTagPr":
		for _, a := range e.Attr {
			p.add(kindOf(a.Name.Local, Detail), name, a.Value)
		}
		if e.remove(Detail); e.parent.is("customWorkbookViews", "customSheetViews") {
			e.parent.remove("")
		}
	case "instrText", "f", "definedName":
		e.editText = func(code string) string { return p.withoutFolders("field code", code) }

	// What stays.
	case "sheet":
		if state := e.attr("state"); state != "" && state != "visible" {
			p.add(Hidden, e.attr("name"), hiddenSheet)
		}
	case "row", "col":
		if isOn(e.attr("hidden")) || isSliver(e.attr("width")+e.attr("ht")) {
			p.add(Hidden, "", hiddenCells)
		}
	case "numFmt", "protection":
		if hidesValue(e.attr("formatCode")) || isOn(e.attr("hidden")) {
			p.add(Hidden, "", blankedCells)
		}
	case "sld":
		if show := e.attr("show"); show != "" && !isOn(show) {
			p.add(Hidden, "", hiddenSlide)
		}
	case "cNvPr", "docPr":
		if isOn(e.attr("hidden")) {
			p.add(Hidden, e.attr("name"), hiddenShape)
		}
	case "srcRect":
		if slices.ContainsFunc(e.Attr, func(a xml.Attr) bool { return a.Value != "0" && !strings.HasPrefix(a.Value, "-") }) {
			p.add(Hidden, "", croppedPicture)
		}
	case "imagedata":
		if slices.ContainsFunc(e.Attr, func(a xml.Attr) bool {
			return strings.HasPrefix(a.Name.Local, "crop") && cropsAway.MatchString(a.Value)
		}) {
			p.add(Hidden, "", croppedPicture)
		}
	case "shape", "group", "rect", "roundrect", "oval", "image":
		if isNotDisplayed(e.attr("style")) {
			e.atEnd = func(*bytes.Buffer) { p.add(Hidden, e.attr("id"), hiddenShape) } // unless it turns out to be a comment's box
		}
	case "OLEObject", "oleObject", "oleObj", "objectEmbed":
		p.add(Hidden, "", embeddedFile)
	case "pivotCacheDefinition", "pivotCacheRecords", "sheetDataSet":
		p.add(Hidden, "", "a copy of the data behind a pivot table or a link")
	}
}

func openXMLAttributes(p part, e *element, cut []string) {
	if e.removed || e.unwrapped {
		return
	}
	e.editAttrs(func(a *xml.Attr) bool {
		switch name := a.Name.Local; {
		case a.Name.Space != "" && name == "id" && slices.Contains(cut, a.Value):
			if !e.is("pageSetup") {
				e.remove("")
			}
			return false
		case strings.HasPrefix(name, "rsid"):
			return false
		case name == "author", name == "userName", name == "refreshedBy", name == "refreshedDate":
			p.describe(name, a.Value)
			return false
		case name == "gfxdata": // a second copy of a shape, for an older Word
			p.unknown(name, []byte(a.Value))
			return false
		case name == "formatCode", name == "val" && e.is("lvlText", "dateFormat"): // a backslash is an escape here
		default:
			a.Value = p.withoutFolders(e.Name.Local+" "+name, a.Value)
		}
		return true
	})
}
