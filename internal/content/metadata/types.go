package metadata

import (
	"bytes"
	"slices"
)

// readerFor picks a reader by a file's content.
func readerFor(file []byte) reader {
	starts := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return hasAt(file, 0, prefix) })
	}
	switch {
	case starts("\xff\xd8\xff"):
		return readJPEG
	case starts(pngSignature):
		return readPNG
	case starts("PK\x03\x04", "PK\x05\x06"):
		return readZIP
	case starts("\x1f\x8b"):
		return readGzip
	case hasAt(file, 257, "ustar\x00"), hasAt(file, 257, "ustar  \x00"):
		return readTar
	case starts("%PDF-"):
		return readPDF
	case isMail(file):
		return readMail
	case bytes.Contains(file[:min(len(file), 1024)], []byte("%PDF-")) && bytes.Contains(file, []byte("endobj")):
		return readPDF
	case isText(file):
		return readText
	case starts("II*\x00", "MM\x00*", "IIU\x00", "IIRO"):
		return readTIFF
	case starts("GIF87a", "GIF89a"):
		return readGIF
	case starts("RIFF") && hasAt(file, 8, "WEBP"):
		return readWebP
	case hasAt(file, 4, "ftyphei"), hasAt(file, 4, "ftypmif1"), hasAt(file, 4, "ftypavif"):
		return readHEIF
	case hasAt(file, 4, "jP  "), starts(jpeg2000Start):
		return readJPEG2000
	case starts("BZh"):
		return readBzip2
	case starts("\xd0\xcf\x11\xe0"):
		return notRead("older and password-protected Office formats are not read; save it as DOCX, XLSX or PDF")
	case hasAt(file, 4, "ftyp"), starts("RIFF", "ID3", "OggS", "fLaC", "\x1a\x45\xdf\xa3", "\xff\xfb"):
		return notRead("recordings are not read, and they often say where, when and on what they were made")
	case isText(bytes.ReplaceAll(file, []byte{0}, nil)):
		return notRead("it has NUL bytes, so it is not read as text; if it is text, save it as UTF-8")
	}
	return notRead("files of this type are not read")
}

func notRead(reason unread) reader {
	return func(part, []byte) ([]byte, error) { return nil, reason }
}
