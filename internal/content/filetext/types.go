package filetext

import (
	"bytes"
	"slices"

	"harborline/internal/base/lazyre"
)

// reader writes the words of a file of one format.
type reader func(*extraction, []byte) error

// kind is a family of formats, as a file's first bytes show it.
type kind int

const (
	unknown kind = iota
	plainText
	wideText
	webPage
	mailbox
	pdfFile
	zipFile
	tarFile
	gzipFile
	bzip2File
	compoundFile
	richText
	stillPicture
	soundOnly
	media
)

var pageStart = lazyre.New(`(?is)^\s*(<\?xml.*?>\s*)?(<!--.*?-->\s*)*<(!doctype html|html|head|body|meta)[\s>]`)

func kindOf(file []byte) kind {
	head := file[:min(len(file), headSize)]
	at := func(offset int, signs ...string) bool {
		return len(head) > offset && slices.ContainsFunc(signs, func(sign string) bool { return bytes.HasPrefix(head[offset:], []byte(sign)) })
	}
	text := bytes.TrimPrefix(file[:min(len(file), 4*headSize)], []byte("\ufeff"))
	binary := bytes.IndexByte(head, 0) >= 0
	switch {
	case at(0, "PK\x03\x04", "PK\x05\x06"):
		return zipFile
	case at(0, "\x1f\x8b"):
		return gzipFile
	case at(0, "BZh") && at(4, "1AY&SY"):
		return bzip2File
	case at(257, "ustar\x00", "ustar  \x00"):
		return tarFile
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("%PDF-")):
		return pdfFile
	case at(0, "\xff\xfe", "\xfe\xff"):
		return wideText
	case at(0, "\xd0\xcf\x11\xe0"):
		return compoundFile
	case at(0, `{\rtf`):
		return richText
	case at(0, "\xff\xd8\xff", "\x89PNG"), binary && (at(0, "GIF8", "II*\x00", "MM\x00*") || at(0, "RIFF") && at(8, "WEBP") || at(4, "ftypheic", "ftypavif")):
		return stillPicture
	case at(0, "\xff\xfb"), binary && (at(0, "ID3", "fLaC") || at(0, "RIFF") && at(8, "WAVE") || at(4, "ftypM4A ")):
		return soundOnly
	case at(0, "\x1a\x45\xdf\xa3"), binary && (at(0, "RIFF", "OggS") || at(4, "ftyp")):
		return media
	case binary:
		return unknown
	case isMail(file):
		return mailbox
	case pageStart.Match(text):
		return webPage
	}
	return plainText
}

// hasStrayNULs reports whether a file would be text but for a few zero bytes, such as logs and exports have.
func hasStrayNULs(file []byte) bool {
	const leastApart = 32
	head := file[:min(len(file), headSize)]
	return kindOf(file) == unknown && leastApart*bytes.Count(head, []byte{0}) <= len(head) &&
		!slices.ContainsFunc(head, func(b byte) bool { return b > 0 && b < '\t' || b > '\r' && b < 0x1b })
}

// readerFor picks a reader by a file's content, or says why there is none.
func readerFor(file []byte) (reader, Gap) {
	switch kindOf(file) {
	case plainText, wideText:
		return (*extraction).readText, ""
	case webPage:
		return (*extraction).readPage, ""
	case mailbox:
		return (*extraction).readMailbox, ""
	case pdfFile:
		return (*extraction).readPDF, ""
	case zipFile:
		return (*extraction).readZIP, ""
	case tarFile:
		return (*extraction).readTar, ""
	case gzipFile, bzip2File:
		return (*extraction).readCompressed, ""
	case compoundFile:
		return (*extraction).readCompound, ""
	case richText:
		return (*extraction).readRTF, ""
	case stillPicture, soundOnly, media:
		return nil, NoText
	default:
		return nil, UnknownType
	}
}

// IsMarkup reports whether a file's format may be all text, and yet shows other words than its source has.
func IsMarkup(file []byte) bool {
	return slices.Contains([]kind{webPage, mailbox, richText, pdfFile}, kindOf(file))
}

// IsDocument reports whether a file that starts so is a PDF or an old or encrypted office file.
func IsDocument(file []byte) bool {
	return slices.Contains([]kind{pdfFile, compoundFile}, kindOf(file))
}

// IsMedia reports whether a file that starts so is a picture, a recording or a video.
func IsMedia(file []byte) bool {
	_, gap := readerFor(file)
	return gap == NoText
}

// Medium is something that a file can carry.
type Medium string

// The media.
const (
	Writing Medium = "writing"
	Picture Medium = "picture"
	Sound   Medium = "sound"
)

// MediaOf returns what a file that starts so may carry. A PDF's pages count as pictures.
func MediaOf(file []byte) []Medium {
	switch kindOf(file) {
	case plainText, wideText, webPage:
		return []Medium{Writing}
	case stillPicture, pdfFile:
		return []Medium{Picture}
	case soundOnly:
		return []Medium{Sound}
	case media, unknown:
		return []Medium{Picture, Sound}
	default:
		return []Medium{Writing, Picture, Sound}
	}
}
