package filetext

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// roles returns what each part of a Word, Excel or PowerPoint file is for, by its name in lower case. A part may have
// any name: only the relationship that leads to it says what it is. The role is the last word of that one's type.
func (e *extraction) roles(archive *zip.Reader) map[string]string {
	roles := map[string]string{}
	for _, list := range archive.File {
		if path.Base(path.Dir(list.Name)) != "_rels" || path.Ext(list.Name) != ".rels" {
			continue
		}
		e.zipped("", list, asXML(func(_ *extraction, content []byte) error {
			var all struct {
				Relationship []struct {
					Type   string `xml:",attr"`
					Target string `xml:",attr"`
				}
			}
			err := newDecoder(content).Decode(&all)
			for _, r := range all.Relationship {
				if !path.IsAbs(r.Target) {
					r.Target = path.Join("/", path.Dir(path.Dir(list.Name)), r.Target)
				}
				unescaped, _ := url.PathUnescape(r.Target) // Programs name the part either way.
				for _, name := range []string{r.Target, unescaped} {
					roles[strings.ToLower(strings.TrimPrefix(name, "/"))] = path.Base(r.Type)
				}
			}
			return err
		}))
	}
	return roles
}

// asXML gives a reader a part in UTF-8, if its byte order mark says that it is in UTF-16.
func asXML(read reader) reader {
	return func(e *extraction, part []byte) error {
		part, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), part)
		if err != nil {
			return err
		}
		return read(e, part)
	}
}

// newDecoder is for a part that has been through [asXML].
func newDecoder(part []byte) *xml.Decoder {
	decoder := xml.NewDecoder(bytes.NewReader(part))
	decoder.CharsetReader = func(label string, text io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return text, nil
		}
		return charset.NewReaderLabel(label, text)
	}
	return decoder
}

// eachToken reads an XML part to its end.
func eachToken(part []byte, visit func(*xml.Decoder, xml.Token) error) error {
	for decoder := newDecoder(part); ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(decoder, token)
		}
		if err != nil {
			return err
		}
	}
}

func attribute(element xml.StartElement, name string) string {
	if i := slices.IndexFunc(element.Attr, func(a xml.Attr) bool { return a.Name.Local == name }); i >= 0 {
		return element.Attr[i].Value
	}
	return ""
}
