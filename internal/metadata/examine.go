package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// revealing returns what a field of this name gives away, in EXIF, IPTC, XMP or an office file's XML.
func revealing(name string) Kind {
	switch strings.ToLower(name) {
	case "author", "creator", "initial-creator", "lastmodifiedby", "printed-by", "manager", "company", "contributor",
		"artist", "xpauthor", "ownername", "cameraownername", "copyright", "copyrightnotice", "by-line", "credit",
		"writer-editor", "captionwriter", "personinimage", "serialnumber", "bodyserialnumber":
		return Author
	case "gpslatitude", "gpslongitude", "gpsdestlatitude", "gpsdestlongitude", "gpsareainformation",
		"city", "sub-location", "sublocation", "location", "province-state":
		return Location
	}
	return ""
}

// examination collects the findings of one file.
type examination struct {
	ctx      context.Context
	findings []Finding
	// room is how many more bytes may be decompressed.
	room int64
}

// examine reads a file from its start, and returns what it gives away. The
// content decides the type, not the name. Other types give no findings.
func examine(ctx context.Context, r io.Reader, size int64) []Finding {
	ctx, cancel := context.WithTimeout(ctx, maxTime)
	defer cancel()
	x := &examination{ctx: ctx, room: maxUnpacked}
	x.attempt("the file", func() error {
		var file bytes.Buffer
		if _, err := file.ReadFrom(io.LimitReader(r, 1024)); err != nil {
			return err
		}
		examine := x.examiner(file.Bytes())
		if examine == nil {
			return nil
		}
		if size > maxFile {
			return unread(fmt.Sprintf("it is larger than %d MiB", maxFile>>20))
		}
		file.Grow(int(size))
		if _, err := file.ReadFrom(io.LimitReader(r, maxFile)); err != nil {
			return err
		}
		return examine(file.Bytes())
	})
	return x.findings
}

func (x *examination) examiner(start []byte) func([]byte) error {
	has := func(prefix string) bool { return bytes.HasPrefix(start, []byte(prefix)) }
	switch _, isImage := imageFormat(start); {
	case isImage:
		return func(file []byte) error { return x.image("", file) }
	case has("PK\x03\x04"):
		return x.office
	case has("\xd0\xcf\x11\xe0"), has(`{\rtf`):
		return func([]byte) error { return unread("older and password-protected Office formats are not read") }
	case len(start) > 8 && string(start[4:8]) == "ftyp":
		return func([]byte) error {
			return unread("recordings are not read, and a phone's often say where they were made")
		}
	case bytes.Contains(start, []byte("%PDF-")):
		return x.pdf
	}
	return nil
}

// unread is a reason for not reading something that is fit to show. A parser's errors are not.
type unread string

func (u unread) Error() string { return string(u) }

const errDamaged unread = "it is damaged or locked, so it was not read"

// attempt turns a failure into a finding.
func (x *examination) attempt(part string, examine func() error) {
	err := survive(examine)
	reason, worded := errors.AsType[unread](err)
	switch {
	case err == nil:
		return
	case x.ctx.Err() != nil:
		reason = "it took too long to read"
	case !worded:
		reason = errDamaged
	}
	x.add(Unchecked, part, string(reason))
}

// survive turns a parser's panic on a hostile file into an error.
func survive(examine func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errDamaged
		}
	}()
	return examine()
}

// add notes a value once. A field of no kind is ignored.
func (x *examination) add(kind Kind, field, value string) {
	value = fmt.Sprintf("%.*s", maxValue, strings.Trim(strings.ToValidUTF8(value, "?"), " \t\r\n\x00"))
	if kind == "" || value == "" || len(x.findings) > maxFindings ||
		slices.ContainsFunc(x.findings, func(f Finding) bool { return f.Kind == kind && f.Value == value }) {
		return
	}
	if len(x.findings) == maxFindings {
		kind, field, value = Unchecked, "the file", "there is more than can be listed"
	}
	x.findings = append(x.findings, Finding{Kind: kind, Field: fmt.Sprintf("%.*s", maxValue, field), Value: value})
}
