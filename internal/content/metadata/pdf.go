package metadata

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"harborline/internal/base/lazyre"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const pdfEnd = "%%EOF"

// pdf copies the objects that a PDF's catalog leads to, and numbers them afresh.
// So the copy has no earlier revisions, and nothing that was only unlinked.
type pdf struct {
	part
	doc *model.Context
	// numbers maps the file's objects to the copy's, and queue has those in the copy's order.
	numbers map[int]int
	queue   []pdfReference
	// seen is the objects that something refers to, whether or not they are kept.
	seen map[int]bool
	// pages is the objects in the tree of pages.
	pages map[int]bool
	// annotations is those that the pages list, as they are written.
	annotations map[string]bool
	// drawn is the pictures and patterns that some commands name.
	drawn map[int]bool
	// hasRichFill is set if some pattern draws a picture or text, which PDFium does not list among a page's objects.
	hasRichFill bool
	// onSideText, if set, is given the wording that the copy keeps and no command draws.
	onSideText func(place, text string)
}

// pdfReference is an object, and the place where it was first referred to.
type pdfReference struct {
	to types.IndirectRef
	at pdfPlace
}

func openPDF(p part, file []byte) (*pdf, error) {
	config := model.NewStatelessConfiguration()
	config.Limits.MaxDecodeBytes, config.Limits.MaxObjectCount, config.Limits.MaxXRefEntries = maxUnpacked, maxObjects, maxObjects
	doc, err := pdfcpu.Read(context.Background(), bytes.NewReader(file), config) // the sandbox keeps the time
	if err != nil {
		return nil, err
	}
	return &pdf{part: p, doc: doc, numbers: map[int]int{}, seen: map[int]bool{}, pages: map[int]bool{},
		annotations: map[string]bool{}, drawn: map[int]bool{}}, nil
}

func readPDF(p part, file []byte) ([]byte, error) {
	d, err := openPDF(p, file)
	if err != nil {
		return nil, err
	}
	cleaned := d.write()
	if d.hasEarlierRevisions(file) {
		describeRevisions(p.in("an earlier revision"), file)
	}
	d.unlinkedObjects()
	return cleaned, nil
}

// write reports on the document, and returns its copy.
func (d *pdf) write() []byte {
	if d.doc.Info != nil {
		d.properties(*d.doc.Info)
	}
	out := fmt.Appendf(nil, "%%PDF-%s\n%%\xe2\xe3\xcf\xd3\n", d.doc.XRefTable.Version())
	table := []byte("0000000000 65535 f \n")
	d.findPages(d.resolve(*d.doc.Root).(types.Dict)["Pages"])
	d.findDrawn(*d.doc.Root, "Root", nil, map[int]bool{})
	d.copy(*d.doc.Root, pdfPlace{key: "Root"})
	for i := 0; i < len(d.queue); i++ {
		table = fmt.Appendf(table, "%010d 00000 n \n", len(out))
		out = fmt.Appendf(out, "%d 0 obj\n", i+1)
		switch object := d.copy(d.resolve(d.queue[i].to), d.queue[i].at).(type) {
		case nil:
			out = append(out, "null"...)
		case types.StreamDict:
			object.Dict["Length"] = types.Integer(len(object.Raw))
			out = fmt.Appendf(out, "%s\nstream\n%s\nendstream", object.PDFString(), object.Raw)
		default:
			out = append(out, object.PDFString()...)
		}
		out = append(out, "\nendobj\n"...)
	}
	return fmt.Appendf(out, "xref\n0 %d\n%strailer\n<</Size %[1]d/Root 1 0 R>>\nstartxref\n%[3]d\n%s\n", len(d.queue)+1, table, len(out), pdfEnd)
}

func (d *pdf) findPages(node types.Object) {
	if reference, is := node.(types.IndirectRef); is {
		if d.pages[int(reference.ObjectNumber)] {
			return
		}
		d.pages[int(reference.ObjectNumber)] = true
	}
	dict, _ := d.resolve(node).(types.Dict)
	annotations, _ := d.peek(dict["Annots"]).(types.Array)
	for _, annotation := range annotations {
		if listed, is := d.peek(annotation).(types.Dict); is {
			d.annotations[listed.PDFString()] = true
		}
	}
	kids, _ := d.resolve(dict["Kids"]).(types.Array)
	for _, kid := range kids {
		d.findPages(kid)
	}
}

// resolve follows a reference, and notes that something refers to its object.
func (d *pdf) resolve(object types.Object) types.Object {
	if reference, is := object.(types.IndirectRef); is {
		d.seen[int(reference.ObjectNumber)] = true
	}
	return d.peek(object)
}

