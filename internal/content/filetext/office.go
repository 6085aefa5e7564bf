package filetext

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"

	"github.com/xuri/excelize/v2"
)

// wordyParts matches the parts of office files that hold what a reader sees, but for cells: the body, and then the rest.
var wordyParts = []*lazyre.Regexp{
	lazyre.New(`^(word/document|ppt/slides/slide\d+|content)\.xml$`),
	lazyre.New(`^(word/(footnotes|endnotes|comments|header\d*|footer\d*)|ppt/(notesSlides|comments)/[^/]+|(word|ppt|xl)/(diagrams/data|charts/chart|drawings/drawing)\d+|styles|[^/]+/content)\.xml$`),
}

// wordyRoles are the same parts by their roles, whatever their names.
var wordyRoles = [][]string{{"officeDocument", "slide"}, strings.Fields("footnotes endnotes comments threadedComment header footer notesSlide diagramData chart drawing glossaryDocument")}

var (
	// embeddedPart matches the whole files that an office file may hold.
	embeddedPart = lazyre.New(`(?i)^((word|ppt|xl)/embeddings/.|word/afchunk|Object \d+$)`)
	sheetPart    = lazyre.New(`^xl/worksheets/[^/]+\.xml$`)
	// backdropPart matches the masters and layouts that slides are drawn on.
	backdropPart = lazyre.New(`^ppt/slide(Master|Layout)s/[^/]+\.xml$`)
	// marginCode matches what sets the place, font or colour in a sheet's header, or stands for a field.
	marginCode = lazyre.New(`&("[^"]*"|K[[:xdigit:]]{6}|\d+|[A-Z])`)
	// groupedNumber matches a cell that is shown with its thousands set apart.
	groupedNumber = lazyre.New(`\d{1,3}(,\d{3})+`)
)

