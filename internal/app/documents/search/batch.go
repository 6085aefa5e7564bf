package search

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/app/documents/search/sealeddir"
	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// batch is some documents of one scope, with the index of their words. It is stored as one file, and then only its rows' states change.
// One with no index lists documents that have not been read, and is never stored.
type batch struct {
	table
	index *wordindex.Segment
	// encoded is the index until it has a file.
	encoded []byte
	file    string
	// live counts the rows that are not dropped. stale is set if those that are must leave the disk now.
	live  int
	stale bool
}

// table is a segment's label, and all that memory has of its documents.
type table struct {
	Edition int
	Scope   vault.Scope
	Rows    []document
	// Stamps has one for each text, up to the last that is mail.
	Stamps []stamp
}

// document is a version of one.
type document struct {
	_        struct{} `cbor:",toarray"`
	Resource item.ResourceID
	Version  item.ID
	Path     string
	name     wordindex.Line
	// Dated is the file's own date, if it brought one.
	Written, Dated int64
	Gap            *gap
	// First and Texts say which of the batch's texts it has once it is read: one, or one for each message of a mailbox.
	First, Texts int32
	// Reading counts the times that this version had been read before. The disk may still have those rows.
	Reading int32
	// GoesOn is set for a mailbox whose later messages are in another row.
	GoesOn bool
	// IsCopy is set for a conflict copy that shows a version of another document.
	IsCopy bool
	state  state
}

// gap says why some of a document's text is not in the index.
type gap struct {
	_      struct{} `cbor:",toarray"`
	Reason schema.SkipReason
	Part   string
	// ScannedBy is what has read its pictures, if it has any. pause is how long its next reading waits, if the last has failed since the start.
	HasPictures bool
	ScannedBy   filetext.Scanner
	pause       time.Duration
}

// stamp is what a query needs of a message. Its number is zero unless it is in a mailbox.
type stamp struct {
	_      struct{} `cbor:",toarray"`
	Dated  int64
	Number int32
	IsMail bool
}

// extract is stored for a text that took the parser. Other texts are read again for their snippets.
type extract struct {
	_ struct{} `cbor:",toarray"`
	// Words are compressed.
	Words   []byte
	Message *schema.MailMessage
}

type state uint8

const (
	dropped state = iota
	unread
	// passedOver is for a reason that may pass, and so is not stored.
	passedOver
	read
)

// decoding takes names as their writers gave them.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // The options are valid.

// place is a row of a batch.
type place struct {
	*batch
	row int
}

func (at place) doc() *document { return &at.Rows[at.row] }

// stampOf also answers for a text that is no message.
func (at place) stampOf(text int) stamp {
	if uint(text) < uint(len(at.Stamps)) && at.Stamps[text].IsMail {
		return at.Stamps[text]
	}
	return stamp{Dated: at.doc().Dated}
}

// firstMessage returns the number of a row's first message, or zero.
func (at place) firstMessage() int32 { return at.stampOf(int(at.doc().First)).Number }

func (at place) drop() {
	at.doc().state = dropped
	at.live--
}

func decodeBatch(encoded io.ReaderAt, size int64) (*batch, error) {
	index, label, err := wordindex.Open(encoded, size)
	b := &batch{index: index}
	if err == nil {
		err = decoding.Unmarshal(label, &b.table)
	}
	if err == nil && b.Edition != edition {
		err = store.ErrFormat
	}
	for i := range b.Rows {
		b.Rows[i].name = wordindex.NewLine(b.Rows[i].Path)
	}
	return b, err
}

func loadBatch(dir *sealeddir.Dir, name string) (*batch, error) {
	f, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // It was only read.
	b, err := decodeBatch(f, f.Size())
	b.file = name
	return b, err
}

// with lends out the encoding of a batch's index.
func (b *batch) with(dir *sealeddir.Dir, use func(io.ReaderAt) error) error {
	if b.file == "" {
		return use(bytes.NewReader(b.encoded))
	}
	f, err := dir.Open(b.file)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }() // It was only read.
	return use(f)
}

// draft is a batch in the making.
type draft struct {
	table
	words wordindex.Builder
}

func newDraft(in vault.Scope) *draft { return &draft{table: table{Edition: edition, Scope: in}} }

func (d *draft) setStamp(text int, s stamp) {
	if s.IsMail {
		d.Stamps = append(append(d.Stamps, make([]stamp, text-len(d.Stamps))...), s)
	}
}

// begin adds a row, to which addText then adds.
func (d *draft) begin(doc document) *document {
	doc.First, doc.Texts, doc.Gap = int32(d.words.Len()), 0, nil
	d.Rows = append(d.Rows, doc)
	return &d.Rows[len(d.Rows)-1]
}

// addText adds a text to the last row. kept may be nil.
func (d *draft) addText(words string, kept *extract) {
	doc := &d.Rows[len(d.Rows)-1]
	doc.Texts++
	if kept == nil {
		d.words.Add(words, nil)
		return
	}
	if m := kept.Message; m != nil {
		dated := m.Date
		if dated.IsZero() {
			dated = time.UnixMicro(doc.Dated)
		}
		d.setStamp(d.words.Len(), stamp{Dated: dated.UnixMicro(), Number: int32(m.Number), IsMail: true})
	}
	note, _ := cbor.Marshal(kept) // It has nothing that cannot be encoded.
	d.words.Add(words, note)
}

// addFrom takes in some rows of a batch, which must be in its order.
func (d *draft) addFrom(dir *sealeddir.Dir, from *batch, rows []document) error {
	var keep wordindex.Found
	next := d.words.Len()
	for _, doc := range rows {
		keep = append(append(keep, make([]bool, int(doc.First)-len(keep))...), slices.Repeat([]bool{true}, int(doc.Texts))...)
		for i, s := range from.Stamps[min(int(doc.First), len(from.Stamps)):min(len(keep), len(from.Stamps))] {
			d.setStamp(next+i, s)
		}
		doc.First, next = int32(next), next+int(doc.Texts)
		d.Rows = append(d.Rows, doc)
	}
	return from.with(dir, func(encoded io.ReaderAt) error { return d.words.AddFrom(from.index, encoded, keep) })
}

// finish returns the batch, with no row live yet.
func (d *draft) finish() *batch {
	label, _ := cbor.Marshal(d.table) // It has nothing that cannot be encoded.
	encoded := d.words.Encode(label)
	b, err := decodeBatch(bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		panic(err) // It has never left memory.
	}
	b.encoded = encoded
	return b
}
