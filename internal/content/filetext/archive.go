package filetext

import (
	"archive/zip"
	"errors"
)

func (e *extraction) readZIP(file []byte) error {
	z, err := e.openZIP(file)
	switch {
	case err != nil:
		return err
	case z.workbook:
		return errors.Join(e.readWorkbook(file), e.readOffice(z.Reader, z.roles))
	case z.office:
		return e.readOffice(z.Reader, z.roles)
	}
	e.aside(z.Comment)
	z.eachMember(e.readMember)
	return nil
}

func (e *extraction) readMember(m member) bool {
	e.member(m, (*extraction).read)
	return true
}

func (e *extraction) zipped(name string, file *zip.File, read reader) {
	e.member(zipMember(name, file), read)
}

func (e *extraction) readTar(file []byte) error { return eachOfTar(file, e.readMember) }

func (e *extraction) readCompressed(file []byte) error {
	e.readMember(compressed(file))
	return nil
}
