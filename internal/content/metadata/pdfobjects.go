package metadata

import (
	"bytes"
	"maps"
	"slices"

	"harborline/internal/base/lazyre"

	"github.com/pdfcpu/pdfcpu/pkg/filter"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// In a PDF, words and data can only be in strings and streams. So each of those must
// be in a place where it is known to serve what a reader sees, or it is reported and left out.
var (
	// pdfWording is the keys whose strings a viewer may show or read aloud, and what to call each.
	pdfWording = map[string]string{
		"Title": "a bookmark", "ActualText": readAloud, "Alt": readAloud, "E": readAloud, "Summary": readAloud, "T": readAloud,
		"V": "a field", "DV": "a field", "TU": "a field", "Opt": "a field", "CA": "a button", "AC": "a button",
		"Contents": "a note", "RC": "a note", "P": "a page's label", "Name": "a layer's name", "Order": "a layer's name",
		"URI": "a link", "F": "a file's name", "UF": "a file's name",
	}
	// pdfCodes is the keys whose strings are needed to find or draw something.
	pdfCodes = setOf(`DS DA Lang Headers ID D Dest Names Limits Fields
		Registry Ordering CharSet FontFamily Panose Indexed OutputCondition OutputConditionIdentifier RegistryName Info Tabs`)
	// pdfDrawingStreams is the keys whose streams are fonts or tables, and pdfDrawingTypes the keys that mark a stream as one that draws.
	pdfDrawingStreams = setOf("FontFile FontFile2 FontFile3 ToUnicode CIDToGIDMap CIDSet Encoding UseCMap Indexed JBIG2Globals")
	pdfDrawingTypes   = []string{"FunctionType", "ShadingType", "HalftoneType"}
	// pdfTables is the keys whose dictionaries have keys of the writer's choosing.
	pdfTables = setOf("Font XObject ExtGState ColorSpace Pattern Shading Properties CharProcs Dests RoleMap ClassMap Colorants N D")
	// pdfViews is the ways to show a place on a page.
	pdfViews = setOf("XYZ Fit FitH FitV FitR FitB FitBH FitBV")
	// pdfSideKeys is what a document can do without, and what it gives away.
	pdfSideKeys = map[string]Finding{
		"Thumb":        {Kind: Hidden, Value: thumbnail},
		"Alternates":   {Kind: Hidden, Value: "other versions of a picture"},
		"PieceInfo":    {Kind: Unchecked, Value: "an editor's private data is not read"},
		"XFA":          {Kind: Unchecked, Value: "forms in XFA are not read"},
		"JavaScript":   {Kind: Unchecked, Value: "scripts are not read"},
		"JS":           {Kind: Unchecked, Value: "scripts are not read"},
		"SpiderInfo":   {Kind: Detail, Value: "the addresses that it was captured from"},
		"OPI":          {Kind: Detail, Value: "the paths of its pictures"},
		"Perms":        {Kind: Author, Value: "a digital signature"},
		"DSS":          {Kind: Author, Value: "a digital signature"},
		"SigFlags":     {},
		"CheckSum":     {},
		"LastModified": {Kind: Time, Value: "when a page was last changed"},
	}
)

// pdfPlace is where an object is: under key, in a dictionary that is under parent.
type pdfPlace struct{ key, parent string }

// copy returns an object for the copy, or nil to leave it out.
func (d *pdf) copy(object types.Object, at pdfPlace) types.Object {
	switch object := object.(type) {
	case types.IndirectRef:
		return d.reference(object, at)
	case types.StringLiteral, types.HexLiteral:
		text := d.text(object)
		if pdfWording[at.key] == "" && !pdfCodes[at.key] {
			d.in("PDF").describe(at.key, text)
			return nil
		}
		if at.key == "Alt" || at.key == "URI" && webLink.MatchString(text) {
			d.add(Hidden, "a link or a picture's description, which no page shows", text)
		} else {
			d.sideText(at, text)
		}
		if slices.Contains([]string{"F", "UF", "URI", "Alt", "Title"}, at.key) {
			return d.fileName(object, text)
		}
	case types.Array:
		if len(object) > 0 {
			if family, is := d.resolve(object[0]).(types.Name); is && (family == "Indexed" || family == "ICCBased") {
				at = pdfPlace{string(family), at.key}
			}
		}
		if d.leadsToCutPage(object) {
			d.add(Hidden, "PDF", "a bookmark of a page that was cut out")
		}
		kept := make(types.Array, 0, len(object))
		for _, value := range object {
			if value = d.copy(value, at); value != nil || at.key != "Annots" && at.key != "Fields" && at.key != "Kids" {
				kept = append(kept, value)
			}
		}
		return kept
	case types.Dict:
		if d.isRemoved(object) {
			return nil
		}
		return d.dict(object, at)
	case types.StreamDict:
		return d.stream(object, at)
	}
	return object
}

// leadsToCutPage reports whether an array is a place on a page that is gone, in a document with bookmarks. One may have that page's heading.
func (d *pdf) leadsToCutPage(array types.Array) bool {
	if len(array) < 2 || !pdfViews[d.name(array[1])] || d.peek(*d.doc.Root).(types.Dict)["Outlines"] == nil {
		return false
	}
	page, isReference := array[0].(types.IndirectRef)
	return array[0] == nil || isReference && !d.pages[int(page.ObjectNumber)]
}

func (d *pdf) reference(to types.IndirectRef, at pdfPlace) types.Object {
	number := int(to.ObjectNumber)
	if d.numbers[number] == 0 {
		switch target := d.resolve(to).(type) {
		case nil:
			return nil
		case types.StringLiteral, types.HexLiteral: // judged in each place where it is used
			return d.copy(target, at)
		case types.Dict:
			if d.name(target["Type"]) == "Page" && !d.pages[number] {
				d.add(Hidden, "PDF", "a deleted page that a link or a bookmark still holds on to")
				d.discard(target)
				return nil
			} else if d.isRemoved(target) {
				return nil
			}
		}
		d.queue = append(d.queue, pdfReference{to, at})
		d.numbers[number] = len(d.queue)
	}
	return *types.NewIndirectRef(d.numbers[number], 0)
}

// text returns the words of a string, and nothing for another object.
func (d *pdf) text(object types.Object) string {
	switch object := d.resolve(object).(type) {
	case types.StringLiteral, types.HexLiteral:
		if text, err := types.StringOrHexLiteral(object); err == nil {
			return *text
		}
		return object.String()
	}
	return ""
}

func (d *pdf) name(object types.Object) string {
	name, _ := d.resolve(object).(types.Name)
	return string(name)
}

func (d *pdf) fileName(object types.Object, text string) types.Object {
	if short := d.withoutFolders("PDF link", text); short != text {
		return types.NewHexLiteral([]byte(short))
	}
	return object
}

// properties reports all of the document's own, of which the copy has none.
func (d *pdf) properties(reference types.IndirectRef) {
	info, _ := d.resolve(reference).(types.Dict)
	for _, key := range slices.Sorted(maps.Keys(info)) {
		switch value := d.resolve(info[key]).(type) {
		case types.StringLiteral, types.HexLiteral:
			if key == "Creator" { // here it is a program
				d.add(Device, "PDF: Creator", d.text(value))
			} else {
				d.in("PDF").describe(key, d.text(value))
			}
		default:
			if value != nil && key != "Trapped" {
				d.in("PDF").describe(key, value.String())
			}
		}
		d.discard(info[key])
	}
}

func (d *pdf) isAnnotation(dict types.Dict) bool {
	return dict["Rect"] != nil && dict["Subtype"] != nil && d.name(dict["Subtype"]) != "Widget"
}

// isRemoved reports on a comment, a signature or a remnant of a page, which go as a whole.
func (d *pdf) isRemoved(dict types.Dict) bool {
	const hiddenFlag = 2
	switch {
	case dict["ByteRange"] != nil:
		d.add(Author, "PDF signature", d.text(dict["Name"]))
		d.add(Author, "PDF", "a digital signature")
		d.add(Location, "PDF signature", d.text(dict["Location"]))
	case d.isOfCutPage(dict):
		d.add(Hidden, "PDF", "fields or descriptions of a page that was cut out")
	case d.isAnnotation(dict):
		flags, _ := d.resolve(dict["F"]).(types.Integer)
		kind := d.name(dict["Subtype"])
		d.add(Author, "PDF annotation", d.text(dict["T"]))
		if kind != "Text" && kind != "Popup" && flags&hiddenFlag == 0 {
			return false
		}
		d.add(Hidden, "PDF comment", d.text(dict["Contents"]))
		d.add(Hidden, "PDF", "comments")
	default:
		return false
	}
	for key, value := range dict {
		if key != "P" && key != "Parent" && key != "Reference" { // these lead back into the document
			d.discard(value)
		}
	}
	return true
}

func (d *pdf) dict(dict types.Dict, at pdfPlace) types.Dict {
	kept := types.Dict{}
	d.hiddenContent(dict, at)
	for _, key := range slices.Sorted(maps.Keys(dict)) {
		isTable := pdfTables[at.key] && dict["Type"] == nil && dict["BBox"] == nil
		if !isTable && d.isSideEntry(dict, key) || d.isUndrawn(dict[key], at) {
			d.discard(dict[key])
		} else if value := d.copy(dict[key], pdfPlace{key, at.key}); value != nil {
			kept[key] = value
		}
	}
	return kept
}

// isSideEntry reports on an entry that the copy does without.
func (d *pdf) isSideEntry(dict types.Dict, key string) bool {
	if side, is := pdfSideKeys[key]; is {
		d.add(side.Kind, "PDF", side.Value)
		return true
	}
	switch isComment := d.isAnnotation(dict); {
	case key == "Metadata":
		if packet, is := d.resolve(dict[key]).(types.StreamDict); is {
			d.in("PDF").xmp(d.decode(packet, len(packet.FilterPipeline)))
		}
	case key == "PTEX.InfoDict":
		if reference, is := dict[key].(types.IndirectRef); is {
			d.properties(reference)
		}
	case isComment && key == "T":
	case isComment && key == "M":
		d.add(Time, "PDF annotation", d.text(dict[key]))
	case isComment && (key == "Contents" || key == "RC") && !slices.Contains([]string{"FreeText", "Link"}, d.name(dict["Subtype"])):
		d.add(Hidden, "PDF comment", d.text(dict[key]))
	default:
		return false
	}
	return true
}

// hiddenContent reports what stays in the copy, because it is mixed in with what the pages draw.
func (d *pdf) hiddenContent(dict types.Dict, at pdfPlace) {
	if off, _ := d.resolve(dict["OFF"]).(types.Array); at.parent == "OCProperties" && (len(off) > 0 || d.name(dict["BaseState"]) == "OFF") {
		d.add(Hidden, "PDF", "a layer that is switched off")
	}
	if d.isAnnotation(dict) && d.name(dict["Subtype"]) == "Redact" {
		d.add(Hidden, "PDF", "a redaction that was marked but never applied")
	}
	if choices, _ := d.resolve(dict["Opt"]).(types.Array); len(choices) > 1 {
		d.add(Hidden, "PDF", "the choices of a drop-down, of which a page may show only one")
	}
	const hiddenOrNoView = 2 | 32
	if flags, _ := d.resolve(dict["F"]).(types.Integer); dict["Rect"] != nil && flags&hiddenOrNoView != 0 {
		d.add(Hidden, "PDF", "a field or a note that is not displayed")
	}
	if needed, _ := d.resolve(dict["NeedsRendering"]).(types.Boolean); needed {
		panic(unread("it is a form in XFA, which is not read"))
	}
}

// inlinePhoto matches a JPEG that stands among the commands that draw a page.
var inlinePhoto = lazyre.New(`/DCT(Decode)?[\s\]/]`)

// pictureOrText matches the commands that draw one.
var pictureOrText = lazyre.New(`\b(Do|BI|BT)\b`)

func (d *pdf) stream(s types.StreamDict, at pdfPlace) types.Object {
	s.Dict = maps.Clone(s.Dict)
	d.discard(s.Dict["Length"])
	delete(s.Dict, "Length")
	filters := len(s.FilterPipeline)
	switch subtype := d.name(s.Dict["Subtype"]); {
	case filters > 0 && (s.FilterPipeline[filters-1].Name == filter.DCT || s.FilterPipeline[filters-1].Name == filter.JPX):
		last := s.FilterPipeline[filters-1]
		replaceStream(&s, d.in("a photograph in the PDF").read(d.decode(s, filters-1)), last)
	case at.parent == "EF":
		d.add(Hidden, "", attachedFile)
		replaceStream(&s, deflate(d.in("a file attached to the PDF").read(d.decode(s, filters))), types.PDFFilter{Name: filter.Flate})
		if parameters, is := d.resolve(s.Dict["Params"]).(types.Dict); is {
			d.dict(parameters, pdfPlace{key: "Params"})
			delete(s.Dict, "Params")
		}
	case at.key == "ICCBased", at.key == "DestOutputProfile":
		replaceStream(&s, deflate(d.in("PDF").profile(d.decode(s, filters))), types.PDFFilter{Name: filter.Flate})
	case at.key == "Contents", at.parent == "CharProcs", s.Dict["BBox"] != nil:
		commands := d.decode(s, filters)
		d.sideTextAmong(commands)
		d.hasRichFill = d.hasRichFill || s.Dict["PatternType"] != nil && pictureOrText.Match(commands)
		if bytes.Contains(commands, []byte("/DCT")) && inlinePhoto.Match(commands) {
			d.add(Unchecked, "PDF", "photographs that stand among a page's commands are not read")
		}
	case at.key == "RC", at.key == "V":
		d.sideText(at, d.text(types.NewHexLiteral(d.decode(s, filters))))
	case subtype == "Image", pdfDrawingStreams[at.key], slices.ContainsFunc(pdfDrawingTypes, func(key string) bool { return s.Dict[key] != nil }):
	case subtype == "XML":
		d.in("PDF").xmp(d.decode(s, filters))
		return nil
	default:
		d.unknown("PDF stream "+at.key, s.Raw)
		d.discard(s.Dict)
		return nil
	}
	s.Dict = d.dict(s.Dict, pdfPlace{parent: at.key})
	return s
}

// decode undoes the first n of a stream's filters.
func (d *pdf) decode(s types.StreamDict, n int) []byte {
	if n == 0 || len(s.Raw) == 0 {
		return s.Raw
	}
	s.FilterPipeline, s.Content = s.FilterPipeline[:n], nil
	if err := s.DecodeWithLimit(max(1, d.room)); err != nil {
		panic(err)
	}
	d.room -= int64(len(s.Content))
	return s.Content
}

func replaceStream(s *types.StreamDict, data []byte, encoding types.PDFFilter) {
	s.Raw, s.Dict["Filter"] = data, types.Name(encoding.Name)
	delete(s.Dict, "DL")
	if delete(s.Dict, "DecodeParms"); encoding.DecodeParms != nil {
		s.Dict["DecodeParms"] = encoding.DecodeParms
	}
}
