package filetext

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/sandbox"
	"harborline/internal/content/pdf"
	"harborline/internal/content/wordindex"
)

// Layout says how a file is shown.
type Layout string

// The layouts.
const (
	AsText    Layout = "text"
	AsMail    Layout = "mail"
	AsMailbox Layout = "mailbox"
	AsArchive Layout = "archive"
	AsTable   Layout = "table"
	// AsPages is for a PDF or TIFF file, which others draw.
	AsPages Layout = "pages"
)

// View is a file taken apart for reading. It holds text only, and no markup.
type View struct {
	Layout  Layout      `json:"layout"`
	Headers [][2]string `json:"headers"`
	Spans   []Span      `json:"spans"`
	Sheets  []Sheet     `json:"sheets"`
	Parts   []Part      `json:"parts"`
	// Page is the first with the words that were sought, counted from zero.
	Page int `json:"page"`
	// Gap is set if some or all of the file is not shown.
	Gap Gap `json:"gap"`
}

// Span is a stretch of text. If it is a tracked change, Kind is "ins" or "del", and By says whose. Text that is only struck through has no By.
type Span struct {
	Text string `json:"text"`
	Kind string `json:"kind,omitempty"`
	By   string `json:"by,omitempty"`
}

// Part is an attachment, a message of a mailbox or a member of an archive.
type Part struct {
	// Index is its step in a trail.
	Index int       `json:"index"`
	Name  string    `json:"name"`
	Size  int64     `json:"size"`
	Mail  *Envelope `json:"mail,omitempty"`
	// Match is set for the first with the words that were sought.
	Match bool `json:"match,omitempty"`
}

// Place names a file, or one inside it.
type Place struct {
	File []byte
	// Trail has the index of a part, of a part of that, and so on.
	Trail []int
	// Name is that of what the trail leads to. Only a name tells a table from other text.
	Name string
	// Seek are words to look for, if any.
	Seek string
}

// ErrNoPart means that a trail leads to nothing that can be unpacked.
var ErrNoPart = errors.New("that part is missing, damaged, too large or locked with a password")

var viewJob, unpackJob sandbox.Job

func init() {
	limits := sandbox.Limits{Time: maxFileTime, Memory: maxMemory, Output: maxUnpacked + headSize}
	viewJob = sandbox.NewJob("view", limits, atPlace(func(v *viewing, file []byte, err error) any {
		if err == nil {
			err = v.show(v.readable(v.taken, file))
		}
		v.note("", err)
		if v.passedOver {
			v.note("", gapError(PassedOver))
		}
		v.Spans, v.Gap = v.spans(), v.gap
		return v.View
	}))
	unpackJob = sandbox.NewJob("unpack", limits, atPlace(func(_ *viewing, file []byte, err error) any {
		if err != nil {
			return nil
		}
		return file
	}))
}

func atPlace(answer func(v *viewing, file []byte, err error) any) func([]byte, io.Writer) error {
	return func(input []byte, out io.Writer) error {
		var p Place
		err := cbor.Unmarshal(input, &p)
		v := &viewing{extraction: extraction{toShow: true}, View: View{Layout: AsText}, name: strings.ToLower(p.Name), sought: p.Seek}
		for ; err == nil && len(p.Trail) > 0; p.Trail = p.Trail[1:] {
			p.File, err = v.take(p.File, p.Trail[0])
		}
		return cbor.NewEncoder(out).Encode(answer(v, p.File, err))
	}
}

// Show takes a file apart in a [sandbox.Job].
func Show(ctx context.Context, p Place) (View, error) { return runAt[View](ctx, viewJob, p) }

// Unpack returns the bytes of a part, by a [sandbox.Job].
func Unpack(ctx context.Context, p Place) ([]byte, error) {
	file, err := runAt[[]byte](ctx, unpackJob, p)
	if file == nil {
		return nil, cmp.Or(err, ErrNoPart)
	}
	return file, err
}

// answers lets through the names and cells of a file that are not UTF-8.
var answers, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 2 * maxCells}.DecMode()

func runAt[Answer any](ctx context.Context, job sandbox.Job, p Place) (answer Answer, _ error) {
	input, err := cbor.Marshal(p)
	if err != nil {
		return answer, err
	}
	out, err := job.Run(ctx, bytes.NewReader(input))
	if err == nil {
		err = answers.Unmarshal(out, &answer)
	}
	return answer, err
}

// viewing gathers a view. The words of its extraction become the last span.
type viewing struct {
	extraction
	View
	name string
	// taken is the member that the trail led to.
	taken member
	// sought is empty once it has been found.
	sought string
	// cells and shown count the cells or parts so far, and their bytes.
	cells, shown int
}

func (v *viewing) finds(words string) bool {
	if v.sought == "" || !wordindex.HasPhrase(words, v.sought) {
		return false
	}
	v.sought = ""
	return true
}

