package pdf

import (
	"context"
	"encoding/json"
	"io"
	"strings"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"

	"harborline/internal/base/sandbox"
)

// Hidden is the words of a PDF that cannot be seen when its pages are drawn.
type Hidden struct {
	// Pages has those of each page that was looked at, of Total.
	Pages []string
	Total int
}

var unseenJob sandbox.Job

func init() {
	unseenJob = sandbox.NewJob("unseen", sandbox.Limits{Time: maxTime + searchTime, Memory: maxMemory, Output: maxDrawn}, findUnseen)
}

// Unseen draws pages in a [sandbox.Job] for a limited time, and finds the words that are covered, off the page, too small or in the colour of their ground.
func Unseen(ctx context.Context, content io.Reader) (hidden Hidden, _ error) {
	out, err := unseenJob.Run(ctx, content)
	if err == nil {
		err = json.Unmarshal(out, &hidden)
	}
	return hidden, err
}

func findUnseen(input []byte, out io.Writer) error {
	file, err := Open(input)
	if err != nil {
		return err
	}
	hidden := Hidden{Total: file.Pages}
	ctx, cancel := context.WithTimeout(context.Background(), searchTime)
	defer cancel()
	for i := 0; i < file.Pages && ctx.Err() == nil; i++ {
		words, err := file.unseen(ctx, i)
		if err != nil {
			break
		}
		hidden.Pages = append(hidden.Pages, words)
	}
	return json.NewEncoder(out).Encode(hidden)
}

// unseen returns the words of a page that have a letter or a digit that does not show.
func (f *File) unseen(ctx context.Context, index int) (string, error) {
	letters, err := f.judgeLetters(ctx, index)
	var hidden []string
	var word strings.Builder
	whole := true
	for _, l := range append(letters, letter{}) {
		if strings.TrimSpace(l.text) != "" {
			word.WriteString(l.text)
			whole = whole && l.shows
			continue
		}
		if !whole {
			hidden = append(hidden, word.String())
		}
		word.Reset()
		whole = true
	}
	return strings.Join(hidden, " "), err
}

// IsMostlyPicture reports whether pictures take up half of a page, as in a scan.
func (f *File) IsMostlyPicture(index int) bool {
	objects, errObjects := f.engine.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: f.page(index)})
	size, errSize := f.engine.GetPageSize(&requests.GetPageSize{Page: f.page(index)})
	if errObjects != nil || errSize != nil {
		return true
	}
	area := 0.0
	for i := range objects.Count {
		object, err := f.engine.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: f.page(index), Index: i})
		if err != nil {
			return true
		}
		// A program that stamps a page often wraps what was there in a form.
		if kind, err := f.engine.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object.PageObject}); err == nil &&
			kind.Type != enums.FPDF_PAGEOBJ_IMAGE && kind.Type != enums.FPDF_PAGEOBJ_FORM {
			continue
		}
		box, err := f.engine.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: object.PageObject})
		if err != nil {
			return true
		}
		area += float64((box.Right - box.Left) * (box.Top - box.Bottom))
	}
	return 2*area >= size.Width*size.Height
}
