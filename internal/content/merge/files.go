// Package merge combines two edits of a text that were made apart, or says that it cannot.
//
// The result of [Files] depends only on the texts, never on which of them is "ours", so
// peers that merge the same versions get the same bytes. Nothing is converted or
// normalized: any encoding that keeps ASCII's line feed passes through exactly.
package merge

import (
	"bytes"
	"path"
	"slices"
	"strings"
)

// Files merges a and b, two saves of the named file that were both made from
// base. It reports false, with no text, unless all of these hold:
//
//  1. All three are text, in a format that can be edited piece by piece.
//  2. No paragraph, and outside prose no line, was changed by both in different ways.
//     It is sure where each of those paragraphs ends, and which of several like lines each change is to.
//  3. Nothing that one side cut would come back through the other side's changes. That goes for single words too, as [Cuts] says.
//  4. The result has one encoding and one kind of line end, and is well formed if its format has a grammar.
func Files(name string, base, a, b []byte) (text []byte, clean bool) {
	return files(name, base, a, b, false)
}

// Favouring is for prose that [Files] cannot merge. It returns winner with those
// of other's changes that conflict with nothing, as [blend] says. If that breaks rule 1 or 4, it returns winner as it is.
func Favouring(name string, base, winner, other []byte) []byte {
	if text, clean := files(name, base, winner, other, true); clean {
		return text
	}
	return winner
}

func files(name string, base, a, b []byte, favourA bool) (text []byte, clean bool) {
	if !Mergeable(base) || !Mergeable(a) || !Mergeable(b) { // 1
		return nil, false
	}
	switch {
	case bytes.Equal(a, b), bytes.Equal(base, b):
		return a, true
	case bytes.Equal(base, a):
		return b, true
	}
	ext := extension(name)
	var merged string
	if IsProse(name) && favourA {
		merged, clean = newBlend(string(base), string(a), string(b)).text(), true
	} else if IsProse(name) { // 2 and 3
		merged, clean = byParagraphs(string(base), string(a), string(b))
	} else if merged, clean = byLines(string(base), string(a), string(b)); clean && !slices.Contains(recordExtensions, ext) {
		// Any other file may hold prose that is wrapped over several lines.
		_, clean = byParagraphs(string(base), string(a), string(b))
	}
	undoes := func(side []byte) bool { return CutsOf(string(base), string(side), false).In(merged) > 0 }
	if blended := favourA && IsProse(name); !blended && (undoes(a) || undoes(b)) { // 3
		return nil, false
	}
	text = []byte(merged)
	if !clean || !sameEncoding(base, a, b) || mixesLineEnds(text) && !mixesLineEnds(a) && !mixesLineEnds(b) || !wellFormed(ext, a, b, text) { // 4
		return nil, false
	}
	return text, true
}

var (
	// In prose one line is often a whole paragraph.
	proseExtensions = []string{".md", ".markdown", ".txt", ".text", ".rst", ".adoc", ".org", ""}
	// In these formats no sentence runs from one line to the next.
	recordExtensions = []string{".csv", ".tsv", ".json", ".geojson", ".jsonl", ".ndjson"}
	// These formats look like text, but hold byte offsets or tables that the rest refers to.
	opaqueStarts = []string{"%PDF-", "%!PS", `{\rtf`}
)

func extension(name string) string { return strings.ToLower(path.Ext(name)) }

// IsProse reports whether a file of that name is merged by paragraphs.
func IsProse(name string) bool { return slices.Contains(proseExtensions, extension(name)) }

// Mergeable reports whether [Files] could merge a file with this content.
func Mergeable(content []byte) bool {
	return IsText(content) && !slices.ContainsFunc(opaqueStarts, func(start string) bool { return bytes.HasPrefix(content, []byte(start)) })
}

// byLines merges whole lines. An insertion right next to a line that the other side changed is a conflict.
func byLines(base, a, b string) (string, bool) {
	return weave(lines(base), lines(a), lines(b), func(first, second change) bool {
		return first.isInsertion() || second.isInsertion()
	})
}

// byParagraphs merges whole paragraphs, and never makes one that neither side has.
func byParagraphs(base, a, b string) (string, bool) {
	old, ofA, ofB := paragraphs(base), paragraphs(a), paragraphs(b)
	fromA, fromB := withoutCutMoves(old, ofA, ofB), withoutCutMoves(old, ofB, ofA)
	merged, clean := weave(old, fromA, fromB, func(first, second change) bool { return first.isInsertion() && second.isInsertion() })
	if !clean || changesNeighbours(old, bothChanges(old, fromA, fromB)) {
		return "", false
	}
	inA, inB, cutByA, cutByB := count(ofA), count(ofB), cutPhrases(base, a), cutPhrases(base, b)
	return merged, !slices.ContainsFunc(paragraphs(merged), func(paragraph string) bool {
		key := strings.TrimSpace(paragraph)
		return key != "" && (inA[key] == 0 && (inB[key] == 0 || cutByA.anyIn(key)) || inB[key] == 0 && cutByB.anyIn(key))
	})
}
