package pdf

import (
	"image"
	"iter"
	"strings"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
)

// Clipped reads the files that are clipped to a page.
func (f *File) Clipped(index int) iter.Seq2[Attachment, error] {
	return func(yield func(Attachment, error) bool) {
		for note, err := range f.annotations(index) {
			if err != nil {
				yield(Attachment{}, err)
				return
			}
			if kind, err := f.engine.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note}); err == nil && kind.Subtype != enums.FPDF_ANNOT_SUBTYPE_FILEATTACHMENT {
				continue
			}
			clipped, failure := Attachment{}, ErrDamaged
			if found, err := f.engine.FPDFAnnot_GetFileAttachment(&requests.FPDFAnnot_GetFileAttachment{Document: f.document, Annotation: note}); err == nil {
				clipped, failure = f.unpack(found.Attachment)
			}
			if !yield(clipped, failure) {
				return
			}
		}
	}
}

// Links returns the addresses and files that a page's links lead to.
func (f *File) Links(index int) (addresses []string, _ error) {
	for note, err := range f.annotations(index) {
		if err != nil {
			return nil, err
		}
		link, err := f.engine.FPDFAnnot_GetLink(&requests.FPDFAnnot_GetLink{Annotation: note})
		if err != nil {
			continue // It is no link.
		}
		action, err := f.engine.FPDFLink_GetAction(&requests.FPDFLink_GetAction{Link: link.Link})
		if err != nil || action.Action == nil {
			continue // It leads to another page.
		}
		if to, err := f.engine.FPDFAction_GetURIPath(&requests.FPDFAction_GetURIPath{Document: f.document, Action: *action.Action}); err == nil && to.URIPath != nil {
			addresses = append(addresses, *to.URIPath)
		} else if to, err := f.engine.FPDFAction_GetFilePath(&requests.FPDFAction_GetFilePath{Action: *action.Action}); err == nil && to.FilePath != nil {
			addresses = append(addresses, *to.FilePath)
		}
	}
	return addresses, nil
}

// Titles returns the file's own title, author, subject and keywords, and its bookmarks.
func (f *File) Titles() (string, error) {
	var titles []string
	for _, tag := range []string{"Title", "Author", "Subject", "Keywords"} {
		if text, err := f.engine.FPDF_GetMetaText(&requests.FPDF_GetMetaText{Document: f.document, Tag: tag}); err == nil { // It may have none.
			titles = append(titles, text.Value)
		}
	}
	outline, err := f.engine.GetBookmarks(&requests.GetBookmarks{Document: f.document})
	if err != nil {
		return strings.Join(titles, "\n"), ErrDamaged
	}
	for left := outline.Bookmarks; len(left) > 0; left = append(left[1:], left[0].Children...) {
		titles = append(titles, left[0].Title)
	}
	return strings.Join(titles, "\n"), nil
}

// HasOwnForms reports whether the file may have a form in Adobe's XFA, which is not read.
func (f *File) HasOwnForms() bool {
	form, err := f.engine.FPDF_GetFormType(&requests.FPDF_GetFormType{Document: f.document})
	return err != nil || form.FormType == enums.FPDF_FORMTYPE_XFA_FULL || form.FormType == enums.FPDF_FORMTYPE_XFA_FOREGROUND
}

// PictureShare returns how much of a page its pictures cover. What they overlap counts twice.
func (f *File) PictureShare(index int) (share float64, _ error) {
	place, err := f.placementOf(index, image.Pt(pageWidth, pageWidth))
	if err != nil {
		return 0, err
	}
	objects, err := f.objectsOf(index, place)
	for _, o := range objects {
		if o.kind != enums.FPDF_PAGEOBJ_IMAGE {
			continue
		}
		inside, err := f.inside(o)
		if err != nil {
			return share, err
		}
		size := inside.box(0, 0, 1, 1).Size()
		share += float64(size.X) * float64(size.Y) / (pageWidth * pageWidth)
	}
	return share, err
}
