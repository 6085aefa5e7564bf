package metadata

import (
	"bytes"
	"maps"
	"slices"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// pdf reads a file as it is, and as it was before each update. An update is
// appended, so a name that a tool has removed is often still there.
func (x *examination) pdf(file []byte) error {
	if err := x.pdfRevision(file); err != nil {
		return err
	}
	const end = "%%EOF"
	current := len(x.findings)
	for earlier := 0; ; earlier++ {
		at := bytes.LastIndex(file[:max(0, bytes.LastIndex(file, []byte(end)))], []byte(end))
		if at < 0 {
			return x.ctx.Err()
		} else if earlier == maxRevisions {
			return unread("it has more earlier revisions than are read")
		}
		file = file[:at+len(end)]
		_ = survive(func() error { return x.pdfRevision(file) }) // not every such mark ends a whole revision
		for ; current < len(x.findings); current++ {
			x.findings[current].Field += ", in an earlier revision"
		}
	}
}

// pdfRevision reads every object: the document's properties, XMP, annotations, signatures and photographs.
func (x *examination) pdfRevision(file []byte) error {
	config := model.NewStatelessConfiguration()
	config.Limits.MaxDecodeBytes, config.Limits.MaxObjectCount, config.Limits.MaxXRefEntries = maxUnpacked, maxObjects, maxObjects
	doc, err := pdfcpu.Read(x.ctx, bytes.NewReader(file), config)
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(doc.Table)) {
		if err := x.ctx.Err(); err != nil {
			return err
		}
		object, err := doc.Dereference(*types.NewIndirectRef(number, 0))
		if err != nil {
			return err
		}
		switch object := object.(type) {
		case types.Dict:
			x.pdfDict(doc, object)
		case types.StreamDict:
			x.attempt("a part of the PDF", func() error { return x.pdfStream(object) })
		}
	}
	return nil
}

func (x *examination) pdfDict(doc *model.Context, dict types.Dict) {
	field := func(kind Kind, key, name string) {
		if value, ok := dict.Find(key); ok {
			if text, err := doc.DereferenceText(value); err == nil {
				x.add(kind, name, text)
			}
		}
	}
	has := func(key string) bool { return dict[key] != nil }
	field(Author, "Author", "PDF Author")
	field(Author, "Company", "PDF Company")
	if subtype := dict.Subtype(); has("Rect") && subtype != nil && *subtype != "Widget" {
		field(Author, "T", "PDF annotation")
	}
	if has("ByteRange") {
		field(Author, "Name", "PDF signature")
		field(Location, "Location", "PDF signature")
	}
}

func (x *examination) pdfStream(stream types.StreamDict) error {
	switch kind := stream.Type(); {
	case kind != nil && *kind == "Metadata":
		if err := stream.DecodeWithLimit(max(1, x.room)); err != nil {
			return err
		}
		x.room -= int64(len(stream.Content))
		return x.xml("PDF XMP", bytes.NewReader(stream.Content))
	case kind != nil && *kind == "EmbeddedFile":
		x.add(Unchecked, "PDF attachment", "the files attached to a PDF are not read")
	case stream.HasSoleFilterNamed("DCTDecode"):
		return x.image("PDF photograph: ", stream.Raw)
	}
	return nil
}
