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
//  2. In prose no edits clash or go astray, as [Prose] says. Elsewhere no line or paragraph was changed by both in different ways,
//     and it is sure which of several like lines each change is to.
//  3. Nothing that one side cut would come back through the other side's changes. That goes for single words too, as [Cuts] says.
//  4. The result has one encoding and one kind of line end, and is well formed if its format has a grammar.
func Files(name string, base, a, b []byte) (text []byte, clean bool) {
	if !Mergeable(base) || !Mergeable(a) || !Mergeable(b) { // 1
		return nil, false
	}
	switch {
	case bytes.Equal(a, b), bytes.Equal(base, b):
		return a, true
	case bytes.Equal(base, a):
		return b, true
	}
	if IsProse(name) {
		merged, ok := Prose(name, base, a, b, Options{})
		text, clean = merged.Text, ok && merged.Lost == [2]bool{} && !merged.Astray
	} else {
		text, clean = otherThanProse(extension(name), base, a, b)
	}
	undoes := func(side []byte) bool { return CutsOf(string(base), string(side), false).In(string(text)) > 0 }
	if !clean || undoes(a) || undoes(b) { // 3
		return nil, false
	}
	return text, true
}

func otherThanProse(ext string, base, a, b []byte) (text []byte, clean bool) {
	merged, clean := byLines(string(base), string(a), string(b))
	if clean && !slices.Contains(recordExtensions, ext) { // Any other file may hold prose that is wrapped over several lines.
		clean = !ShareParagraph(base, a, b)
	}
	text = []byte(merged)
	return text, clean && sameEncoding(base, a, b) && (!mixesLineEnds(text) || mixesLineEnds(a) || mixesLineEnds(b)) && wellFormed(ext, a, b, text)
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

// IsProse reports whether a file of that name is merged word by word.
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

// ShareParagraph reports whether two edits changed one paragraph in different ways, or added paragraphs at one place.
func ShareParagraph(base, a, b []byte) bool {
	_, apart := byParagraphs(string(base), string(a), string(b))
	return !apart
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
