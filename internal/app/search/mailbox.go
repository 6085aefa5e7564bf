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
// It returns the first gap.
func (s *Service) parseMailbox(ctx context.Context, doc *document, mailbox *bufio.Reader) (first reading) {
	var batch []filetext.Message
	var files [][]byte
	number := 0
	parse := func() (goOn bool) {
		for len(files) > 0 {
			texts, err := filetext.Extract(ctx, files...)
			if err != nil {
				return false
			}
			for i, text := range texts {
				if number++; batch[i].Size > filetext.MaxFile {
					text.Gap = filetext.TooLarge
				}
				r := parsedReading(text.Words, text)
				r.message = cmp.Or(r.message, new(schema.MailMessage))
				r.message.Number, r.message.Offset, r.message.Size = number, batch[i].Offset, batch[i].Size
				if first.skipped == "" && r.skipped != "" {
					first.skipped, first.skippedPart = r.skipped, strings.TrimSuffix(fmt.Sprintf("message %d: %s", number, r.skippedPart), ": ")
				}
				s.mu.Lock()
				goOn = s.collection.takePiece(doc, r)
				s.mu.Unlock()
				if !goOn {
					return false
				}
			}
			batch, files = batch[len(texts):], files[len(texts):]
		}
		return true
	}
	for m, err := range filetext.Messages(mailbox) {
		if err != nil {
			return reading{skipped: schema.SkippedUnavailable}
		}
		if batch, files = append(batch, m), append(files, m.Content); (len(batch) == batchFiles || m.Offset+m.Size-batch[0].Offset >= batchBytes) && !parse() {
			return first
		}
	}
	parse()
	return first
}
