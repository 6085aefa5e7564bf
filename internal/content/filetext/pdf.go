package filetext

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"harborline/internal/content/pdf"
)

func (e *extraction) readPDF(content []byte) error {
	file, err := pdf.Open(content)
	if errors.Is(err, pdf.ErrPassword) {
		return gapError(Password)
	} else if err != nil {
		return err
	}
	defer file.Close()
	for i := range file.Pages {
		if err := e.readPDFPage(file, i); err != nil {
			return err
		}
	}
	for attached, err := range file.Attachments() {
		e.readAttached(attached, err)
	}
	if !e.toSearch {
		return nil
	}
	titles, err := file.Titles()
	if e.aside(titles); file.HasOwnForms() {
		e.note("its form", gapError(UnknownType))
	}
	return cmp.Or(err, e.searchUndrawn(content))
}

// readPDFPage fails only if there is no room for more words.
func (e *extraction) readPDFPage(file *pdf.File, page int) error {
	name := fmt.Sprint("page ", page+1)
	text, err := file.Text(page)
	if strings.TrimSpace(text) != "" {
		if err := e.write(text + "\n\n"); err != nil {
			return err
		}
		err = e.besideText(file, page, text)
	} else if err == nil && !file.IsBlank(page) {
		err = e.picture(func() []byte { return file.Scan(page) })
	}
	if e.note(name, err); e.toSearch {
		e.note(name, e.searchPage(file, page, text))
	}
	notes, err := file.Notes(page, text)
	e.note(name, cmp.Or(err, e.write(notes)))
	return nil
}

func (e *extraction) readAttached(attached pdf.Attachment, err error) {
	if e.note(attached.Name, err); err == nil {
		if e.attached == nil {
			e.attached = map[[sha256.Size]byte]bool{}
		}
		e.attached[sha256.Sum256(attached.Content)] = true
		e.readMember(member{name: attached.Name, open: opened(bytes.NewReader(attached.Content))})
	}
}

// besideText returns the gap of the pictures on a page that has text. They are its wording only if that text is a mere stamp.
func (e *extraction) besideText(file *pdf.File, page int, text string) error {
	isStamp := utf8.RuneCountInString(text) <= maxStamp
	if isStamp && file.IsMostlyPicture(page) {
		return e.picture(func() []byte { return file.Scan(page) })
	} else if !e.toSearch {
		return nil
	}
	share, err := file.PictureShare(page)
	if share >= minScanShare {
		return e.picture(func() []byte { return file.Scan(page) })
	} else if share > 0 {
		return gapError(NoText)
	}
	return err
}

// searchPage reads what a page has besides its text.
func (e *extraction) searchPage(file *pdf.File, page int, text string) error {
	for attached, err := range file.Clipped(page) {
		e.readAttached(attached, err)
	}
	addresses, err := file.Links(page)
	for _, address := range addresses {
		e.asideAddress(address)
	}
	joined, isSpacedOut := pdf.Rejoined(text)
	if e.aside(joined); pdf.MayBeMisspelt(text) {
		e.aside(pdf.Respelt(text))
		return gapError(Encoding)
	} else if isSpacedOut {
		return gapError(Encoding)
	}
	return err
}
