package pdf

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// Apart from what its pages draw, a PDF can have words only in strings and streams. PDFium gives those of the places
// that it knows. So every object is read here as well, and only the places that are known to have codes are left out.
var (
	// codeKeys have what is needed to find, draw or check something, dates, and the name of a program.
	codeKeys = strings.Fields(`DA DS Lang ID D Dest Names Limits NM M CreationDate ModDate LastModified Producer Creator CheckSum
		Registry Ordering CharSet FontFamily Panose ColorSpace CS OutputCondition OutputConditionIdentifier RegistryName Info Cert DigestValue O U OE UE Perms`)
	// markupKeys have XML or XHTML, and valueKeys a text that may be a stream if it is long.
	markupKeys, valueKeys = strings.Fields("RC RV Metadata"), strings.Fields("V DV JS Contents")
)

// Undrawn is what a PDF holds besides its pages' drawing.
type Undrawn struct {
	// Texts are values, comments, names and the like, and Markup those that are in XML.
	Texts, Markup []string
	// Files are the ones inside it, wherever they are attached.
	Files [][]byte
}

// ReadUndrawn parses a file in this process, so it is only for the work of a sandbox job. It unpacks no more than room bytes.
// If some of the file cannot be read, it returns the rest with [ErrDamaged].
func ReadUndrawn(content []byte, room int64) (_ Undrawn, err error) {
	w := undrawnWalk{room: room, seen: map[types.IndirectRef]bool{}}
	defer func() {
		if recover() != nil { // The library does that on some malformed files.
			err = ErrDamaged
		}
	}()
	config := model.NewStatelessConfiguration()
	config.Limits.MaxDecodeBytes = max(1, room)
	if w.doc, err = pdfcpu.Read(context.Background(), bytes.NewReader(content), config); err != nil || w.doc.Root == nil {
		return w.Undrawn, ErrDamaged
	}
	if w.queue = append(w.queue, keyed{"", *w.doc.Root}); w.doc.Info != nil {
		w.queue = append(w.queue, keyed{"", *w.doc.Info})
	}
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		w.visit(w.queue[0].key, w.queue[0].object)
	}
	return w.Undrawn, w.failure
}

type undrawnWalk struct {
	Undrawn
	doc     *model.Context
	queue   []keyed
	seen    map[types.IndirectRef]bool
	room    int64
	failure error
}

// keyed is an object, and the key that it is under.
type keyed struct {
	key    string
	object types.Object
}

// attachedKey stands for the keys under EF, whose streams are files.
const attachedKey = "/attached"

func (w *undrawnWalk) visit(key string, object types.Object) {
	switch object := object.(type) {
	case types.IndirectRef:
		if w.seen[object] {
			return
		}
		target, err := w.doc.Dereference(object)
		if w.seen[object] = true; err != nil {
			w.failure = ErrDamaged
		}
		w.queue = append(w.queue, keyed{key, target})
	case types.Array:
		for _, value := range object {
			w.visit(key, value)
		}
	case types.Dict:
		w.visitDict(key, object)
	case types.StreamDict:
		if w.visitDict(key, object.Dict); key == attachedKey {
			w.Files = append(w.Files, w.unpack(object))
		} else if key != "Contents" && (slices.Contains(markupKeys, key) || slices.Contains(valueKeys, key)) { // Those draw a page.
			w.keep(key, string(w.unpack(object)))
		}
	case types.StringLiteral, types.HexLiteral:
		if slices.Contains(codeKeys, key) {
			return
		} else if text, err := types.StringOrHexLiteral(object); err == nil && !strings.ContainsFunc(*text, isBinary) {
			w.keep(key, *text)
		}
	}
}

// isBinary reports whether a character shows that a string is a table or a signature.
func isBinary(r rune) bool { return r > 0 && r < '\t' }

func (w *undrawnWalk) visitDict(key string, dict types.Dict) {
	for _, inner := range slices.Sorted(maps.Keys(dict)) {
		if key == "EF" {
			w.visit(attachedKey, dict[inner])
		} else {
			w.visit(inner, dict[inner])
		}
	}
}

func (w *undrawnWalk) keep(key, text string) {
	if slices.Contains(markupKeys, key) {
		w.Markup = append(w.Markup, text)
	} else {
		w.Texts = append(w.Texts, text)
	}
}

func (w *undrawnWalk) unpack(stream types.StreamDict) []byte {
	if err := stream.DecodeWithLimit(max(1, w.room)); err != nil {
		w.failure = ErrDamaged
	}
	w.room -= int64(len(stream.Content))
	return stream.Content
}
