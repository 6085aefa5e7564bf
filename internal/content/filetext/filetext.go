// Package filetext reads the words of PDFs, office files, mail, archives and text, or takes them apart to be shown, in a [sandbox.Job].
package filetext

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/sandbox"
)

// Gap says why words may be missing from a [Text].
type Gap string

// The gaps.
const (
	NoText      Gap = "no_text"      // a picture, a recording or a scanned page
	Scanned     Gap = "scanned"      // such a picture, in which a [Scanner] has found words
	Password    Gap = "password"     // it is encrypted
	UnknownType Gap = "unknown_type" // no reader knows the format
	Encoding    Gap = "encoding"     // text whose letters may be stored in a way that is not understood
	Damaged     Gap = "damaged"
	TooLarge    Gap = "too_large"
	TooHard     Gap = "too_hard"    // reading it ran out of time or memory, or failed
	PassedOver  Gap = "passed_over" // a [View] leaves out something that it cannot show, such as a picture or an unknown element
)

// gapError is how a reader reports a gap. Any other error means [Damaged].
type gapError Gap

func (g gapError) Error() string { return string(g) }

// mediaError is the gap of a file that is a picture or a recording.
type mediaError struct{ error }

func (m mediaError) Unwrap() error { return m.error }

// Text is what could be read of a file.
type Text struct {
	Words string
	// Gap is set if some or all of the file was not read. Part then names the first such page or member, unless it is the whole.
	Gap  Gap
	Part string
	// Mail is set if the file is a message.
	Mail *Envelope
	// HasPictures is set if a [Scanner] may find more.
	HasPictures bool
	// OnlyMedia is set if each gap is a whole picture or recording, such as an attachment.
	OnlyMedia bool
}

// Envelope is what a list shows of a message. Date is zero if it has none.
type Envelope struct {
	From    string    `json:"from"`
	Subject string    `json:"subject"`
	Date    time.Time `json:"date,omitzero"`
}

// Load reads a file into memory. If its start shows that no reader would find words in it, it says why and spares the rest.
func Load(content io.Reader, size int64) ([]byte, Gap, error) { return load(content, size, false) }

// LoadForSearch is Load for [Plain] and [ExtractForSearch].
func LoadForSearch(content io.Reader, size int64) ([]byte, Gap, error) {
	return load(content, size, true)
}

func load(content io.Reader, size int64, toSearch bool) ([]byte, Gap, error) {
	head := make([]byte, min(size, headSize))
	if _, err := io.ReadFull(content, head); err != nil {
		return nil, "", err
	}
	if _, gap := readerFor(head); gap != "" && (!toSearch || !hasStrayNULs(head)) {
		return nil, gap, nil
	} else if size > MaxFile {
		return nil, TooLarge, nil
	}
	file := make([]byte, size)
	_, err := io.ReadFull(content, file[copy(file, head):])
	return file, "", err
}

// IsSource reports whether a file is one that people write by hand, markup and all.
func IsSource(file []byte) bool { return kindOf(file) == plainText || kindOf(file) == webPage }

// Plain returns a file that takes no parser, being UTF-8 text with no markup around its words.
func Plain(file []byte) (Text, bool) {
	if kindOf(file) != plainText || !utf8.Valid(file) {
		return Text{}, false
	}
	e := extraction{toSearch: true}
	e.note("", e.readText(file))
	return e.result(), true
}

var job sandbox.Job

func init() {
	job = sandbox.NewJob("words", sandbox.Limits{Time: batchTime + maxFileTime + time.Second, Memory: maxMemory, Output: 2 * (batchText + maxText)}, extractBatch)
}

// Extract reads the first of some files and as many more as one process can in good time, since a process that meets
// a PDF takes seconds to start. It returns their texts in order. It fails only when ctx ends.
func Extract(ctx context.Context, files ...[]byte) ([]Text, error) {
	return extractSome(ctx, files, false)
}

// ExtractForSearch is [Extract] for all that a file holds. After its wording come its asides, such as links' addresses and
// cells' values, and a text has a gap unless every part of the file is known to have been read.
func ExtractForSearch(ctx context.Context, files ...[]byte) ([]Text, error) {
	return extractSome(ctx, files, true)
}

type batch struct {
	Files    [][]byte
	ToSearch bool
}

func extractSome(ctx context.Context, files [][]byte, toSearch bool) ([]Text, error) {
	for ; ; files = files[:len(files)/2] { // until the file that stops the process is alone, or left for later
		input, err := cbor.Marshal(batch{files, toSearch})
		if err != nil {
			return nil, err
		}
		var texts []Text
		out, err := job.Run(ctx, bytes.NewReader(input))
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil && cbor.Unmarshal(out, &texts) == nil && len(texts) > 0 && len(texts) <= len(files) && !slices.ContainsFunc(texts, isMisshapen):
			return texts, nil
		case len(files) <= 1:
			return []Text{{Gap: TooHard}}, nil
		}
	}
}

func isMisshapen(t Text) bool {
	return t.Mail != nil && (max(len(t.Mail.From), len(t.Mail.Subject)) > maxPartName || !isDate(t.Mail.Date)) ||
		len(t.Words) > maxText || len(t.Part) > maxPartName || !slices.Contains([]Gap{"", NoText, Password, UnknownType, Encoding, Damaged, TooLarge, TooHard}, t.Gap)
}

