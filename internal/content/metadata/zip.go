package metadata

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// member is a file in a ZIP archive, unpacked.
type member struct {
	*zip.FileHeader
	content []byte
}

// readZIP reads an archive, or an office file, which is one.
func readZIP(p part, file []byte) ([]byte, error) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	p.describe("comment", archive.Comment)
	if !isContiguous(file, archive) {
		p.add(Unchecked, "", "it has bytes that belong to none of its members")
	}
	var members []member
	for _, f := range archive.File {
		r, err := f.Open()
		if err != nil {
			return nil, err
		}
		content, err := p.unpack(r)
		if err != nil {
			return nil, err
		}
		p.in(f.Name).describe("comment", f.Comment)
		p.in(f.Name).extraFields(f.Extra)
		if !p.isLeftover(f.Name) {
			members = append(members, member{&f.FileHeader, content})
		}
	}
	has := func(name string) bool {
		return slices.ContainsFunc(members, func(m member) bool { return m.Name == name })
	}
	switch {
	case has(contentTypes):
		members = readOpenXML(p, members)
	case has("mimetype"):
		members = readOpenDocument(p, members)
	default:
		for i, m := range members {
			p.in(m.Name).memberTime(m.Modified)
			members[i].content = p.in(m.Name).read(m.content)
			m.Name = p.memberName(m.Name)
		}
	}
	if !p.wantCopy {
		return file, nil
	}
	return writeZIP(members)
}

// isContiguous reports whether the members and their directory fill the file, with nothing between or after them.
func isContiguous(file []byte, archive *zip.Reader) bool {
	const localHeader, endRecord, hasDescriptor = 30, 22, 8
	offset := func(f *zip.File) int {
		at, _ := f.DataOffset() // opening the member reports this
		return int(at)
	}
	at := 0
	for _, f := range slices.SortedFunc(slices.Values(archive.File), func(a, b *zip.File) int { return offset(a) - offset(b) }) {
		if !hasAt(file, at, "PK\x03\x04") ||
			at+localHeader+int(binary.LittleEndian.Uint16(file[at+26:]))+int(binary.LittleEndian.Uint16(file[at+28:])) != offset(f) {
			return false
		}
		if at = offset(f) + int(f.CompressedSize64); f.Flags&hasDescriptor != 0 {
			// A descriptor may have a signature, and sizes of 4 or 8 bytes.
			for _, size := range []int{16, 24, 12, 20} {
				if hasAt(file, at+size, "PK") {
					at += size
					break
				}
			}
		}
	}
	return (len(archive.File) == 0 || hasAt(file, at, "PK\x01\x02")) && hasAt(file, len(file)-endRecord-len(archive.Comment), "PK\x05\x06")
}

func (p part) extraFields(rest []byte) {
	for len(rest) >= 4 {
		end := min(len(rest), 4+int(binary.LittleEndian.Uint16(rest[2:])))
		switch binary.LittleEndian.Uint16(rest) {
		case 0x0001, 0x000a, 0x5455, 0x5855, 0x7075, 0x7855, 0x7875, 0xa220: // sizes, times, the name again, numeric owners, padding
		default:
			p.unknown("an extra field", rest[4:end])
		}
		rest = rest[end:]
	}
}

// writeZIP gives each member only its name, its permissions and the earliest date.
// It writes the sizes ahead of the data, as OpenDocument's first member needs.
func writeZIP(members []member) ([]byte, error) {
	const january1980, utf8Name, version = 1<<5 | 1, 0x800, 20
	var out, packed bytes.Buffer
	archive := zip.NewWriter(&out)
	packer, err := flate.NewWriter(&packed, flate.DefaultCompression)
	if err != nil {
		return nil, err
	}
	for _, m := range members {
		data, method := m.content, m.Method
		if len(data) == 0 {
			method = zip.Store
		} else if method == zip.Deflate {
			packed.Reset()
			packer.Reset(&packed)
			_, _ = packer.Write(data) // a buffer does not fail
			_ = packer.Close()
			data = packed.Bytes()
		}
		w, err := archive.CreateRaw(&zip.FileHeader{
			Name: m.Name, Method: method, Flags: m.Flags & utf8Name, ModifiedDate: january1980, //nolint:staticcheck // CreateRaw ignores Modified
			CreatorVersion: m.CreatorVersion&0xff00 | version, ReaderVersion: version, ExternalAttrs: m.ExternalAttrs,
			CRC32: crc32.ChecksumIEEE(m.content), CompressedSize64: uint64(len(data)), UncompressedSize64: uint64(len(m.content)),
		})
		if err != nil {
			return nil, err
		}
		if _, err := w.Write(data); err != nil {
			return nil, err
		}
	}
	err = archive.Close()
	return out.Bytes(), err
}
