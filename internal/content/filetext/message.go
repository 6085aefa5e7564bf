package filetext

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"maps"
	"mime/quotedprintable"
	"slices"
	"strings"
	"unicode/utf8"

	"harborline/internal/base/lazyre"

	"github.com/jhillyerd/enmime/v2"
)

var (
	errNoHeaders = errors.New("it has no headers")
	// mailParser leaves each part's content as it is, since it would otherwise convert the bytes of a text.
	mailParser   = enmime.NewParser(enmime.RawContent(true), enmime.SkipMalformedParts(true), enmime.MultipartWOBoundaryAsSinglePart(true), enmime.MaxMIMEParts(maxMailParts))
	endOfHeaders = lazyre.New(`\n\r?\n`)
	encodedWord  = lazyre.New(`=\?[\w*-]+\?[BbQq]\?`)
	// deletesSpaces matches the type of a flowed text whose lines may break inside a word (RFC 3676), and softBreak such a break.
	deletesSpaces = lazyre.New(`(?i)\bdelsp\s*=\s*"?yes`)
	softBreak     = lazyre.New(`(?m)^-- \r?\n| \r?\n>* ?`)
)

// message has been cut into its parts.
type message struct {
	*enmime.Part
	source []byte
}

func openMessage(file []byte) (message, error) {
	file = withoutPreamble(file)
	root, err := mailParser.ReadParts(bytes.NewReader(file))
	if err == nil && len(root.Header) == 0 {
		err = errNoHeaders
	}
	return message{root, file}, err
}

// fields yields the names and undecoded values of its headers.
func (l message) fields() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, name := range slices.Sorted(maps.Keys(l.Header)) {
			for _, value := range l.Header[name] {
				if !yield(name, value) {
					return
				}
			}
		}
	}
}

// decodeHeader returns a header's value in UTF-8, with a doubt if any of it stays undecoded.
func decodeHeader(value string) (text string, doubt error) {
	text = enmime.DecodeRFC2047(value)
	if encodedWord.MatchString(text) || strings.ContainsFunc(text, func(r rune) bool { return r == utf8.RuneError || r == 0x1b || 0x80 <= r && r < 0xa0 }) {
		doubt = gapError(Encoding)
	}
	return AsUTF8([]byte(text)), doubt
}

// eachOfMessage visits the bodies and attachments of a message, with the bytes that were sent. Damage to one stops no other.
func (e *extraction) eachOfMessage(l message, visit visitor) (failure error) {
	for _, part := range l.DepthMatchAll(func(*enmime.Part) bool { return true }) {
		uncut := strings.HasPrefix(part.ContentType, "multipart/") && part.FirstChild == nil
		if uncut || mayLackWords(part) {
			failure = gapError(Damaged)
		}
		if part.FirstChild == nil && !visit(memberOf(part)) {
			break
		}
	}
	return failure
}

// mayLackWords reports whether the library has dropped something of a part. It joins a stray line to a header, and only a message's own are read.
func mayLackWords(part *enmime.Part) bool {
	return slices.ContainsFunc(part.Errors, func(problem *enmime.Error) bool {
		return problem.Severe || problem.Name == enmime.ErrorMissingBoundary || problem.Name == enmime.ErrorMalformedHeader && part.Parent != nil
	})
}

func memberOf(part *enmime.Part) member {
	kind := part.ContentType
	if kind == "" && part.Parent != nil && part.Parent.ContentType == "multipart/digest" {
		kind = "message/rfc822"
	} else if kind == "" || strings.HasPrefix(kind, "multipart/") {
		kind = "text/plain"
	}
	name, nameDoubt := decodeHeader(part.FileName)
	description, descriptionDoubt := decodeHeader(part.Header.Get("Content-Description"))
	if naming := part.Header.Get("Content-Disposition") + " " + part.Header.Get("Content-Type"); name == "" && strings.Contains(strings.ToLower(naming), "name") {
		description, nameDoubt = description+" "+AsUTF8([]byte(naming)), gapError(Encoding)
	}
	open, encodingDoubt := transferDecoded(part.Header.Get("Content-Transfer-Encoding"), part.Content)
	m := member{
		name: name, contentType: kind, attached: part.Disposition != "inline",
		doubt: cmp.Or(nameDoubt, descriptionDoubt, encodingDoubt), aside: description + " " + part.Header.Get("Content-Location"),
		open: func() (io.Reader, error) { return open(), nil },
	}
	if strings.HasPrefix(kind, "text/") {
		if m.attached = part.Disposition == "attachment"; part.Header.Get("Content-Type") != "" { // Otherwise the library supplies ASCII.
			m.charset = part.Charset
		}
		m.breaksWords = deletesSpaces.MatchString(part.Header.Get("Content-Type"))
	}
	return m
}

// transferDecoded undoes a Content-Transfer-Encoding. A body in an unknown one is left as it is, with a doubt.
func transferDecoded(name string, body []byte) (open func() io.Reader, doubt error) {
	switch strings.ToLower(name) {
	case "base64":
		body, doubt = fromBase64(body)
	case "quoted-printable":
		return func() io.Reader { return fromQuotedPrintable(body) }, nil
	case "", "7bit", "8bit", "binary":
	default:
		doubt = gapError(Encoding)
	}
	return func() io.Reader { return bytes.NewReader(body) }, doubt
}

func fromQuotedPrintable(body []byte) io.Reader {
	return quotedprintable.NewReader(bufio.NewReaderSize(bytes.NewReader(body), len(body)+1)) // for lines of any length
}

// readable returns a member's content in UTF-8, if it is text and its message names a known character set. Flowed lines are joined.
func (e *extraction) readable(m member, content []byte) []byte {
	if m.charset != "" && slices.Contains([]kind{plainText, wideText, webPage, mailbox, unknown}, kindOf(content)) {
		var err error
		content, err = fromCharset(m.charset, content)
		e.doubt("", err)
	}
	if !m.breaksWords {
		return content
	}
	return softBreak.ReplaceAllFunc(content, func(found []byte) []byte {
		if found[0] == '-' { // The line before a signature ends as it stands.
			return found
		}
		return nil
	})
}
