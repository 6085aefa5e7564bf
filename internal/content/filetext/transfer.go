package filetext

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"mime/quotedprintable"
	"regexp"
	"strings"
)

var (
	// notSpelling matches what mailers add to the name of an encoding.
	notSpelling = regexp.MustCompile(`[(;].*|[^a-z0-9]`)
	// footerStart matches a rule or some words, and no line of base64 that is only damaged.
	footerStart = regexp.MustCompile(`^\s*([-_*=~]{2}|<[?!]|\S{1,20}[ \t]+\S)`)
)

// transferDecoder returns what undoes a Content-Transfer-Encoding. A body in an unknown one is left as it is, with a doubt.
func (e *extraction) transferDecoder(name string) (decode func([]byte) ([]byte, error), doubt error) {
	switch notSpelling.ReplaceAllString(strings.ToLower(name), "") {
	case "base64":
		return e.fromBase64, nil
	case "quotedprintable":
		return fromQuotedPrintable, nil
	case "", "7bit", "7bits", "8bit", "8bits", "binary":
	default:
		doubt = gapError(Encoding)
	}
	return func(body []byte) ([]byte, error) { return body, nil }, doubt
}

func fromQuotedPrintable(body []byte) ([]byte, error) {
	return io.ReadAll(quotedprintable.NewReader(bufio.NewReaderSize(bytes.NewReader(body), len(body)+1))) // for lines of any length
}

// fromBase64 keeps aside a footer, which mailing lists add with no regard to the encoding.
func (e *extraction) fromBase64(body []byte) ([]byte, error) {
	end := 0
	for line := range bytes.Lines(body) {
		if bytes.ContainsFunc(bytes.TrimSpace(line), func(r rune) bool { return r != '=' && (r > 'z' || !isBase64(byte(r))) }) || bytes.HasPrefix(line, []byte("===")) {
			break
		}
		end += len(line)
	}
	if footer := body[end:]; len(bytes.TrimSpace(body[:end])) > 0 && footerStart.Match(footer) && encodedIn(footer) == nil {
		e.asideText(footer)
		body = body[:end]
	}
	var content []byte
	for rest := bytes.Join(bytes.Fields(body), nil); len(rest) > 0; { // Some mailers pad every line.
		var run []byte
		var err error
		run, rest, _ = bytes.Cut(rest, []byte("="))
		if content, err = base64.RawStdEncoding.AppendDecode(content, run); err != nil {
			return content, err
		} else if rest == nil && len(run)%4 != 0 {
			return content, io.ErrUnexpectedEOF
		}
	}
	return content, nil
}
