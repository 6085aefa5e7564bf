package filetext

import (
	"bufio"
	"bytes"

	"harborline/internal/base/lazyre"
)

// plumbingHeader matches the headers that hold only formats and signatures.
var plumbingHeader = lazyre.New(`(?i)^(MIME-|Content-|ARC-|X-Microsoft-Antispam|X-Gm-|Autocrypt)|Signature$`)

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
		e.doubt("", gapError(Damaged))
		return e.readText(file)
	}
	if e.mail == nil && len(e.within) == 0 {
		e.mail, err = letter.envelope()
		defer e.doubt("its date", err) // Any other gap matters more.
	}
	for name, raw := range letter.fields() {
		if !plumbingHeader.MatchString(name) {
			value, doubt := decodeHeader(raw)
			e.note("", e.write(name+": "+value+"\n"))
			e.doubt(name, doubt)
		}
	}
	for _, loose := range letter.outside() {
		e.asideText(loose.text)
	}
	return e.eachOfMessage(letter, func(m member) bool {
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

// envelope leaves undecoded what it must, and leaves out a date that is none. The doubt is about the date.
func (l message) envelope() (_ *Envelope, doubt error) {
	from, _ := decodeHeader(l.Header.Get("From"))
	subject, _ := decodeHeader(l.Header.Get("Subject"))
	date, doubt := dateOf(l.Header.Get("Date"))
	return &Envelope{clip(from, maxPartName), clip(subject, maxPartName), date}, doubt
}
