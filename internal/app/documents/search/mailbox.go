package search

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"harborline/internal/content/filetext"
	"harborline/schema"
)

// mailboxRows puts each message of a mailbox in the index by itself.
type mailboxRows struct {
	*reader
	task   task
	number int
	// row is the mailbox's in draft. gap is its first, or else the first that may pass.
	draft       *draft
	row         *document
	gap         *gap
	hasPictures bool
}

func (b *mailboxRows) addMessage(m filetext.Message, text filetext.Text) {
	if next := b.draftFor(b.task.shelf); next != b.draft {
		b.draft, b.row = next, next.begin(b.task.document)
		b.row.GoesOn = true
	}
	if b.number++; m.Size > filetext.MaxFile {
		text.Gap = filetext.TooLarge
	}
	kept := extractOf(text)
	kept.Message = cmp.Or(kept.Message, new(schema.MailMessage))
	kept.Message.Number, kept.Message.Offset, kept.Message.Size = b.number, m.Offset, m.Size
	b.draft.addText(text.Words, kept)
	if found := b.gapOf(text); found != nil && (b.gap == nil || found.mayPass() && !b.gap.mayPass()) {
		b.gap, found.Part = found, strings.TrimSuffix(fmt.Sprintf("message %d: %s", b.number, found.Part), ": ")
	}
	b.hasPictures = b.hasPictures || text.HasPictures
}

func (b *mailboxRows) finish() {
	if b.row == nil {
		b.add(b.task, filetext.Text{}, true)
	} else if b.row.GoesOn, b.row.Gap = false, b.gap; b.gap != nil {
		b.gap.HasPictures = b.hasPictures
	}
}

// parseMailbox reads a batch of messages at a time, so that the file may be of any size.
func (r *reader) parseMailbox(ctx context.Context, t task, mailbox iter.Seq2[filetext.Message, error]) (whole bool) {
	var messages []filetext.Message
	var files [][]byte
	rows := mailboxRows{reader: r, task: t}
	parse := func() (goOn bool) {
		for len(files) > 0 {
			texts, err := filetext.ExtractForSearch(ctx, files...)
			if err != nil {
				return false
			}
			for i, text := range texts {
				if text.Gap == filetext.TooHard && t.Reading > 0 && !t.Gap.mayPass() { // What was read before stays.
					return false
				} else if text, err = r.complete(ctx, text, files[i]); err != nil {
					return false
				}
				rows.addMessage(messages[i], text)
			}
			messages, files = messages[len(texts):], files[len(texts):]
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		return t.shelf.wants(&t.document)
	}
	for m, err := range mailbox {
		if err != nil {
			r.skip(t, schema.SkippedUnavailable)
			return false
		} else if r.full {
			r.skip(t, schema.SkippedIndexFull)
			return false
		}
		if messages, files = append(messages, m), append(files, m.Content); (len(messages) == batchFiles || m.Offset+m.Size-messages[0].Offset >= batchBytes) && !parse() {
			return false
		}
	}
	if whole = parse(); whole {
		rows.finish()
	}
	return whole
}

// parseUnlessLone returns a mailbox's message if it has only one, as a copy of a hit does. That can share a process with other files.
func (r *reader) parseUnlessLone(ctx context.Context, t task, mailbox *bufio.Reader) (lone []byte) {
	next, stop := iter.Pull2(filetext.Messages(mailbox))
	defer stop()
	m, err, more := next()
	if _, end := mailbox.Peek(1); err == nil && errors.Is(end, io.EOF) && m.Size <= filetext.MaxFile {
		return m.Content
	}
	r.parseMailbox(ctx, t, func(yield func(filetext.Message, error) bool) {
		for more && yield(m, err) {
			m, err, more = next()
		}
	})
	return nil
}

// addLone takes the text of such a mailbox.
func (r *reader) addLone(t task, size int, text filetext.Text) {
	rows := mailboxRows{reader: r, task: t}
	rows.addMessage(filetext.Message{Size: int64(size)}, text)
	rows.finish()
}
