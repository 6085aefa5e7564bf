package filetext

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/emersion/go-message"
	_ "github.com/emersion/go-message/charset" // lets it decode every common encoding
	"github.com/emersion/go-message/mail"
	"github.com/emersion/go-message/textproto"
)

// openedMessage is a message whose body has not been read. The library's own walk is not used, since it converts the bytes of text parts.
type openedMessage struct {
	mail.Header
	body io.Reader
}

func openMessage(file []byte) (openedMessage, error) {
	body := bufio.NewReader(bytes.NewReader(bytes.TrimPrefix(file, []byte("\ufeff"))))
	header, err := textproto.ReadHeader(body)
	return openedMessage{mail.Header{Header: message.Header{Header: header}}, body}, err
}

// eachOfMessage visits the bodies and attachments of a message, with the bytes that were sent.
func eachOfMessage(l openedMessage, visit visitor) error {
	var open []*textproto.MultipartReader
	enter := func(header message.Header, body io.Reader) bool {
		if kind, parameters, _ := header.ContentType(); strings.HasPrefix(kind, "multipart/") {
			open = append(open, textproto.NewMultipartReader(body, parameters["boundary"]))
			return true
		}
		return visit(partOfMessage(header, body))
	}
	for goOn := enter(l.Header.Header, l.body); goOn && len(open) > 0; {
		switch part, err := open[len(open)-1].NextPart(); {
		case errors.Is(err, io.EOF):
			open = open[:len(open)-1]
		case err != nil:
			return err
		default:
			goOn = enter(message.Header{Header: part.Header}, part)
		}
	}
	return nil
}

// partOfMessage makes do with what can be read of a malformed header.
func partOfMessage(header message.Header, body io.Reader) member {
	kind, parameters, _ := header.ContentType()
	disposition, _, _ := header.ContentDisposition()
	name, _ := (&mail.AttachmentHeader{Header: header}).Filename()
	m := member{name: name, contentType: kind, attached: disposition != "inline", open: func() (io.Reader, error) {
		return decoded(body, "application/octet-stream", nil, header.Get("Content-Transfer-Encoding"))
	}}
	if strings.HasPrefix(kind, "text/") {
		m.charset, m.attached = parameters["charset"], disposition == "attachment"
	}
	return m
}

func decoded(body io.Reader, kind string, parameters map[string]string, transferEncoding string) (io.Reader, error) {
	var header message.Header
	header.SetContentType(kind, parameters)
	header.Set("Content-Transfer-Encoding", transferEncoding)
	entity, err := message.New(header, body)
	return entity.Body, err
}

// readable returns a member's content in UTF-8, if it is text and its message names a known character set.
func (m member) readable(content []byte) []byte {
	if m.charset == "" || !slices.Contains([]kind{plainText, wideText, webPage, mailbox, unknown}, kindOf(content)) {
		return content
	}
	if text, err := decoded(bytes.NewReader(content), "text/plain", map[string]string{"charset": m.charset}, ""); err == nil {
		if converted, err := io.ReadAll(text); err == nil {
			return converted
		}
	}
	return content
}