// charge fails once a view would be too large.
func (v *viewing) charge(cells, size int) error {
	if v.cells, v.shown = v.cells+cells, v.shown+size; v.cells > maxCells || v.shown > maxText {
		return gapError(TooLarge)
	}
	return nil
}

func (v *viewing) show(file []byte) error {
	file, err := v.decompress(file)
	if err != nil {
		return err
	}
	switch kind, extension := kindOf(file), path.Ext(strings.TrimSuffix(v.name, ".gz")); {
	case kind == pdfFile, kind == stillPicture && slices.Contains([]string{"II", "MM"}, string(file[:2])):
		v.Layout, v.Page = AsPages, v.findPage(file)
		return nil
	case IsMailbox(bufio.NewReader(bytes.NewReader(file))):
		return v.list(AsMailbox, file)
	case kind == mailbox, extension == ".eml":
		return v.showMessage(file)
	case kind == tarFile:
		return v.list(AsArchive, file)
	case kind == zipFile:
		return v.showZIP(file)
	case kind != plainText && kind != wideText:
		return v.read(file)
	case extension == ".csv" || extension == ".tsv":
		return v.showSeparated(file, extension == ".tsv")
	}
	text, gap := decode(file)
	return cmp.Or(v.write(text), gap)
}

func (v *viewing) decompress(file []byte) ([]byte, error) {
	if kind := kindOf(file); kind == gzipFile || kind == bzip2File {
		return v.unpack(compressed(file))
	}
	return file, nil
}

func (v *viewing) findPage(file []byte) int {
	if v.sought == "" || kindOf(file) != pdfFile {
		return 0
	}
	pages, err := pdf.Open(file)
	if err != nil {
		return 0 // Drawing it will say why.
	}
	defer pages.Close()
	inAside := -1
	for i := range pages.Pages {
		page := extraction{toSearch: true}
		if _ = page.readPDFPage(pages, i); v.finds(page.words.String()) { // Drawing it will tell of any damage.
			return i
		} else if inAside < 0 && wordindex.HasPhrase(page.asides.String(), v.sought) {
			inAside = i
		}
	}
	return max(inAside, 0)
}

func (v *viewing) showZIP(file []byte) error {
	z, err := v.openZIP(file)
	if err != nil {
		return err
	}
	part := func(name string) []byte {
		content, _ := v.unpack(member{open: func() (io.Reader, error) { return z.Open(name) }}) // Without it, the words alone are shown.
		return content
	}
	switch {
	case !z.office:
		return v.list(AsArchive, file)
	case z.workbook:
		v.knowSheetParts(z.File)
		return v.showWorkbook(file)
	case bytes.HasSuffix(part("mimetype"), []byte(".spreadsheet")) && !slices.ContainsFunc(z.File, v.listsEncryption):
		v.note("", v.readStyles(part("styles.xml")))
		return v.showOpenSheets(part("content.xml"))
	}
	return v.readOffice(z.Reader, z.roles)
}

func (v *viewing) eachMember(file []byte, visit visitor) error {
	switch stream := bufio.NewReader(bytes.NewReader(file)); {
	case kindOf(file) == tarFile:
		return eachOfTar(file, visit)
	case kindOf(file) == zipFile:
		z, err := v.openZIP(file)
		if err == nil {
			z.eachMember(visit)
		}
		return err
	case IsMailbox(stream):
		for m, err := range Messages(stream) {
			if err != nil || !visit(member{name: unnamedMessage, size: m.Size, open: opened(bytes.NewReader(withoutSeparator(m.Content)))}) {
				return err
			}
		}
		return nil
	}
	letter, err := openMessage(file)
	if err != nil {
		return err
	}
	return v.eachOfMessage(letter, visit)
}

// take returns the bytes of a file's part.
func (v *viewing) take(file []byte, index int) (part []byte, err error) {
	if file, err = v.decompress(file); err != nil {
		return nil, err
	}
	err = ErrNoPart
	_ = v.eachMember(file, func(m member) bool { // What fails before the part leaves it missing.
		if index--; index == -1 {
			v.taken = m
			part, err = v.unpack(m)
		}
		return index >= 0
	})
	return part, err
}

func (v *viewing) list(layout Layout, file []byte) error {
	v.Layout = layout
	return v.eachMember(file, func(m member) bool {
		p := Part{Index: len(v.Parts), Name: AsUTF8([]byte(m.name)), Size: m.size}
		if layout == AsMailbox || v.sought != "" {
			content, _ := v.unpack(m) // Opening it will say why.
			if letter, err := openMessage(content); err == nil && layout == AsMailbox {
				p.Mail, _ = letter.envelope() // Opening it shows the header.
			}
			p.Match = v.findsIn(m, content)
		}
		v.Parts = append(v.Parts, p)
		err := v.charge(1, len(p.Name))
		v.note("", err)
		return err == nil
	})
}

func (v *viewing) findsIn(m member, file []byte) bool {
	e := extraction{toSearch: true}
	return v.sought != "" && (v.finds(m.name) || v.finds(e.of(e.readable(m, file)).Words))
}
