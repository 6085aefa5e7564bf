package metadata

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"

	"harborline/internal/base/lazyre"
	"harborline/internal/base/sandbox"
	drawn "harborline/internal/content/pdf"
)

var unseenJob sandbox.Job

func init() {
	unseenJob = sandbox.NewJob("unseen", sandbox.Limits{Time: maxLookTime, Memory: maxMemory, Output: maxReport}, func(file []byte, w io.Writer) error {
		return json.NewEncoder(w).Encode(unseenIn(file))
	})
}

// UnseenInPDF draws a PDF's pages, and returns what the file holds and they do not show. That takes seconds. It fails only if ctx ends.
func UnseenInPDF(ctx context.Context, file io.Reader) (found []Finding, _ error) {
	if out, err := unseenJob.Run(ctx, file); err != nil || json.Unmarshal(out, &found) != nil {
		found = []Finding{{Unchecked, "the file", string(unsearchedFrom(1))}}
	}
	return found, ctx.Err()
}

func unsearchedFrom(page int) unread {
	return unread(fmt.Sprintf("from page %d on, it was not searched for words that do not show", page))
}

func unseenIn(file []byte) []Finding {
	x := &examination{found: map[Kind][]Finding{}, room: maxUnpacked}
	part{examination: x}.readAs(func(p part, file []byte) ([]byte, error) { return nil, p.lookAtPDF(file) }, file)
	return append(x.found[Hidden], x.found[Unchecked]...)
}

func (p part) lookAtPDF(file []byte) error {
	text, err := p.lookAtPages(file)
	if err != nil {
		return err
	}
	shown := vocabulary{}
	shown.learn(text)
	shown.learn(brokenWord.ReplaceAllString(text, ""))
	letters := strings.Join(wordsOf(text), "")
	// What else this walk finds is for [Inspect] to report.
	d, err := openPDF(part{examination: &examination{found: map[Kind][]Finding{}, room: maxUnpacked}}, file)
	if err != nil {
		return err
	}
	d.onSideText = func(place, text string) {
		// One character is a tick or a bullet. A ligature is spelt out for screen readers, and is only a piece of a word.
		piece := strings.Join(wordsOf(text), "")
		isSign := utf8.RuneCountInString(piece) == 1 || place == readAloud && ligature.MatchString(text) && strings.Contains(letters, piece)
		if !isSign && shown.lacks(numberedTitle.ReplaceAllString(text, "")) {
			p.add(Hidden, "words that no page shows, in "+place, text)
		}
	}
	if d.write(); d.hasRichFill {
		p.add(Unchecked, "PDF", "a shape is filled with a picture or text, of which it may show only a part")
	}
	return nil
}

// lookAtPages reports what each page hides, and returns the words that they show.
func (p part) lookAtPages(file []byte) (string, error) {
	pages, err := drawn.Open(file)
	if err != nil {
		return "", unsearchedFrom(1)
	}
	defer pages.Close()
	ctx, cancel := context.WithTimeout(context.Background(), lookTime)
	defer cancel()
	var shown strings.Builder
	for i := range pages.Pages {
		sight, err := pages.Look(ctx, i)
		if err != nil || ctx.Err() != nil {
			return "", unsearchedFrom(i + 1)
		}
		shown.WriteString(sight.Shown + " ")
		p.add(Hidden, fmt.Sprintf("words that page %d does not show", i+1), sight.Hidden)
		if sight.HidesPicture {
			p.add(Hidden, "PDF", fmt.Sprintf("a picture on page %d is covered or cropped, and all of it is in the file", i+1))
		}
		if sight.HidesDrawing {
			p.add(Hidden, "PDF", fmt.Sprintf("a drawing that page %d does not show, which may be letters or a signature", i+1))
		}
		if sight.Undrawn {
			p.add(Unchecked, "PDF", fmt.Sprintf("a mark-up on page %d could not be drawn, and may cover something", i+1))
		}
	}
	return shown.String(), nil
}

const readAloud = "the text for screen readers"

var (
	ligature = lazyre.New(`^(f[fijlt]{1,2}|t[tif]{1,2}|[sc]t|Th|[\p{Lo}\pM]{1,6})$`)
	// numberedTitle matches how a program begins the title of a part that has none.
	numberedTitle = lazyre.New(`(?i)^(slide|page|sheet|layer|folie|seite|tabelle|diapositiv[ae]|diapo|feuille|hoja|p[aá]gina) ?\d{1,4}\b|^(\d{1,4}|[ivx]{1,5})$`)
	// markedText matches the key of such wording among a page's commands, up to the start of its string.
	markedText = lazyre.New(`/(ActualText|Alt|E)\s*(\(|<[^<])`)
	richTag    = lazyre.New(`<[^<>]*>`)
)

func (d *pdf) sideText(at pdfPlace, text string) {
	// Outside the tree for screen readers, T is the name by which scripts know a field.
	isFieldName := at.key == "T" && setOf("Fields Kids Annots Parent Obj")[at.parent]
	if d.onSideText == nil || pdfWording[at.key] == "" || isFieldName {
		return
	}
	if at.key == "RC" {
		text = html.UnescapeString(richTag.ReplaceAllString(text, " "))
	}
	d.onSideText(pdfWording[at.key], text)
}

// sideTextAmong finds the wording among commands. It stays there when the letters that it stood for are taken off the page.
func (d *pdf) sideTextAmong(commands []byte) {
	if d.onSideText == nil {
		return
	}
	all := string(commands)
	for _, match := range markedText.FindAllStringSubmatchIndex(all, -1) {
		rest := all[match[4]:]
		value, err := model.ParseObject(context.Background(), &rest, 0)
		if err != nil {
			panic(err)
		}
		d.sideText(pdfPlace{key: all[match[2]:match[3]]}, d.text(value))
	}
}
