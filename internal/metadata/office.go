package metadata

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

	"golang.org/x/net/html/charset"

	"harborline/internal/safexml"
)

// office reads an Office Open XML or OpenDocument file: its properties, the
// authors of its comments and tracked changes, and its pictures.
func (x *examination) office(file []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(archive.File, func(f *zip.File) bool { return f.Name == "[Content_Types].xml" || f.Name == "mimetype" }) {
		return unread("the files in an archive are not read")
	}
	for _, f := range archive.File {
		if err := x.ctx.Err(); err != nil {
			return err
		}
		x.attempt(f.Name, func() error {
			r, err := f.Open()
			if err != nil {
				return err
			}
			defer r.Close()
			part, err := x.unpack(r)
			if err != nil {
				return err
			}
			if path.Ext(f.Name) == ".xml" && len(part) > 0 {
				return x.xml(f.Name, bytes.NewReader(part))
			}
			if _, isImage := imageFormat(part); !isImage && x.examiner(part[:min(len(part), 1024)]) != nil {
				return unread("a file inside another is not read")
			}
			return x.image(f.Name+": ", part)
		})
	}
	return nil
}

func (x *examination) unpack(r io.Reader) ([]byte, error) {
	part, err := io.ReadAll(io.LimitReader(r, x.room))
	if x.room -= int64(len(part)); x.room == 0 {
		err = unread("it unpacks to too much")
	}
	return part, err
}

// xml reports the text of revealing elements, at any depth, and revealing attributes.
func (x *examination) xml(where string, r io.Reader) error {
	d := safexml.NewDecoder(r)
	d.Strict, d.CharsetReader = false, charset.NewReaderLabel
	// field is the outermost revealing element that is open, and depth how far inside it the decoder is.
	field, depth := "", 0
	for x.ctx.Err() == nil {
		token, err := d.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch t := token.(type) {
		case xml.StartElement:
			x.attributes(where, t)
			if field != "" || revealing(t.Name.Local) != "" {
				field, depth = cmp.Or(field, t.Name.Local), depth+1
			}
		case xml.EndElement:
			if depth = max(0, depth-1); depth == 0 {
				field = ""
			}
		case xml.CharData:
			if field != "" {
				x.add(revealing(field), where+" "+field, string(t))
			}
		}
	}
	return x.ctx.Err()
}

func (x *examination) attributes(where string, element xml.StartElement) {
	isPerson := slices.Contains([]string{"cmAuthor", "author", "person"}, element.Name.Local)
	for _, a := range element.Attr {
		kind := revealing(a.Name.Local)
		switch {
		case isPerson && (a.Name.Local == "name" || a.Name.Local == "displayName"):
			kind = Author
		case a.Name.Local == "location" && !strings.Contains(a.Name.Space, "ns.adobe.com"): // a link's target in a spreadsheet
			continue
		}
		x.add(kind, where+" "+a.Name.Local, a.Value)
	}
}
