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
)

func (e *extraction) readZIP(file []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) { // No name is used as a path.
		return err
	}
	has := func(name string) bool {
		_, err := fs.Stat(archive, name)
		return err == nil
	}
	roles := e.roles(archive)
	hasA := func(role string) bool {
		return has("_rels/.rels") && slices.Contains(slices.Collect(maps.Values(roles)), role)
	}
	switch {
	case has("xl/workbook.xml"), hasA("worksheet"):
		return errors.Join(e.readWorkbook(file), e.readOffice(archive, roles))
	case hasA("officeDocument"), has("word/document.xml"), has("ppt/presentation.xml"), has("content.xml") && has("mimetype"):
		return e.readOffice(archive, roles)
	}
	for _, member := range archive.File {
		if !member.FileInfo().IsDir() && !strings.HasPrefix(member.Name, "__MACOSX/") {
			e.zipped(member.Name, member, (*extraction).read)
		}
	}
	return nil
}

func (e *extraction) zipped(name string, member *zip.File, read reader) {
	const encrypted = 1
	if member.Flags&encrypted != 0 {
		e.note(name, errors.Join(gapError(Password), e.write("\n\n"+name)))
		return
	}
	content, err := member.Open()
	if e.note(name, err); err == nil {
		defer content.Close()
		e.member(name, content, read)
	}
}

func (e *extraction) readTar(file []byte) error {
	for archive := tar.NewReader(bytes.NewReader(file)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag == tar.TypeReg {
			e.member(header.Name, archive, (*extraction).read)
		}
	}
}

func (e *extraction) readGzip(file []byte) error {
	content, err := gzip.NewReader(bytes.NewReader(file))
	if err == nil {
		e.member("", content, (*extraction).read)
	}
	return err
}

func (e *extraction) readBzip2(file []byte) error {
	e.member("", bzip2.NewReader(bytes.NewReader(file)), (*extraction).read)
	return nil
}
