package search

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// collection is what is known of the documents of the scopes that have been searched.
type collection struct {
	shelves map[vault.Scope]*shelf
	index   wordindex.Index
	// extracts is the bytes of all the documents' extracts.
	extracts int
	// toLoad and toParse are the unread documents. The last is taken first, so that a fresh edit passes a backlog.
	toLoad, toParse queue
}

// shelf is the documents of one scope.
type shelf struct {
	scope     vault.Scope
	library   Library
	documents map[item.ResourceID]*document
	unread    int
	// outOfReach are those whose content was not here when it was tried. No event says that it has come.
	outOfReach map[*document]struct{}
}

// document is the current version of one. What comes before state never changes.
type document struct {
	shelf    *shelf
	resource item.ResourceID
	version  item.ID
	path     string
	name     wordindex.Line
	// dated is the file's own date, if it brought one.
	written, dated int64

	state state
	// pieces has its text, if any, or that of each message of a mailbox. It only grows.
	pieces      []piece
	skipped     schema.SkipReason
	skippedPart string
}

// piece is a text that can be a hit.
type piece struct {
	text wordindex.TextID
	// extract is the compressed words of a file that took the parser. Other texts are read again for their snippets.
	extract []byte
	// message is set for mail. Its number is zero unless it is in a mailbox.
	message *schema.MailMessage
}

// noPiece stands for the pieces of a document that is matched by its name alone.
var noPiece = []piece{{}}

func (p *piece) number() int {
	if p.message == nil {
		return 0
	}
	return p.message.Number
}

func (doc *document) dateOf(p *piece) time.Time {
	if p.message != nil && !p.message.Date.IsZero() {
		return p.message.Date
	}
	return time.UnixMicro(doc.dated)
}

type state uint8

const (
	unread state = iota
	read
	dropped
)

// queue is a stack of documents, some of which may have been dropped since.
type queue []*document

func (q *queue) pop() *document {
	for len(*q) > 0 {
		last := len(*q) - 1
		doc := (*q)[last]
		if *q = slices.Delete(*q, last, last+1); doc.state == unread {
			return doc
		}
	}
	*q = nil
	return nil
}

// current returns a document's current version, unless it is deleted, erased, set aside or may not be read.
func (sh *shelf) current(resource item.ResourceID) (vault.Entry, bool) {
	entry, err := sh.library.Vault.Stat(sh.scope, resource, item.ID{})
	return entry, err == nil && !entry.Deleted
}

func (c *collection) unreadIn(in vault.Scope) int {
	if sh := c.shelves[in]; sh != nil {
		return sh.unread
	}
	return 0
}

// open lists a scope, unless it has a shelf. If it has, what was out of reach is tried again.
func (c *collection) open(in vault.Scope, library Library) error {
	if sh := c.shelves[in]; sh != nil {
		c.retry(sh)
		return nil
	}
	listing, err := library.Vault.ListUnder(in, "")
	if err != nil {
		return err
	}
	entries := listing.Entries
	if c.shelves == nil {
		c.shelves = map[vault.Scope]*shelf{}
	}
	sh := &shelf{scope: in, library: library, documents: make(map[item.ResourceID]*document, len(entries)), outOfReach: map[*document]struct{}{}}
	c.shelves[in] = sh
	queued := len(c.toLoad)
	for _, entry := range entries {
		c.add(sh, entry)
	}
	slices.SortFunc(c.toLoad[queued:], func(a, b *document) int { return cmp.Compare(a.written, b.written) })
	return nil
}

func (c *collection) retry(sh *shelf) {
	tried := 0
	for doc := range sh.outOfReach {
		if tried++; tried > maxRetries {
			if held, _ := sh.library.Node.Latest.Document(sh.scope.Space, doc.resource); held.Partial {
				continue
			}
		}
		if entry, ok := sh.current(doc.resource); ok && !entry.Locked && sh.library.Vault.AvailableOffline(entry) {
			c.drop(doc)
			c.add(sh, entry)
		}
	}
}

// refresh drops the scopes that are no longer readable, and replaces the documents that have changed.
func (c *collection) refresh(readable map[vault.Scope]Library, changed map[address]struct{}) {
	for in, sh := range c.shelves {
		if readable[in] == sh.library {
			continue
		}
		for _, doc := range sh.documents {
			c.drop(doc)
		}
		delete(c.shelves, in)
	}
	for at := range changed {
		sh := c.shelves[at.scope]
		if sh == nil {
			continue
		}
		doc := sh.documents[at.resource]
		entry, exists := sh.current(at.resource)
		if doc != nil && exists && doc.version == entry.Version {
			continue
		} else if doc != nil {
			c.drop(doc)
		}
		if exists {
			c.add(sh, entry)
		}
	}
	for _, q := range []*queue{&c.toLoad, &c.toParse} {
		*q = slices.DeleteFunc(*q, func(doc *document) bool { return doc.state == dropped })
	}
}

func (c *collection) add(sh *shelf, entry vault.Entry) {
	doc := &document{
		shelf: sh, resource: entry.Resource, version: entry.Version,
		path: entry.Path, name: wordindex.NewLine(entry.Path), written: entry.Written.UnixMicro(), dated: entry.Time.UnixMicro(),
	}
	sh.documents[doc.resource], c.toLoad = doc, append(c.toLoad, doc)
	sh.unread++
}

func (c *collection) drop(doc *document) {
	if doc.state == unread {
		doc.shelf.unread--
	}
	for _, p := range doc.pieces {
		c.index.Remove(p.text)
		c.extracts -= len(p.extract)
	}
	doc.state, doc.pieces = dropped, nil
	delete(doc.shelf.documents, doc.resource)
	delete(doc.shelf.outOfReach, doc)
}

// take puts what has been read of a document in the index, unless the document has gone meanwhile.
func (c *collection) take(doc *document, r reading) {
	if doc.state != unread {
		return
	}
	if c.takePiece(doc, r); doc.skipped == "" {
		doc.skipped, doc.skippedPart = r.skipped, r.skippedPart
	}
	doc.state = read
	doc.shelf.unread--
	if r.skipped == schema.SkippedOnlineOnly || r.skipped == schema.SkippedUnavailable {
		doc.shelf.outOfReach[doc] = struct{}{}
	}
}

// takePiece adds a text to a document that is being read. It reports whether there is any use in reading on.
func (c *collection) takePiece(doc *document, r reading) bool {
	switch {
	case doc.state != unread:
		return false
	case r.words == nil:
	case c.index.Size()+c.extracts > maxIndex:
		doc.skipped = schema.SkippedIndexFull
		return false
	default:
		doc.pieces = append(doc.pieces, piece{c.index.Add(*r.words), r.extract, r.message})
		c.extracts += len(r.extract)
	}
	return true
}