func extractBatch(input []byte, out io.Writer) error {
	var b batch
	if err := cbor.Unmarshal(input, &b); err != nil {
		return err
	}
	var texts []Text
	for began, size := time.Now(), 0; len(texts) < len(b.Files) && size < batchText && time.Since(began) < batchTime; {
		file, done := b.Files[len(texts)], make(chan Text, 1)
		go func() { done <- (&extraction{toSearch: b.ToSearch}).of(file) }()
		select {
		case text := <-done:
			texts, size = append(texts, text), size+len(text.Words)
		case <-time.After(maxFileTime):
			texts = append(texts, Text{Gap: TooHard})
		}
	}
	return cbor.NewEncoder(out).Encode(texts)
}

func (e *extraction) of(file []byte) Text {
	e.note("", e.read(file))
	return e.result()
}

// extraction gathers the words of one file and of those inside it.
type extraction struct {
	words strings.Builder
	gap   Gap
	part  string
	mail  *Envelope
	// within names the members that are being read, the outermost first.
	within      []string
	unpacked    int64
	hasPictures bool
	// missed is set by any gap but a [mediaError].
	missed bool
	// wanted, if set, collects the pictures.
	wanted *pictures
	// toShow is set if someone will read the words, and not search them. They then have marks, and styles are those of the office file being read.
	toShow bool
	marks  []mark
	styles styles
	// numbered are its styles of lists that have numbers.
	numbered map[string]bool
	// passedOver is set once something has been left out that the file's own program would show.
	passedOver bool
	// withoutNotes leaves out of those the footnotes and comments that stand inside a paragraph.
	withoutNotes bool
	// toSearch is set if asides and doubts are wanted.
	toSearch bool
	asides   strings.Builder
	// attached has the hashes of the files that PDFium has found in PDFs.
	attached map[[sha256.Size]byte]bool
}

func (e *extraction) result() Text {
	e.note("", e.write(e.asides.String()))
	return Text{e.words.String(), e.gap, clip(e.part, maxPartName), e.mail, e.hasPictures, e.gap != "" && !e.missed}
}

func clip(text string, size int) string {
	return strings.ToValidUTF8(text[:min(len(text), size)], "")
}

func (e *extraction) write(words string) error {
	if !utf8.ValidString(words) {
		e.doubt("", gapError(Encoding))
		words = AsUTF8([]byte(words))
	}
	room := maxText - e.words.Len()
	if e.words.WriteString(clip(words, room)); len(words) > room {
		return gapError(TooLarge)
	}
	return nil
}

// note records why a part was not read, unless there is a gap already.
func (e *extraction) note(part string, err error) {
	if _, isMedia := errors.AsType[mediaError](err); err != nil && !isMedia {
		e.missed = true
	}
	if err == nil || e.gap != "" {
		return
	}
	e.part = strings.Join(slices.DeleteFunc(append(slices.Clone(e.within), part), func(name string) bool { return name == "" }), ": ")
	gap, _ := errors.AsType[gapError](err)
	e.gap = cmp.Or(Gap(gap), Damaged)
}

// doubt is note for what may be missing from a file whose wording was read. Those who only compare wordings are not told.
func (e *extraction) doubt(part string, err error) {
	if e.toSearch || e.toShow {
		e.note(part, err)
	}
}

// aside keeps for search some words that are no part of the wording. They come last, so that they break no phrase.
func (e *extraction) aside(words string) {
	if e.toSearch && strings.TrimSpace(words) != "" && e.asides.Len() <= maxText {
		e.asides.WriteString("\n\n" + words)
	}
}

func (e *extraction) read(file []byte) error {
	if e.toSearch && hasStrayNULs(file) {
		file = bytes.ReplaceAll(file, []byte{0}, []byte(" "))
	}
	read, gap := readerFor(file)
	switch {
	case gap == NoText && IsPicture(file):
		return mediaError{e.picture(func() []byte { return file })}
	case gap == NoText:
		return mediaError{gapError(gap)}
	case gap != "":
		return gapError(gap)
	}
	return read(e, file)
}

// member reads a file inside another, and its name. One that fails stops no other.
func (e *extraction) member(m member, read reader) {
	name := m.name
	if name != "" {
		e.note(name, e.write("\n\n"+name+"\n\n"))
	}
	e.doubt(name, m.doubt)
	e.aside(m.aside)
	if len(e.within) >= maxNesting {
		e.note(name, gapError(TooLarge))
		return
	}
	file, err := e.unpack(m)
	if err == nil || len(file) > 0 { // What came before the damage is read.
		e.within = append(e.within, name)
		err = cmp.Or(err, read(e, e.readable(m, file)))
		e.within = e.within[:len(e.within)-1]
	}
	e.note(name, err)
}

func (e *extraction) unpack(m member) ([]byte, error) {
	content, err := m.open()
	if err != nil {
		return nil, err
	}
	file, err := io.ReadAll(io.LimitReader(content, maxUnpacked+1-e.unpacked))
	if e.unpacked += int64(len(file)); e.unpacked > maxUnpacked {
		return nil, gapError(TooLarge)
	}
	return file, err
}
