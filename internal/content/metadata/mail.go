package metadata

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/mail"
	"net/textproto"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

var (
	// mailStart matches headers that include one that only a mail program writes. A typed memo with From and To is plain text.
	mailStart = lazyre.New(`(?i)^(\x{feff})?(From .*\n)?(([!-9;-~]+:|[ \t]).*\n)*?(MIME-Version|Received|Delivered-To|Return-Path|Message-ID|Content-Transfer-Encoding):`)
	// mailboxSeparator comes before each message of an mbox file.
	mailboxSeparator = lazyre.New(`(?m)^From \S+ .*\d:\d\d.*\n`)
)

func isMail(file []byte) bool { return mailStart.Match(file[:min(len(file), 16<<10)]) }

// readMail reports on the headers and attachments of a message or a mailbox. It
// makes no copy: any change would break the signatures that show a message to be real.
func readMail(p part, file []byte) ([]byte, error) {
	for _, text := range mailboxSeparator.Split(string(withoutBOM(file)), -1) {
		if text == "" {
			continue
		}
		message, err := mail.ReadMessage(strings.NewReader(text))
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(message.Header)) {
			for _, value := range message.Header[name] {
				if words, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
					value = words
				}
				p.in("mail header").describe(name, value)
			}
		}
		body, _ := io.ReadAll(message.Body) // from memory
		p.readAs(mailBody(textproto.MIMEHeader(message.Header)), body)
	}
	return file, nil
}

// mailBody returns the reader for what follows these headers.
func mailBody(header textproto.MIMEHeader) reader {
	return func(p part, body []byte) (_ []byte, err error) {
		var r io.Reader = bytes.NewReader(body)
		switch strings.ToLower(strings.TrimSpace(header.Get("Content-Transfer-Encoding"))) {
		case "base64":
			r = base64.NewDecoder(base64.StdEncoding, r)
		case "quoted-printable":
			r = quotedprintable.NewReader(r)
		}
		kind, parameters, _ := mime.ParseMediaType(header.Get("Content-Type")) // with none, it is read as any file is
		if !strings.HasPrefix(kind, "multipart/") {
			if body, err = p.unpack(r); err == nil {
				p.read(body)
			}
			return nil, err
		}
		for parts := multipart.NewReader(r, parameters["boundary"]); ; {
			next, err := parts.NextRawPart()
			if errors.Is(err, io.EOF) {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
			if body, err = p.unpack(next); err != nil {
				return nil, err
			}
			p.in(cmp.Or(next.FileName(), "a part")).readAs(mailBody(next.Header), body)
		}
	}
}
