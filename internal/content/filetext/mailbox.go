package filetext

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"slices"

	"harborline/internal/base/lazyre"
)

var (
	// preamble matches what programs store before a message's headers, besides its separator. Apple Mail begins with the length.
	preamble = lazyre.New(`^(\s*\n)?(>From .*\n)*(\d+ *\r?\n)?`)
	// fieldStart matches the name of a header, and programsField one that only a mail program writes.
	fieldStart    = lazyre.New(`^[!-9;-~]+:`)
	programsField = lazyre.New(`(?i)^(MIME-Version|Received|Delivered-To|Return-Path|Message-ID|Content-Type):`)
)

// isMail reports whether a file begins with headers, of which one is a mail program's. A typed memo with From and To is plain text.
// After a line that is no header, or far from the start, it takes two different ones.
func isMail(file []byte) bool {
	var other []byte
	at, strays := 0, false
	for line := range bytes.Lines(withoutPreamble(file[:min(len(file), maxHeaders)])) {
		switch name := fieldStart.Find(line[:min(len(line), maxPartName)]); {
		case programsField.Match(name):
			if !strays && at < 4*headSize || other != nil && !bytes.EqualFold(name, other) {
				return true
			}
			other = name
		case name != nil, isFolded(line):
		case at == 0, isEmpty(line):
			return false
		default:
			strays = true
		}
		at += len(line)
	}
	return false
}

func isFolded(line []byte) bool { return line[0] == ' ' || line[0] == '\t' }

func isEmpty(line []byte) bool { return len(bytes.TrimRight(line, "\r\n")) == 0 }

// IsMailbox reports whether a file that starts so is an mbox file.
func IsMailbox(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	if !startsMessage(withoutBlankStart(head)) {
		return false
	}
	headers := withoutPreamble(head)
	goOn := len(head) == 4*headSize && fieldStart.Match(headers) && !slices.ContainsFunc(slices.Collect(bytes.Lines(headers)), isEmpty)
	return kindOf(head) == mailbox || goOn
}

// IsMail reports whether a file that starts so is a message or an mbox file.
func IsMail(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	return kindOf(head) == mailbox || IsMailbox(start)
}

func withoutBlankStart(text []byte) []byte { return bytes.TrimLeft(text, "\ufeff\r\n") }

func withoutSeparator(message []byte) []byte {
	if rest := withoutBlankStart(message); startsMessage(rest) {
		_, message, _ = bytes.Cut(rest, []byte("\n"))
	}
	return message
}

func withoutPreamble(message []byte) []byte {
	if message = withoutBlankStart(message); bytes.HasPrefix(message, []byte(separatorStart)) {
		_, message, _ = bytes.Cut(message, []byte("\n"))
	}
	return message[len(preamble.Find(message[:min(len(message), headSize)])):]
}

const separatorStart = "From "

// separator matches the line before a message. Programs put anything after its first word, and a body's line may begin so too.
// So it must be bare, have a time and a year, or be followed by a message's headers.
var separator = lazyre.New(`^From (\s*\n|\S* .*\d:\d\d.* \d{4}\b|.*\d{4}.*\d:\d\d:\d\d|` +
	`.*\n(>From .*\n)*([!-9;-~]+:.*\n([ \t].*\n)*)*?(?i:From|To|Date|Subject|Received|Return-Path|Delivered-To|Message-ID|MIME-Version|(Content|X|ARC|DKIM)-[\w-]+):)`)

func startsMessage(text []byte) bool {
	return separator.Match(bytes.TrimPrefix(text[:min(len(text), 4*headSize)], []byte("\ufeff")))
}

func isAtMessage(mailbox *bufio.Reader) bool {
	if next, _ := mailbox.Peek(len(separatorStart)); string(next) != separatorStart {
		return false
	}
	next, _ := mailbox.Peek(4 * headSize) // A failure comes again with the next read.
	return startsMessage(next)
}

// Message is one of an mbox file, with the line that comes before it.
type Message struct {
	Offset, Size int64
	// Content is cut off at [MaxFile].
	Content []byte
}

// Messages cuts an mbox file of any size into its messages. It parses none of them.
func Messages(mailbox *bufio.Reader) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		var m Message
		for lineStart := true; ; {
			if lineStart && isAtMessage(mailbox) && len(withoutBlankStart(m.Content)) > 0 {
				if !yield(m, nil) {
					return
				}
				m = Message{Offset: m.Offset + m.Size}
			}
			line, err := mailbox.ReadSlice('\n')
			m.Content, m.Size = append(m.Content, line[:min(len(line), MaxFile-len(m.Content))]...), m.Size+int64(len(line))
			if lineStart = err == nil; errors.Is(err, io.EOF) {
				yield(m, nil)
				return
			} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
				yield(Message{}, err)
				return
			}
		}
	}
}
