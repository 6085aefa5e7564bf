package filetext

import (
	"bufio"
	"bytes"
	"regexp"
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
		e.mail, err = letter.envelope()
		defer e.doubt("its date", err) // Any other gap matters more.
	}
	for _, field := range letter.fields {
		if !plumbingHeader.MatchString(field[0]) {
			value, doubt := letter.decode(field[1])
			e.note("", e.write(field[0]+": "+value+"\n"))
			e.doubt(field[0], doubt)
		}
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
func (n entity) envelope() (_ *Envelope, doubt error) {
	from, _ := n.decode(n.get("From"))
	subject, _ := n.decode(n.get("Subject"))
	date, doubt := dateOf(n.get("Date"))
	return &Envelope{clip(from, maxPartName), clip(subject, maxPartName), date}, doubt
}
