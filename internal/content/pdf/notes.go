package pdf

import (
	"iter"
	"strings"

	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// Notes returns the words of a page's form fields and comments, less the lines that text, the page's own, has.
// It makes them part of the page, so it is the last thing to ask of one.
func (f *File) Notes(index int, text string) (string, error) {
	var all, notes strings.Builder
	hasAny := false
	for note, err := range f.annotations(index) {
		if hasAny = true; err != nil {
			return "", err
		}
		for _, key := range []string{"V", "Contents"} {
			if value, err := f.engine.FPDFAnnot_GetStringValue(&requests.FPDFAnnot_GetStringValue{Annotation: note, Key: key}); err == nil {
				all.WriteString(value.Value + "\n")
			}
		}
	}
	if !hasAny {
		return "", nil
	}
	drawn, err := f.flattenedText(index)
	known := map[string]bool{"": true}
	for line := range strings.Lines(text) {
		known[strings.TrimSpace(line)] = true
	}
	for line := range strings.Lines(all.String() + drawn) {
		if line = strings.TrimSpace(line); !known[line] {
			known[line] = true
			notes.WriteString(line + "\n\n")
		}
	}
	return notes.String(), err
}

// annotations yields a page's. Each is open until the next.
func (f *File) annotations(index int) iter.Seq2[references.FPDF_ANNOTATION, error] {
	return func(yield func(references.FPDF_ANNOTATION, error) bool) {
		count, err := f.engine.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: f.page(index)})
		if err != nil {
			yield("", ErrDamaged)
			return
		}
		for i, goOn := 0, true; i < count.Count && goOn; i++ {
			if note, err := f.engine.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: f.page(index), Index: i}); err == nil { // The list may have holes.
				goOn = yield(note.Annotation, nil)
				_, _ = f.engine.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: note.Annotation}) // It goes with the instance.
			}
		}
	}
}

// flattenedText returns a page's words with those that its annotations draw. PDFium sees these only when it loads the page again.
func (f *File) flattenedText(index int) (string, error) {
	_, err := f.engine.FPDFPage_Flatten(&requests.FPDFPage_Flatten{Page: f.page(index)})
	if err != nil {
		return "", ErrDamaged
	}
	page, err := f.engine.FPDF_LoadPage(&requests.FPDF_LoadPage{Document: f.document, Index: index})
	if err == nil {
		_, err = f.engine.FPDF_ClosePage(&requests.FPDF_ClosePage{Page: page.Page})
	}
	if err != nil {
		return "", ErrDamaged
	}
	return f.Text(index)
}

// Attachment is a file inside a PDF.
type Attachment struct {
	Name    string
	Content []byte
}

// Attachments reads them one at a time.
func (f *File) Attachments() iter.Seq2[Attachment, error] {
	return func(yield func(Attachment, error) bool) {
		count, err := f.engine.FPDFDoc_GetAttachmentCount(&requests.FPDFDoc_GetAttachmentCount{Document: f.document})
		if err != nil {
			yield(Attachment{}, ErrDamaged)
			return
		}
		for i := range count.AttachmentCount {
			if !yield(f.attachment(i)) {
				return
			}
		}
	}
}

func (f *File) attachment(index int) (Attachment, error) {
	found, err := f.engine.FPDFDoc_GetAttachment(&requests.FPDFDoc_GetAttachment{Document: f.document, Index: index})
	if err != nil {
		return Attachment{}, ErrDamaged
	}
	return f.unpack(found.Attachment)
}

func (f *File) unpack(attachment references.FPDF_ATTACHMENT) (Attachment, error) {
	name, err := f.engine.FPDFAttachment_GetName(&requests.FPDFAttachment_GetName{Attachment: attachment})
	if err != nil {
		return Attachment{}, ErrDamaged
	}
	file, err := f.engine.FPDFAttachment_GetFile(&requests.FPDFAttachment_GetFile{Attachment: attachment})
	if err != nil {
		return Attachment{Name: name.Name}, ErrDamaged
	}
	return Attachment{name.Name, file.Contents}, nil
}
