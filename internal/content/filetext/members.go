package filetext

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// member is a file inside another: in an archive, or a part of a message.
type member struct {
	name string
	// size is known only in a ZIP or tar file, and contentType, charset and attached only in a message.
	size        int64
	contentType string
	charset     string
	attached    bool
	// breaksWords is set for a flowed text whose lines may end inside a word.
	breaksWords bool
	// doubt is set if its name or its content may be misread, and aside is what else describes it.
	doubt error
	aside string
	// open works until the next member is asked for.
	open func() (io.Reader, error)
}

// visitor is given members in turn, until it returns false.
type visitor func(member) bool

func opened(content io.Reader) func() (io.Reader, error) {
	return func() (io.Reader, error) { return content, nil }
}

// zipArchive is an open ZIP file, which may be an office file.
type zipArchive struct {
	*zip.Reader
	roles            map[string]string
	workbook, office bool
}

func (e *extraction) openZIP(file []byte) (z zipArchive, err error) {
	z.Reader, err = zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) { // No name is used as a path.
		return z, err
	}
	has := func(name string) bool {
		_, err := fs.Stat(z, name)
		return err == nil
	}
	z.roles = e.roles(z.Reader)
	hasA := func(role string) bool {
		return has("_rels/.rels") && slices.Contains(slices.Collect(maps.Values(z.roles)), role)
	}
	z.workbook = has("xl/workbook.xml") || hasA("worksheet")
	z.office = z.workbook || hasA("officeDocument") || has("word/document.xml") || has("ppt/presentation.xml") || has("content.xml") && has("mimetype")
	return z, nil
}

func (z zipArchive) eachMember(visit visitor) {
	for _, file := range z.File {
		if !file.FileInfo().IsDir() && !strings.HasPrefix(file.Name, "__MACOSX/") && !visit(namedZIPMember(file)) {
			return
		}
	}
}

// dosPages are the commonest code pages of names in ZIP files, which do not say which they have.
var dosPages = []*charmap.Charmap{charmap.CodePage850, charmap.CodePage852, charmap.CodePage866, charmap.Windows1252}

func namedZIPMember(file *zip.File) member {
	m := zipMember(file.Name, file)
	if m.aside = file.Comment; utf8.ValidString(file.Name) {
		return m
	}
	names := make([]string, len(dosPages))
	for i, page := range dosPages {
		names[i], _ = page.NewDecoder().String(file.Name) // It replaces what it cannot decode.
	}
	m.name, m.aside, m.doubt = names[0], strings.Join(append(names[1:], file.Comment), "\n"), gapError(Encoding)
	return m
}

func zipMember(name string, file *zip.File) member {
	return member{name: name, size: int64(file.UncompressedSize64), open: func() (io.Reader, error) {
		const encrypted = 1
		if file.Flags&encrypted != 0 {
			return nil, gapError(Password)
		}
		return file.Open()
	}}
}

func eachOfTar(file []byte, visit visitor) error {
	for archive := tar.NewReader(bytes.NewReader(file)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || header.Typeflag == tar.TypeReg && !visit(member{name: header.Name, size: header.Size, open: opened(archive)}) {
			return err
		}
	}
}

// compressed returns the one member of a gzip or bzip2 file.
func compressed(file []byte) member {
	if kindOf(file) == bzip2File {
		return member{open: opened(bzip2.NewReader(bytes.NewReader(file)))}
	}
	content, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return member{open: func() (io.Reader, error) { return nil, err }}
	}
	return member{aside: content.Name + " " + content.Comment, open: opened(content)}
}
