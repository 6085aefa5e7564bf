package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// A reader walks a file of one type. It copies what it knows to be part of what
// the file shows, and reports everything else that could tell something. So one
// walk both inspects and cleans, and the two cannot disagree about what is there.
// A reader that fails leaves the file as it was.
type reader func(p part, file []byte) (cleaned []byte, err error)

// examination is the state of reading one file, with all that is inside it.
type examination struct {
	found map[Kind][]Finding
	// room is how many more bytes may be decompressed.
	room int64
	// wantCopy is false when the cleaned copy will be thrown away, which spares compressing it.
	wantCopy bool
}

// part is a place in the file under examination.
type part struct {
	*examination
	// where names it for the user. It is empty for the file itself.
	where   string
	nesting int
}

var worstFirst = []Kind{Author, Location, Unchecked, Hidden, Device, Time, Detail}

func examine(file []byte, wantCopy bool) (found []Finding, cleaned []byte) {
	x := &examination{found: map[Kind][]Finding{}, room: maxUnpacked, wantCopy: wantCopy}
	cleaned = part{examination: x}.read(file)
	for _, kind := range worstFirst {
		found = append(found, x.found[kind]...)
	}
	if len(found) > maxFindings {
		found = append(found[:maxFindings], Finding{found[maxFindings].Kind, "the file", "there is more than can be listed"})
	}
	return found, cleaned
}

// in returns a place inside p.
func (p part) in(name string) part {
	p.where = p.field(name)
	return p
}

func (p part) field(name string) string {
	if p.where == "" || name == "" {
		return cmp.Or(p.where, name, "the file")
	}
	return p.where + ": " + name
}

// read examines a file of any type, and returns its cleaned copy.
func (p part) read(file []byte) []byte { return p.readAs(readerFor(file), file) }

// readAs turns a reader's failure into a finding. Readers leave it to Go to check
// offsets and panic from deep in a walk, so a panic is a failure like any other.
func (p part) readAs(read reader, file []byte) (cleaned []byte) {
	var err error = errDamaged
	defer func() {
		if cause, is := recover().(error); is {
			err = cause
		}
		if err != nil {
			reason, worded := errors.AsType[unread](err)
			if !worded {
				reason = errDamaged
			}
			p.add(Unchecked, "", string(reason))
			cleaned = file
		}
	}()
	if p.nesting++; p.nesting > maxNesting {
		err = unread("it is inside too many other files")
		return file
	}
	cleaned, err = read(p, slices.Clip(file))
	return cleaned
}

// unread is a reason for not reading something that is fit to show. A parser's errors are not.
type unread string

func (u unread) Error() string { return string(u) }

const (
	errDamaged  unread = "it is damaged or locked, so it was not read"
	errTooLarge unread = "it unpacks to too much"
)

// add notes a value once. An empty value, or one of no kind, tells nothing.
func (p part) add(kind Kind, field, value string) {
	known := p.found[kind]
	if kind == "" || len(known) > maxFindings {
		return
	}
	f := Finding{kind, printable(p.field(field)), printable(value)}
	if f.Value != "" && !slices.ContainsFunc(known, func(k Finding) bool { return k == f || kind != Unchecked && k.Value == f.Value }) {
		p.found[kind] = append(known, f)
	}
}

// unknown reports a part that no reader knows, unless it is only padding.
func (p part) unknown(field string, data []byte) {
	if !isPadding(data) {
		p.add(Unchecked, field, "this part is not understood")
	}
}

// trailing reports what follows the end of a file, such as the video of a motion photo or what was cropped away.
func (p part) trailing(data []byte) {
	if !isPadding(data) {
		p.add(Hidden, "", "there is more data after its end")
		p.in("after its end").read(data)
	}
}

func isPadding(data []byte) bool {
	return !slices.ContainsFunc(data, func(b byte) bool { return strings.IndexByte("\x00\xff \t\r\n", b) < 0 })
}

// printable makes text from a file fit for one line of a terminal.
func printable(text string) string {
	words := strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.*s", maxValue, strings.Join(words[:min(len(words), maxValue)], " "))
}

// unpack reads what a decompressor gives, within the examination's room.
func (x *examination) unpack(r io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, x.room))
	if x.room -= int64(len(data)); x.room <= 0 {
		return nil, errTooLarge
	}
	return data, err
}

// span is the bytes of a file from start up to end.
type span struct{ start, end int }

func (s span) of(file []byte) []byte { return file[s.start:s.end:s.end] }

// gaps returns what the spans leave out of a file of this size.
func gaps(size int, spans []span) (between []span) {
	slices.SortFunc(spans, func(a, b span) int { return a.start - b.start })
	at := 0
	for _, s := range append(spans, span{size, size}) {
		if s.start > at {
			between = append(between, span{at, s.start})
		}
		at = max(at, s.end)
	}
	return between
}

// overwrite replaces the start of place with data, and the rest with zeros, for formats whose offsets must not move.
func overwrite(place, data []byte) {
	if len(data) > len(place) {
		data = nil
	}
	clear(place[copy(place, data):])
}

func hasAt(file []byte, offset int, text string) bool {
	return len(file) >= offset+len(text) && string(file[offset:offset+len(text)]) == text
}
