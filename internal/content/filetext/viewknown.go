package filetext

import (
	"archive/zip"
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"
)

// A view is whole only if that can be shown: each element and each part of its file is known to be shown, or to be mere layout.

var (
	// shownElements are those of Word, PowerPoint and OpenDocument that hold text or stand for a sign that is shown, and those that only mark a place.
	shownElements = strings.Fields(`document body p r t delText ins del moveFrom moveTo hyperlink smartTag customXml fldSimple fldChar sdt sdtContent dir bdo
		tab ptab br cr noBreakHyphen softHyphen lastRenderedPageBreak proofErr bookmarkStart bookmarkEnd permStart permEnd
		moveFromRangeStart moveFromRangeEnd moveToRangeStart moveToRangeEnd commentRangeStart commentRangeEnd commentReference annotationRef
		comments comment footnotes footnote endnotes endnote footnoteReference endnoteReference footnoteRef endnoteRef separator continuationSeparator
		hdr ftr tbl tr tc altChunk AlternateContent Choice txbxContent oMath oMathPara f num den rad deg d e sSup sSub sSubSup sup sub
		sld notes cSld spTree sp grpSp txBody fld graphicFrame graphic graphicData cmLst cm text
		document-content document-styles master-styles master-page header footer header-first footer-first header-left footer-left forms
		presentation page frame text-box custom-shape g h span a s line-break soft-page-break section list list-item list-header
		table table-row table-cell covered-table-cell table-header-rows table-rows bookmark bookmark-start bookmark-end bookmark-ref
		reference-mark reference-mark-start reference-mark-end reference-ref sequence sequence-ref note note-body annotation annotation-end
		tracked-changes change change-start change-end date time page-number page-count title subject author-name file-name sheet-name
		table-of-content index-body index-title region-left region-center region-right`)
	// layoutNames matches the elements that have only formatting in them, at any depth.
	layoutNames = lazyre.New(`Pr$|-decls$|-source$|^(tblPrEx|tblGrid|lstStyle|style|styles|xfrm|extLst|clrMapOvr|transition|timing|bg|pos|scripts|settings|layer-set|` +
		`handout-master|page-thumbnail|enhanced-geometry|table-columns?|table-header-columns|par)$`)
	// tellingLayout is formatting that puts signs on the page: the numbers of a list, or a picture behind the words.
	tellingLayout = strings.Fields("numPr buAutoNum blipFill")

	// shownSheetParts matches the parts of a workbook that its cells show, or that have none of its content.
	shownSheetParts = lazyre.New(`(?i)/$|\.rels$|^(\[Content_Types]\.xml|docProps/.*|docMetadata/.*|customXml/.*|` +
		`xl/((workbook|styles|sharedStrings|calcChain|metadata)\.xml|(worksheets|theme|tables|printerSettings|persons|pivotCache|pivotTables)/[^/]+))$`)
)

// know notes whether the view passes over what an element of an office file stands for.
func (p *prose) know(in *proseElement, element xml.StartElement) {
	name := element.Name.Local
	in.isLayout = in.isLayout || layoutNames.MatchString(name)
	if slices.Contains(tellingLayout, name) || !in.isLayout && !slices.Contains(shownElements, name) || name == "list" && p.numbered[attribute(element, "style-name")] ||
		name == "pStyle" && p.styles.numbers(attribute(element, "val")) {
		p.passedOver = true
	}
}

// knowSheetParts notes whether a workbook has more than cells, such as comments, charts, pictures or tick boxes.
func (e *extraction) knowSheetParts(parts []*zip.File) {
	e.passedOver = e.passedOver || slices.ContainsFunc(parts, func(part *zip.File) bool { return !shownSheetParts.MatchString(part.Name) })
}

// formField is one of a Word form. The value of a text field follows it as ordinary text.
type formField struct {
	CheckBox *struct {
		Default *formValue `xml:"default"`
		Checked *formValue `xml:"checked"`
	} `xml:"checkBox"`
	List *struct {
		Default *formValue  `xml:"default"`
		Result  *formValue  `xml:"result"`
		Entries []formValue `xml:"listEntry"`
	} `xml:"ddList"`
}

type formValue struct {
	Value string `xml:"val,attr"`
}

// showField writes a box's tick, or what was chosen from a list.
func (p *prose) showField(decoder *xml.Decoder, start xml.StartElement, with pen) error {
	var field formField
	if err := decoder.DecodeElement(&field, &start); err != nil {
		return err
	}
	switch box, list := field.CheckBox, field.List; {
	case box != nil:
		return p.add(with, tickBox(isOn(cmp.Or(box.Checked, box.Default, &formValue{"0"}).Value)))
	case list != nil:
		if at, err := strconv.Atoi(cmp.Or(list.Result, list.Default, &formValue{"0"}).Value); err == nil && at >= 0 && at < len(list.Entries) {
			return p.add(with, "["+list.Entries[at].Value+"]")
		}
		p.passedOver = true
	}
	return nil
}
