package filetext

import (
	"bytes"
	"errors"
	"io"
	"regexp"

	"github.com/emersion/go-message"
	_ "github.com/emersion/go-message/charset" // lets it decode every common encoding
	"github.com/emersion/go-message/mail"
)

// mailboxSeparator comes before each message of an mbox file.
var mailboxSeparator = regexp.MustCompile(`(?m)^From \S+ .*\d:\d\d.*\n`)

// plumbingHeader matches the headers that hold only formats and signatures.
var plumbingHeader = regexp.MustCompile(`(?i)^(MIME-|Content-|ARC-|X-Microsoft-Antispam|X-Gm-|Autocrypt)|Signature$`)

// readMailbox reads one message, or an mbox file of many.
func (e *extraction) readMailbox(file []byte) error {
	for _, text := range mailboxSeparator.Split(string(bytes.TrimPrefix(file, []byte("\ufeff"))), -1) {
		if text != "" {
			e.note("", e.readMessage([]byte(text)))
		}
	}
	return nil
}

func (e *extraction) readMessage(file []byte) error {
	letter, err := mail.CreateReader(bytes.NewReader(file))
	if err != nil && !message.IsUnknownCharset(err) {
		return e.readText(file) // It only begins as a message does.
	}
	for fields := letter.Header.Fields(); fields.Next(); {
		if value, _ := fields.Text(); !plumbingHeader.MatchString(fields.Key()) { // undecoded, if it must be
			e.note("", e.write(fields.Key()+": "+value+"\n"))
		}
	}
	for {
		part, err := letter.NextPart()
		if errors.Is(err, io.EOF) {
			return nil
		} else if part == nil {
			return err
		}
		var header mail.AttachmentHeader
		header.Set("Content-Type", part.Header.Get("Content-Type"))
		header.Set("Content-Disposition", part.Header.Get("Content-Disposition"))
		name, _ := header.Filename()
		read := (*extraction).read
		switch contentType, _, _ := header.ContentType(); contentType {
		case "text/html":
			read = (*extraction).readPage
		case "message/rfc822":
			read = (*extraction).readMessage
		case "application/pgp-signature", "application/pkcs7-signature", "application/x-pkcs7-signature":
			continue
		case "application/pgp-encrypted", "application/pkcs7-mime", "application/x-pkcs7-mime":
			return gapError(Password)
		}
		e.note("", e.write("\n"))
		e.member(name, part.Body, read)
	}
}
