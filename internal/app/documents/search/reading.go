package search

import (
	"bufio"
	"bytes"
	"context"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"

	"harborline/internal/content/filetext"
	"harborline/internal/content/wordindex"
	"harborline/schema"
)

// startReaders sets goroutines to work on the queues, which end when those are empty. The lock is held.
func (s *Service) startReaders() {
	c := &s.collection
	for most := min(max(runtime.GOMAXPROCS(0)/4, 1), maxReaders, len(c.toLoad)); s.loaders < most; s.loaders++ {
		s.Life.Go((&reader{Service: s, count: &s.loaders}).loadAll)
	}
	if s.parsers == 0 && len(c.toParse) > 0 { // With one, a process is left for a file that someone opens.
		s.parsers++
		s.Life.Go((&reader{Service: s, count: &s.parsers}).parseAll)
	}
	if s.loaders+s.parsers+s.redoers == 0 && len(c.toRedo) > 0 {
		s.redoers++
		s.Life.Go((&reader{Service: s, count: &s.redoers}).redoAll)
	}
}

// reader is one of those goroutines. It indexes by itself, and takes the lock only to fetch work and hand in whole batches.
type reader struct {
	*Service
	// count is that of its kind.
	count  *int
	drafts map[*shelf]*draft
	// since is when it last handed in, and full whether the collection was then.
	since time.Time
	full  bool
	// One that reads documents again has the scanner, and holds its batches until a document is whole.
	scanner filetext.Scanner
	held    []*batch
}

