package handouts

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A kept file's outline has only the lengths of some sentences, so it too may outlast an erasure. It is spread over a few handouts.
// Each has some runs in the place of a version, and in that of the erasures a tag for the outline and its number of sentences.

const runSize = 8

func headOfOutlines(resource item.ResourceID) Head { return headEnding(resource, "\x00runs") }

// NoteOutlines records those of a kept file. Without any, it records that every file may come from it.
func (r *Record) NoteOutlines(doc vault.Doc, outlines []revival.Outline) error {
	head := headOfOutlines(doc.Resource)
	if len(outlines) == 0 {
		return r.note(Handout{Origin{Doc: doc}, head})
	}
	var list []Handout
	for _, o := range outlines {
		var runs []byte
		for i, n := 0, min(len(o.Runs), maxRuns); i < n; i++ {
			runs = binary.BigEndian.AppendUint64(runs, uint64(o.Runs[i*len(o.Runs)/n]))
		}
		tag := crc32.ChecksumIEEE(runs)<<16 | uint32(min(o.Sentences, math.MaxUint16))
		for some := range slices.Chunk(runs, len(item.ID{})) {
			from := Origin{Doc: doc, Erasures: tag}
			copy(from.Version[:], some)
			list = append(list, Handout{from, head})
		}
	}
	return r.note(list...)
}

// Outlines are what is known of the files that the user has had of a document.
type Outlines struct {
	All []revival.Outline
	// Whole is set if each file has one, and Answered once the user has put a file that was like one all the same.
	Whole, Answered bool
}

// OutlinesOf returns those of a document.
func (r *Record) OutlinesOf(resource item.ResourceID) (out Outlines, _ error) {
	runs, lacking := map[uint32][]revival.Run{}, false
	err := r.each(headOfOutlines(resource), func(from Origin) {
		out.Answered, lacking = out.Answered || from.Inexact, lacking || !from.Inexact && from.Erasures == 0
		for packed := range slices.Chunk(from.Version[:], runSize) {
			if run := binary.BigEndian.Uint64(packed); run != 0 {
				runs[from.Erasures] = append(runs[from.Erasures], revival.Run(run))
			}
		}
	})
	for tag, some := range runs {
		out.All = append(out.All, revival.OutlineOfWords(int(uint16(tag)), some))
	}
	out.Whole = len(out.All) > 0 && !lacking
	return out, err
}

// NoteOutlinesAnswered sets [Outlines.Answered].
func (r *Record) NoteOutlinesAnswered(doc vault.Doc) error {
	return r.note(Handout{Origin{Doc: doc, Inexact: true}, headOfOutlines(doc.Resource)})
}
