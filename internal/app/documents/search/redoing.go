package search

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"harborline/internal/content/filetext"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Some documents are read a second time, when there is nothing else to read and with no search waiting:
// those with pictures, and those that were too hard, since the machine may only have been busy.

func (s *Service) findScanner() {
	s.findingScanner.Do(func() {
		scanner, err := filetext.UsersScanner(s.Life.Ctx)
		s.Life.LogFailure("looking for Tesseract", err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.collection.scanner = scanner
	})
}

// awaits reports whether a document has pictures that a scanner has yet to read. The gap may be nil.
func (g *gap) awaits(scanner filetext.Scanner) bool {
	return g != nil && g.HasPictures && scanner != "" && g.ScannedBy != scanner && g.pause == 0
}

// mayPass reports whether reading has failed for a reason that may not last. The gap may be nil.
func (g *gap) mayPass() bool { return g != nil && g.Reason == schema.SkippedTooHard }

// queueRedoing takes the rows of a batch that may give more.
func (c *collection) queueRedoing(sh *shelf, b *batch) {
	for row := range b.Rows {
		if doc := &b.Rows[row]; doc.Gap.awaits(c.scanner) || doc.Gap.mayPass() {
			c.toRedo.push(sh, doc)
		}
	}
}

// postponed is a document whose second reading has failed.
type postponed struct {
	queued
	due time.Time
}

// postpone has a document read once more, after a pause that is much longer than the last one and the failed try.
func (c *collection) postpone(sh *shelf, doc *document, spent time.Duration) {
	doc.Gap.pause = max(pauseGrowth*spent, firstPause)
	c.postponed = append(c.postponed, postponed{queued{sh, doc.Resource, doc.Version}, time.Now().Add(doc.Gap.pause)})
}

func (c *collection) queueDue() {
	c.postponed = slices.DeleteFunc(c.postponed, func(p postponed) bool {
		isDue := time.Now().After(p.due)
		if isDue {
			c.toRedo = append(c.toRedo, p.queued)
		}
		return isDue
	})
}

func (r *reader) redoAll(ctx context.Context) {
	for ctx.Err() == nil {
		t, found := r.next(func() (task, bool) {
			if r.scanner = r.collection.scanner; r.loaders+r.parsers > 0 {
				return task{}, false
			}
			return r.collection.toRedo.pop(read)
		}, true)
		if !found {
			return
		}
		r.held = []*batch{}
		t.Reading++
		began := time.Now()
		whole := r.redo(ctx, t)
		r.handIn()
		r.mu.Lock()
		if whole && t.shelf.wants(&t.document) {
			t.shelf.replace(t.Resource, r.held)
			r.changes.ring()
		}
		if at, _ := t.shelf.find(t.Resource); t.shelf.wants(&t.document) && (at.doc().Gap.mayPass() || !whole && at.doc().Gap != nil) {
			r.collection.postpone(t.shelf, at.doc(), time.Since(began)+cmp.Or(t.Gap, new(gap)).pause)
		}
		r.mu.Unlock()
	}
}

// replace gives a document other rows, of which each has a batch to itself.
func (sh *shelf) replace(resource item.ResourceID, batches []*batch) {
	sh.drop(resource)
	for _, b := range batches {
		sh.admit(place{b, 0})
	}
	sh.batches = append(sh.batches, batches...)
}

// redo reports whether it has read all of a document.
func (r *reader) redo(ctx context.Context, t task) (whole bool) {
	file, mailbox, skipped := r.load(t)
	text := filetext.Text{Gap: filetext.NoText, HasPictures: true}
	switch {
	case mailbox != nil:
		return r.parseMailbox(ctx, t, filetext.Messages(mailbox))
	case skipped == isPicture:
		content, err := t.shelf.library.Vault.Open(t.shelf.scope, t.Resource, t.Version)
		if err != nil {
			return false
		} else if file, err = io.ReadAll(content); err != nil {
			return false
		}
	case skipped != "":
		return false
	default:
		texts, err := filetext.ExtractForSearch(ctx, file)
		if err != nil || texts[0].Gap == filetext.TooHard { // What was read before stays.
			return false
		}
		text = texts[0]
	}
	text, err := r.complete(ctx, text, file)
	r.add(t, text, true)
	return err == nil
}

// complete adds the words of pictures, in a reader that has a scanner.
func (r *reader) complete(ctx context.Context, text filetext.Text, file []byte) (filetext.Text, error) {
	if r.scanner == "" || !text.HasPictures {
		return text, nil
	}
	return r.scanner.Complete(ctx, text, file)
}

// isPicture is how [task.load] tells a picture from other files with no text.
const isPicture schema.SkipReason = "picture"

func startsAsPicture(stream *bufio.Reader) bool {
	head, _ := stream.Peek(stream.Size()) // A failure comes again with the next read.
	return filetext.IsPicture(head)
}
