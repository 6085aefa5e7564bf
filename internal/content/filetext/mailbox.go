package filetext

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"regexp"
)

// IsMailbox reports whether a file that starts so is an mbox file.
func IsMailbox(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	return startsMessage(head) && kindOf(head) == mailbox
}

// IsMail reports whether a file that starts so is a message or an mbox file.
func IsMail(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	return kindOf(head) == mailbox
}

func withoutSeparator(message []byte) []byte {
	if startsMessage(message) {
		_, message, _ = bytes.Cut(message, []byte("\n"))
	}
	return message
}

const separatorStart = "From "

// separator matches the line before a message. Programs put anything after its first word, and a body's line may begin so too.
// So it must be bare, have a time and a year, or be followed by a message's headers.
var separator = regexp.MustCompile(`^From (\s*\n|\S* .*\d:\d\d.* \d{4}\b|.*\d{4}.*\d:\d\d:\d\d|` +
	`.*\n([!-9;-~]+:.*\n([ \t].*\n)*)*?(?i:From|To|Date|Subject|Received|Return-Path|Delivered-To|Message-ID|MIME-Version|(Content|X|ARC|DKIM)-[\w-]+):)`)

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
			if lineStart && m.Size > 0 && isAtMessage(mailbox) {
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
