package filetext

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
	"testing/iotest"
	"unicode/utf8"
)

var errNoHeaders = errors.New("it has no headers")

// entity is a message, or a part of one. Mail libraries refuse one that is malformed, or convert the bytes of its text parts.
type entity struct {
	// fields are the names and undecoded values of its headers.
	fields [][2]string
	body   []byte
	// charset is the first that the message names. Headers that are not in UTF-8 are taken to have it.
	charset string
	// cut is set for a part whose end is missing.
	cut error
}

var namedCharset = regexp.MustCompile(`(?im)^(?:Content-Type:.*|[ \t]+)charset\s*=\s*"?([\w-]+)`)

func openMessage(file []byte) (entity, error) {
	var charset string
	if !utf8.Valid(file) {
		if named := namedCharset.FindSubmatch(file[:min(len(file), maxHeaders)]); named != nil {
			charset = string(named[1])
		}
	}
	letter := entityOf(withoutPreamble(file), charset)
	if len(letter.fields) == 0 {
		return letter, errNoHeaders
	}
	return letter, nil
}

// entityOf takes a stray line between two headers to continue the first. Those after the last header begin the body.
func entityOf(source []byte, charset string) entity {
	var starts []int
	end, at := 0, 0
	for line := range bytes.Lines(source) {
		if fieldStart.Match(line) {
			starts, end = append(starts, at), at+len(line)
		}
		if starts == nil || isEmpty(line) {
			break
		} else if isFolded(line) && end == at {
			end += len(line)
		}
		at += len(line)
	}
	n := entity{body: bytes.TrimPrefix(bytes.TrimPrefix(source[end:], []byte("\r")), []byte("\n")), charset: charset}
	for i, next := range append(starts, end)[1:] {
		name, value, _ := strings.Cut(string(source[starts[i]:next]), ":")
		n.fields = append(n.fields, [2]string{textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(fold.ReplaceAllString(value, " "))})
	}
	return n
}

var fold = regexp.MustCompile(`\s*\n\s*`)

// get takes a header's name in its canonical form.
func (n entity) get(name string) string {
	for _, field := range n.fields {
		if field[0] == name {
			return field[1]
		}
	}
	return ""
}

// eachOfMessage visits the bodies and attachments of a message, with the bytes that were sent. Damage to one stops no other.
func (e *extraction) eachOfMessage(letter entity, visit visitor) (failure error) {
	var walk func(n entity, usual string, depth int) (goOn bool)
	walk = func(n entity, usual string, depth int) bool {
		kind, parameters, _ := n.parameters("Content-Type")
		if !strings.HasPrefix(kind, "multipart/") {
			return visit(e.memberOf(n, cmp.Or(kind, usual)))
		} else if depth == maxMultiparts {
			failure = gapError(TooLarge)
			return true
		}
		parts, closed := e.partsOf(n.body, parameters["boundary"])
		if !closed {
			failure = cmp.Or(failure, io.ErrUnexpectedEOF)
		}
		if usual = "text/plain"; parts == nil {
			return visit(e.memberOf(n, usual))
		} else if kind == "multipart/digest" {
			usual = "message/rfc822"
		}
		for i, source := range parts {
			part := entityOf(source, n.charset)
			if !closed && i == len(parts)-1 {
				part.cut = io.ErrUnexpectedEOF
			}
			if !walk(part, usual, depth+1) {
				return false
			}
		}
		return true
	}
	walk(letter, "text/plain", 0)
	return failure
}

// partsOf cuts a body at its boundary. What comes before the first part and after the last is kept aside.
func (e *extraction) partsOf(body []byte, boundary string) (parts [][]byte, closed bool) {
	start, at, dashed := 0, 0, []byte("--"+boundary)
	for line := range bytes.Lines(body) {
		rest, found := bytes.CutPrefix(line, dashed)
		if rest = bytes.TrimSpace(rest); found && boundary != "" && (len(rest) == 0 || string(rest) == "--") {
			if start == 0 {
				e.asideText(body[:at])
			} else {
				parts = append(parts, withoutLineEnd(body[start:at], bytes.HasSuffix(body[:start], []byte("\r\n"))))
			}
			if start = at + len(line); len(rest) > 0 {
				e.asideText(body[start:])
				return parts, true
			}
		}
		at += len(line)
	}
	if start > 0 {
		parts = append(parts, body[start:])
	}
	return parts, false
}

// withoutLineEnd takes off the one that belongs to the next boundary.
func withoutLineEnd(part []byte, hasReturn bool) []byte {
	if part = bytes.TrimSuffix(part, []byte("\n")); hasReturn {
		return bytes.TrimSuffix(part, []byte("\r"))
	}
	return part
}

func (e *extraction) memberOf(n entity, kind string) member {
	_, ofType, typeDoubt := n.parameters("Content-Type")
	disposition, ofFile, fileDoubt := n.parameters("Content-Disposition")
	description, descriptionDoubt := n.decode(n.get("Content-Description"))
	decode, encodingDoubt := e.transferDecoder(n.get("Content-Transfer-Encoding"))
	m := member{
		name: cmp.Or(ofFile["filename"], ofType["name"]), contentType: kind, attached: disposition != "inline",
		doubt: cmp.Or(typeDoubt, fileDoubt, descriptionDoubt, encodingDoubt), aside: description + " " + n.get("Content-Location"),
		open: func() (io.Reader, error) {
			content, err := decode(n.body)
			if err = cmp.Or(err, n.cut); err != nil {
				return io.MultiReader(bytes.NewReader(content), iotest.ErrReader(err)), nil
			}
			return bytes.NewReader(content), nil
		},
	}
	if strings.HasPrefix(kind, "text/") {
		m.charset, m.attached = ofType["charset"], disposition == "attachment"
	}
	return m
}

// readable returns a member's content in UTF-8, if it is text and its message names a known character set.
func (e *extraction) readable(m member, content []byte) []byte {
	if m.charset == "" || !slices.Contains([]kind{plainText, wideText, webPage, mailbox, unknown}, kindOf(content)) {
		return content
	}
	text, err := fromCharset(m.charset, content)
	e.doubt("", err)
	return text
}