func (e *extraction) readOffice(archive *zip.Reader, roles map[string]string) error {
	parts := slices.SortedFunc(slices.Values(archive.File), func(a, b *zip.File) int { // slide9 before slide10
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	if slices.ContainsFunc(parts, e.listsEncryption) {
		return gapError(Password)
	}
	role := func(part *zip.File) string { return roles[strings.ToLower(part.Name)] }
	paragraphs, taken := (*extraction).readWordyPart, map[*zip.File]bool{}
	if e.toShow {
		paragraphs = func(e *extraction, part []byte) error { return cmp.Or(e.readStyles(part), e.showProse(part)) }
		for _, part := range parts {
			if part.Name == "styles.xml" || part.Name == "word/styles.xml" || role(part) == "styles" {
				e.zipped("", part, asXML((*extraction).readStyles))
			}
		}
	}
	for i, wanted := range wordyParts {
		for _, part := range parts {
			if wanted.MatchString(part.Name) || slices.Contains(wordyRoles[i], role(part)) && !strings.HasPrefix(part.Name, "xl/comments") { // Those come with their sheets.
				taken[part] = true
				e.zipped("", part, asXML(paragraphs))
			}
		}
	}
	if e.toShow {
		e.note("", e.write("\n\n"))
	}
	for _, part := range parts {
		switch {
		case embeddedPart.MatchString(part.Name), role(part) == "aFChunk", role(part) == "package", role(part) == "oleObject":
			e.zipped(path.Base(part.Name), part, (*extraction).read)
		case sheetPart.MatchString(part.Name), role(part) == "worksheet":
			e.zipped("", part, asXML((*extraction).readMargins))
		case backdropPart.MatchString(part.Name), role(part) == "slideMaster", role(part) == "slideLayout":
			e.zipped("", part, asXML((*extraction).readBackdrop))
		case e.toSearch && !taken[part]:
			e.searchOtherPart(part, role(part))
		}
	}
	return nil
}

// readBackdrop reads the shapes of a master or a layout, but for its placeholders, whose prompts no slide shows.
func (e *extraction) readBackdrop(part []byte) error {
	decoder := newDecoder(part)
	for {
		from := decoder.InputOffset()
		token, err := decoder.Token()
		if start, ok := token.(xml.StartElement); ok && (start.Name.Local == "sp" || start.Name.Local == "tbl") {
			var shape struct {
				Placeholder *struct{} `xml:"nvSpPr>nvPr>ph"`
			}
			if err = decoder.DecodeElement(&shape, &start); err == nil && shape.Placeholder == nil {
				err = e.readParagraphs(part[from:decoder.InputOffset()])
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readMargins reads a sheet's headers and footers, which come after its cells.
func (e *extraction) readMargins(sheet []byte) error {
	at := bytes.LastIndex(sheet, []byte("<headerFooter"))
	if at < 0 {
		return nil
	}
	var margins struct {
		Each []string `xml:",any"`
	}
	err := xml.NewDecoder(bytes.NewReader(sheet[at:])).Decode(&margins)
	return cmp.Or(err, e.write(marginCode.ReplaceAllString(strings.Join(margins.Each, "\n"), " ")+"\n"))
}

// listsEncryption reports whether a part is the manifest of an OpenDocument file that has a password.
func (e *extraction) listsEncryption(part *zip.File) (lists bool) {
	if part.Name == "META-INF/manifest.xml" {
		e.zipped("", part, func(_ *extraction, manifest []byte) error {
			lists = bytes.Contains(manifest, []byte(":encryption-data"))
			return nil
		})
	}
	return lists
}

// struckOut comes before the words that tracked changes took out.
const struckOut = "Struck out: "

// readParagraphs reads one XML part. The formats use the same names for little, but none of them for different things.
func (e *extraction) readParagraphs(part []byte) error {
	decoder := newDecoder(part)
	// Words that a tracked change took out come last, so that they break none that stayed.
	var struck strings.Builder
	for depth, striking := 0, false; ; {
		token, err := decoder.Token()
		switch t := token.(type) {
		case xml.StartElement:
			switch t.Name.Local {
			case "p", "h", "text", "v": // The last two are a comment on a slide and a label of a chart.
				depth++
			case "delText", "tracked-changes":
				striking = true
			case "noBreakHyphen":
				err = e.write("-")
			case "s", "tab", "ptab", "br", "cr", "sym", "line-break", "note", "annotation", "txbxContent":
				err = e.write(" ")
			case "date": // A comment's is no part of its first word.
				if strings.Contains(t.Name.Space, "dc") {
					err = decoder.Skip()
				}
			// Field codes, layout, second copies, and what OpenDocument puts before a note's words.
			case "instrText", "moveFrom", "change-info", "pPr", "positionH", "positionV", "Fallback", "note-citation", "creator", "creator-initials", "sender-initials", "date-string", "binary-data":
				err = decoder.Skip()
			}
		case xml.EndElement:
			if name := t.Name.Local; name == "delText" || name == "tracked-changes" {
				striking = false
			} else if name == "del" || striking && name == "p" {
				struck.WriteByte(' ')
			} else if name == "p" || name == "h" || name == "text" || name == "v" {
				if depth--; !strings.HasSuffix(e.words.String(), "\n\n") {
					err = e.write("\n\n")
				}
			}
		case xml.CharData:
			if striking {
				struck.Write(t)
			} else if depth > 0 {
				err = e.write(string(t))
			}
		}
		switch ended := errors.Is(err, io.EOF); {
		case ended && strings.TrimSpace(struck.String()) != "":
			return e.write(struckOut + struck.String() + "\n\n")
		case ended:
			return nil
		case err != nil:
			return err
		}
	}
}

func (e *extraction) openWorkbook(file []byte) (*excelize.File, error) {
	room := maxUnpacked - e.unpacked
	if room <= 0 {
		return nil, gapError(TooLarge)
	}
	// With the two limits equal, nothing goes to a temporary file.
	book, err := excelize.OpenReader(bytes.NewReader(file), excelize.Options{UnzipSizeLimit: room, UnzipXMLSizeLimit: room})
	if err == nil {
		e.note("", spellOutYears(book))
	}
	return book, err
}

// readWorkbook reads every sheet's cells as they are shown, and its comments.
func (e *extraction) readWorkbook(file []byte) error {
	book, err := e.openWorkbook(file)
	if err != nil {
		return err
	}
	defer book.Close()
	for _, sheet := range book.GetSheetList() {
		e.note(sheet, e.readSheet(book, sheet))
	}
	return nil
}

func (e *extraction) readSheet(book *excelize.File, sheet string) error {
	err := cmp.Or(e.write(sheet+"\n\n"), eachRow(book, sheet, func(cells, values []string) error {
		if len(cells)+len(values) == 0 {
			return nil
		}
		e.aside(strings.Join(values, "\t"))
		for _, cell := range cells { // Another program may write it without the commas.
			if number := groupedNumber.FindString(cell); number != "" {
				cells = append(cells, strings.ReplaceAll(number, ",", ""))
			}
		}
		return e.write(strings.Join(cells, "\t") + "\n")
	}))
	comments, failure := book.GetComments(sheet)
	for _, comment := range comments {
		for _, run := range comment.Paragraph {
			comment.Text += run.Text
		}
		err = cmp.Or(err, e.write("\n"+comment.Text+"\n"))
	}
	return cmp.Or(err, failure, e.write("\n"))
}

// readCompound tells a newer office file with a password from the older formats, which share its container.
func (e *extraction) readCompound(file []byte) error {
	if bytes.Contains(file, []byte("E\x00n\x00c\x00r\x00y\x00p\x00t\x00e\x00d\x00P\x00a\x00c\x00k")) {
		return gapError(Password)
	}
	return gapError(UnknownType)
}
