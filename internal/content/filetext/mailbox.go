package filetext

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
)

// IsMailbox reports whether a file that starts so is an mbox file.
func IsMailbox(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	return isSeparator(head) && kindOf(head) == mailbox
}

// IsMail reports whether a file that starts so is a message or an mbox file.
func IsMail(start *bufio.Reader) bool {
	head, _ := start.Peek(4 * headSize) // A failure comes again with the next read.
	return kindOf(head) == mailbox
}

func withoutSeparator(message []byte) []byte { return message[bytes.IndexByte(message, '\n')+1:] }

func isSeparator(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	return bytes.HasPrefix(text, []byte("From ")) && mailboxSeparator.Match(text[:bytes.IndexByte(text, '\n')+1])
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
			line, err := mailbox.ReadSlice('\n')
			if lineStart && m.Size > 0 && isSeparator(line) {
				if !yield(m, nil) {
					return
				}
				m = Message{Offset: m.Offset + m.Size}
			}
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
