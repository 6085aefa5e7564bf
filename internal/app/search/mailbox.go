package search

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"strings"

	"harborline/internal/content/filetext"
	"harborline/schema"
)

// parseMailbox puts each message in the index by itself, a batch at a time, so that the file may be of any size.
func (r *reader) parseMailbox(ctx context.Context, t task, mailbox *bufio.Reader) (whole bool) {
	var (
		messages []filetext.Message
		files    [][]byte
		number   int
		// row is the mailbox's in d, and first its first gap.
		d     *draft
		row   *document
		first *gap
	)
	add := func(m filetext.Message, text filetext.Text) {
		if next := r.draftFor(t.shelf); next != d {
			d, row = next, next.begin(t.document)
			row.GoesOn = true
		}
		if number++; m.Size > filetext.MaxFile {
			text.Gap = filetext.TooLarge
		}
		kept := extractOf(text)
		kept.Message = cmp.Or(kept.Message, new(schema.MailMessage))
		kept.Message.Number, kept.Message.Offset, kept.Message.Size = number, m.Offset, m.Size
		if found := r.gapOf(text, d.addText(text.Words, kept)); first == nil && found != nil {
			first, found.Part = found, strings.TrimSuffix(fmt.Sprintf("message %d: %s", number, found.Part), ": ")
		} else if first != nil && text.HasPictures {
			first.HasPictures = true
		}
	}
	parse := func() (goOn bool) {
		for len(files) > 0 {
			texts, err := filetext.Extract(ctx, files...)
			if err != nil {
				return false
			}
			for i, text := range texts {
				if text, err = r.complete(ctx, text, files[i]); err != nil {
					return false
				}
				add(messages[i], text)
			}
			messages, files = messages[len(texts):], files[len(texts):]
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		return t.shelf.wants(&t.document)
	}
	for m, err := range filetext.Messages(mailbox) {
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
	if !parse() {
		return false
	}
	if row == nil {
		r.add(t, filetext.Text{}, true)
	} else {
		row.GoesOn, row.Gap = false, first
	}
	return true
}
