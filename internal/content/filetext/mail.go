package filetext

import (
	"bufio"
	"bytes"
	"regexp"
	"time"

	"github.com/emersion/go-message/mail"
)

// plumbingHeader matches the headers that hold only formats and signatures.
var plumbingHeader = regexp.MustCompile(`(?i)^(MIME-|Content-|ARC-|X-Microsoft-Antispam|X-Gm-|Autocrypt)|Signature$`)

// readMailbox reads one message, or an mbox file of many.
func (e *extraction) readMailbox(file []byte) error {
	for m, err := range Messages(bufio.NewReader(bytes.NewReader(file))) {
		if text := withoutSeparator(m.Content); len(text) > 0 {
			err = e.readMessage(text)
		}
		e.note("", err)
	}
	return nil
}

func (e *extraction) readMessage(file []byte) error {
	letter, err := openMessage(file)
	if err != nil {
		return e.readText(file) // It only begins as a message does.
	}
	if e.mail == nil && len(e.within) == 0 {
		e.mail = envelopeOf(letter.Header)
	}
	for fields := letter.Fields(); fields.Next(); {
		if value, _ := fields.Text(); !plumbingHeader.MatchString(fields.Key()) { // undecoded, if it must be
			e.note("", e.write(fields.Key()+": "+value+"\n"))
		}
	}
	return eachOfMessage(letter, func(m member) bool {
		read := (*extraction).read
		switch m.contentType {
		case "text/html":
			read = (*extraction).readPage
		case "message/rfc822":
			read = (*extraction).readMessage
		case "application/pgp-signature", "application/pkcs7-signature", "application/x-pkcs7-signature":
			return true
		case "application/pgp-encrypted", "application/pkcs7-mime", "application/x-pkcs7-mime":
			e.note("", gapError(Password))
			return false
		}
		e.note("", e.write("\n"))
		e.member(m, read)
		return true
	})
}

// envelopeOf leaves undecoded what it must, and leaves out a date that is none.
func envelopeOf(header mail.Header) *Envelope {
	from, _ := header.Text("From")
	subject, _ := header.Subject()
	date, _ := header.Date()
	if !isDate(date) {
		date = time.Time{}
	}
	return &Envelope{clip(from, maxPartName), clip(subject, maxPartName), date}
}

// isDate reports whether JSON can carry a time.
func isDate(t time.Time) bool { return t.UTC().Year() >= 1 && t.UTC().Year() <= 9999 }
