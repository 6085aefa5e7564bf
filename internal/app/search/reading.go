package search

import (
	"bufio"
	"cmp"
	"context"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"

	"harborline/internal/content/filetext"
	"harborline/internal/content/wordindex"
	"harborline/schema"
)

// reading is what came of reading one document.
type reading struct {
	// words is nil if there are none.
	words       *wordindex.Prepared
	extract     []byte
	message     *schema.MailMessage
	skipped     schema.SkipReason
	skippedPart string
}

// startReaders sets goroutines to work on the queues, which end when those are empty. The lock is held.
func (s *Service) startReaders() {
	for most := min(max(runtime.GOMAXPROCS(0)/4, 1), maxReaders, len(s.collection.toLoad)); s.loaders < most; s.loaders++ {
		s.Life.Go(s.loadAll)
	}
	if s.parsers == 0 && len(s.collection.toParse) > 0 { // With one, a process is left for a file that someone opens.
		s.parsers++
		s.Life.Go(s.parseAll)
	}
}

// next takes a document off a queue. If there is none and the worker is idle, it counts the worker out.
func (s *Service) next(q *queue, workers *int, idle bool) *document {
	s.mu.Lock()
	defer s.mu.Unlock()
	doc := q.pop()
	if doc == nil && idle {
		*workers--
		s.startReaders()
	}
	return doc
}

func (s *Service) finish(doc *document, r reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collection.take(doc, r)
}

// loadAll reads plain texts, and passes other files on to the parser.
func (s *Service) loadAll(ctx context.Context) {
	for ctx.Err() == nil {
		doc := s.next(&s.collection.toLoad, &s.loaders, true)
		if doc == nil {
			return
		}
		file, mailbox, skipped := doc.load()
		if skipped != "" {
			s.finish(doc, reading{skipped: skipped})
		} else if text, plain := filetext.Plain(file); plain && mailbox == nil {
			s.finish(doc, newReading(doc.asItReads(text.Words), text))
		} else {
			s.mu.Lock()
			s.collection.toParse = append(s.collection.toParse, doc)
			s.mu.Unlock()
		}
		runtime.Gosched() // A live edit goes first.
	}
}

func (s *Service) parseAll(ctx context.Context) {
	var docs []*document
	var files [][]byte
	for size := 0; ctx.Err() == nil; {
		for len(docs) < batchFiles && size < batchBytes {
			doc := s.next(&s.collection.toParse, &s.parsers, len(docs) == 0)
			if doc == nil && len(docs) == 0 {
				return
			} else if doc == nil {
				break
			}
			if file, mailbox, skipped := doc.load(); skipped != "" {
				s.finish(doc, reading{skipped: skipped})
			} else if mailbox != nil {
				s.finish(doc, s.parseMailbox(ctx, doc, mailbox))
			} else {
				docs, files, size = append(docs, doc), append(files, file), size+len(file)
			}
		}
		texts, _ := filetext.Extract(ctx, files...) // It fails only when the peer stops.
		for i, text := range texts {
			s.finish(docs[i], parsedReading(docs[i].asItReads(text.Words), text))
			size -= len(files[i])
		}
		docs, files = slices.Delete(docs, 0, len(texts)), slices.Delete(files, 0, len(texts))
	}
}

func newReading(words string, text filetext.Text) reading {
	r := reading{skipped: schema.SkipReason(text.Gap), skippedPart: text.Part}
	if words != "" {
		if r.words = new(wordindex.Prepare(words)); r.words.Cut {
			r.skipped = cmp.Or(r.skipped, schema.SkippedTooLarge)
		}
	}
	return r
}

func parsedReading(words string, text filetext.Text) reading {
	r := newReading(words, text)
	if r.extract = slices.Clone(snappy.Encode(nil, []byte(words))); text.Mail != nil {
		r.message = &schema.MailMessage{From: text.Mail.From, Subject: text.Mail.Subject, Date: text.Mail.Date.UTC()}
	}
	return r
}

// load returns a document's bytes, or a stream of them if it is a mailbox, or why it has none worth reading. It fetches nothing.
func (doc *document) load() (file []byte, mailbox *bufio.Reader, _ schema.SkipReason) {
	v, in := doc.shelf.library.Vault, doc.shelf.scope
	entry, _ := doc.shelf.current(doc.resource)
	if entry.Scope, entry.Resource, entry.Version = in, doc.resource, doc.version; !v.AvailableOffline(entry) {
		return nil, nil, schema.SkippedOnlineOnly
	}
	content, err := v.Open(in, doc.resource, doc.version)
	if err != nil {
		return nil, nil, schema.SkippedUnavailable
	}
	stream := bufio.NewReader(content)
	if filetext.IsMailbox(stream) {
		return nil, stream, ""
	}
	file, gap, err := filetext.Load(stream, content.Entry.Size)
	if err != nil {
		return nil, nil, schema.SkippedUnavailable
	}
	return file, nil, schema.SkipReason(gap)
}

func (doc *document) asItReads(text string) string {
	if slices.Contains([]string{".md", ".markdown", ""}, strings.ToLower(path.Ext(doc.path))) {
		return wordindex.WithoutMarkdown(text)
	}
	return text
}

// wording returns the text that was indexed, or nothing if it has left this device since.
func (doc *document) wording(p *piece) string {
	if p.text == 0 {
		return ""
	} else if p.extract != nil {
		words, _ := snappy.Decode(nil, p.extract) // It has never left memory.
		return string(words)
	}
	file, _, _ := doc.load()
	text, _ := filetext.Plain(file)
	return doc.asItReads(text.Words)
}