// next takes a document off a queue. If there is none and the reader is idle, it counts the reader out.
func (r *reader) next(pop func() (task, bool), idle bool) (task, bool) {
	if time.Since(r.since) > handInEvery {
		r.handIn()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	t, found := pop()
	if !found && idle {
		*r.count--
		r.startReaders()
	}
	return t, found
}

// handIn makes what has been read searchable, and has it stored.
func (r *reader) handIn() {
	batches := map[*shelf]*batch{}
	for sh, d := range r.drafts {
		batches[sh] = d.finish()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for sh, b := range batches {
		if r.held != nil {
			r.held = append(r.held, b)
			continue
		}
		sh.take(b)
		r.collection.queueRedoing(sh, b)
		r.changes.ring()
	}
	r.drafts, r.since, r.full = map[*shelf]*draft{}, time.Now(), r.collection.isFull()
	r.startReaders()
}

// draftFor returns one that has room.
func (r *reader) draftFor(sh *shelf) *draft {
	if d := r.drafts[sh]; d != nil && d.words.Fullness() >= 1 {
		r.handIn()
	}
	if r.drafts[sh] == nil {
		r.drafts[sh] = newDraft(sh.scope)
	}
	return r.drafts[sh]
}

func (r *reader) add(t task, text filetext.Text, parsed bool) {
	d := r.draftFor(t.shelf)
	doc := d.begin(t.document)
	var kept *extract
	if text.Words = t.asItReads(text.Words); parsed {
		kept = extractOf(text)
	}
	d.addText(text.Words, kept)
	doc.Gap = r.gapOf(text)
}

func (r *reader) gapOf(text filetext.Text) *gap {
	if text.Gap == "" {
		return nil
	}
	g := &gap{Reason: schema.SkipReason(text.Gap), Part: text.Part, HasPictures: text.HasPictures}
	if !g.mayPass() {
		g.ScannedBy = r.scanner
	}
	return g
}

func extractOf(text filetext.Text) *extract {
	kept := &extract{Words: snappy.Encode(nil, []byte(text.Words))}
	if text.Mail != nil {
		kept.Message = &schema.MailMessage{From: text.Mail.From, Subject: text.Mail.Subject, Date: text.Mail.Date.UTC()}
	}
	return kept
}

func (r *reader) skip(t task, reason schema.SkipReason) {
	if reason == isPicture {
		r.add(t, filetext.Text{Gap: filetext.NoText, HasPictures: true}, false)
		return
	} else if !slices.Contains([]schema.SkipReason{schema.SkippedOnlineOnly, schema.SkippedUnavailable, schema.SkippedIndexFull}, reason) {
		r.add(t, filetext.Text{Gap: filetext.Gap(reason)}, false)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	t.shelf.passOver(&t.document, reason)
}

func (r *reader) load(t task) (file []byte, mailbox *bufio.Reader, _ schema.SkipReason) {
	if r.full {
		return nil, nil, schema.SkippedIndexFull
	}
	return t.load()
}

// loadAll reads plain texts, and passes other files on to the parser.
func (r *reader) loadAll(ctx context.Context) {
	defer r.handIn()
	for ctx.Err() == nil {
		t, found := r.next(func() (task, bool) { return r.collection.toLoad.pop(unread) }, true)
		if !found {
			return
		}
		file, mailbox, skipped := r.load(t)
		if skipped != "" {
			r.skip(t, skipped)
		} else if text, plain := filetext.Plain(file); plain && mailbox == nil {
			r.add(t, text, false)
		} else {
			r.mu.Lock()
			r.collection.toParse.push(t.shelf, &t.document)
			r.mu.Unlock()
		}
		runtime.Gosched() // A live edit goes first.
	}
}

func (r *reader) parseAll(ctx context.Context) {
	defer r.handIn()
	var tasks []task
	var files [][]byte
	pop := func() (task, bool) { return r.collection.toParse.pop(unread) }
	for size := 0; ctx.Err() == nil; {
		for len(tasks) < batchFiles && size < batchBytes && ctx.Err() == nil {
			t, found := r.next(pop, len(tasks) == 0)
			if !found && len(tasks) == 0 {
				return
			} else if !found {
				break
			}
			file, mailbox, skipped := r.load(t)
			if skipped != "" {
				r.skip(t, skipped)
			} else if mailbox != nil {
				file = r.parseUnlessLone(ctx, t, mailbox)
			}
			if file != nil {
				tasks, files, size = append(tasks, t), append(files, file), size+len(file)
			}
		}
		texts, _ := filetext.ExtractForSearch(ctx, files...) // It fails only when the peer stops.
		for i, text := range texts {
			if filetext.IsMailbox(bufio.NewReader(bytes.NewReader(files[i]))) {
				r.addLone(tasks[i], len(files[i]), text)
			} else {
				r.add(tasks[i], text, true)
			}
			size -= len(files[i])
		}
		tasks, files = slices.Delete(tasks, 0, len(texts)), slices.Delete(files, 0, len(texts))
		r.handIn() // The next run may take long.
	}
}

// load returns a document's bytes, or a stream of them if it is a mailbox, or why it has none worth reading. It fetches nothing.
func (t task) load() (file []byte, mailbox *bufio.Reader, _ schema.SkipReason) {
	v, in := t.shelf.library.Vault, t.shelf.scope
	entry, _ := t.shelf.current(t.Resource)
	if entry.Scope, entry.Resource, entry.Version = in, t.Resource, t.Version; !v.AvailableOffline(entry) {
		return nil, nil, schema.SkippedOnlineOnly
	}
	content, err := v.Open(in, t.Resource, t.Version)
	if err != nil {
		return nil, nil, schema.SkippedUnavailable
	}
	stream := bufio.NewReader(content)
	if filetext.IsMailbox(stream) {
		return nil, stream, ""
	} else if content.Entry.Size <= filetext.MaxFile && startsAsPicture(stream) {
		return nil, nil, isPicture
	}
	file, gap, err := filetext.LoadForSearch(stream, content.Entry.Size)
	if err != nil {
		return nil, nil, schema.SkippedUnavailable
	}
	return file, nil, schema.SkipReason(gap)
}

func (t task) asItReads(text string) string {
	if slices.Contains([]string{".md", ".markdown", ""}, strings.ToLower(path.Ext(t.Path))) {
		return wordindex.WithoutMarkdown(text)
	}
	return text
}

// wording returns the text that was indexed, or nothing if it has left this device since.
func (t task) wording(kept extract) string {
	if kept.Words != nil {
		words, _ := snappy.Decode(nil, kept.Words) // It was authenticated.
		return string(words)
	} else if t.state != read {
		return ""
	}
	file, _, _ := t.load()
	text, _ := filetext.Plain(file)
	return t.asItReads(text.Words)
}