// peek follows a reference. An object that the library could not parse makes the whole file unreadable.
func (d *pdf) peek(object types.Object) types.Object {
	object, err := d.doc.Dereference(object)
	if err != nil {
		panic(err)
	}
	return object
}

// discard marks all that an object leads to as accounted for.
func (d *pdf) discard(object types.Object) {
	if reference, is := object.(types.IndirectRef); is && d.seen[int(reference.ObjectNumber)] {
		return
	}
	switch object := d.resolve(object).(type) {
	case types.StreamDict:
		d.discard(object.Dict)
	case types.Dict:
		for _, value := range object {
			d.discard(value)
		}
	case types.Array:
		for _, value := range object {
			d.discard(value)
		}
	}
}

// unlinkedObjects reports what an editor took out of the document but left in the file.
func (d *pdf) unlinkedObjects() {
	if d.doc.Encrypt != nil {
		d.discard(*d.doc.Encrypt)
	}
	d.part = d.in("unlinked")
	for _, number := range slices.Sorted(maps.Keys(d.doc.Table)) {
		entry := d.doc.Table[number]
		if entry.Free || d.seen[number] {
			continue
		}
		object := d.resolve(*types.NewIndirectRef(number, 0))
		switch object := object.(type) {
		case nil, types.Integer, types.ObjectStreamDict, types.XRefStreamDict:
			continue
		case types.Array:
			if isID := len(object) == 2 && object.String() == d.doc.ID.String(); isID {
				continue
			}
		case types.Dict:
			if len(object) == 0 || object["Linearized"] != nil {
				continue
			}
		case types.StreamDict:
			if isHints := d.doc.Read.Linearized && object.Dict["S"] != nil && object.Dict["Type"] == nil; isHints {
				continue
			}
		}
		d.add(Hidden, "", "objects that are no longer part of the document")
		d.copy(object, pdfPlace{})
	}
}

// pdfSyntax is all that may stand between the objects of a PDF.
var pdfSyntax = lazyre.New(`%PDF-\d\.\d|%[^\x00-\x7f]{2,}|%%EOF|startxref|xref|trailer|<<|>>|[\s\x00\d\[\]]+|\b[fnR]\b|` +
	`/(Size|Root|Info|Prev|XRefStm|Encrypt|DocChecksum\s*/\w+)|/ID(\s*\[(\s*<[[:xdigit:]]*>|\s*\((\\[\s\S]|[^\\)])*\)){2})?`)

// hasEarlierRevisions reports on the bytes that are in none of the current objects.
func (d *pdf) hasEarlierRevisions(file []byte) (has bool) {
	var objects []span
	for _, entry := range d.doc.Table {
		if entry.Free || entry.Compressed || entry.ObjectStream != nil || entry.Offset == nil || *entry.Offset >= int64(len(file)) {
			continue
		}
		from := int(*entry.Offset)
		if entry.Object == nil && !nullObject.Match(file[from:]) {
			panic(errDamaged) // the library skips what it cannot parse
		}
		if stream, is := entry.Object.(types.StreamDict); is && stream.StreamLength != nil {
			from = int(min(stream.StreamOffset+*stream.StreamLength, int64(len(file))))
		}
		if n := bytes.Index(file[from:], []byte("endobj")); n >= 0 {
			objects = append(objects, span{int(*entry.Offset), from + n + len("endobj")})
		}
	}
	for _, gap := range gaps(len(file), objects) {
		if between := gap.of(file); bytes.Contains(between, []byte("endobj")) {
			has = true
			d.add(Hidden, "", "earlier revisions, with all that they said")
		} else if len(between) > 2 && len(bytes.Trim(pdfSyntax.ReplaceAll(between, nil), "%")) > 0 {
			d.add(Unchecked, "", "it has bytes that belong to none of its objects")
		}
	}
	return has
}

var nullObject = lazyre.New(`^\s*\d+\s+\d+\s+obj\s*(null\s*)?endobj`)

// describeRevisions reads a file as it was before each update. An update is
// appended, so a name that a tool has removed is often still there.
func describeRevisions(p part, file []byte) {
	for range maxRevisions {
		at := bytes.LastIndex(file[:max(0, bytes.LastIndex(file, []byte(pdfEnd)))], []byte(pdfEnd))
		if at < 0 {
			return
		}
		file = file[:at+len(pdfEnd)]
		p.readAs(func(p part, file []byte) ([]byte, error) {
			if d, err := openPDF(p, file); err == nil { // not every such mark ends a whole revision
				d.write()
			}
			return nil, nil
		}, file)
	}
}
