package metadata

import (
	"bytes"
	"slices"
)

// revisions accepts the tracked deletions of one part of a Word file that reach beyond the
// element which marks them: those of a paragraph's end, a row, a cell, or all the words of a link.
type revisions struct {
	// endless is the paragraphs whose end was deleted, and filled the elements in which a run or a row stays.
	endless, filled map[*element]bool
	// last has, for each open element, the latest paragraph or table that stays in it.
	last map[*element]block
}

// block is a paragraph or a table in the copy.
type block struct {
	*element
	end int
	// runsOn is set if it is a paragraph that is to be joined to the next.
	runsOn bool
}

func newRevisions() revisions {
	return revisions{map[*element]bool{}, map[*element]bool{}, map[*element]block{}}
}

func (r revisions) accept(p part, e *element) {
	switch parent := e.parent; {
	case e.is("del", "moveFrom") && parent.is("rPr") && parent.parent.is("pPr"):
		p.add(Hidden, "", trackedDeletion)
		r.endless[parent.parent.parent] = true
	case e.is("del") && parent.is("trPr"), e.is("cellDel") && parent.is("tcPr"):
		p.add(Hidden, "", trackedDeletion)
		parent.remove(Hidden)
		parent.parent.remove(Hidden)
	case e.is("r", "tr"):
		e.atEnd = func(*bytes.Buffer) {
			for outer := parent; outer != nil; outer = outer.parent {
				if outer.is("p", "tbl", "hyperlink", "fldSimple") && outer.atEnd != nil {
					r.filled[outer] = true
				}
			}
		}
	case e.Name.Space != "w":
	case e.is("pPr"):
		e.atEnd = func(out *bytes.Buffer) { parent.inner = out.Len() }
	case e.is("p", "tbl", "hyperlink", "fldSimple"):
		e.atEnd = func(out *bytes.Buffer) {
			r.end(p, e, out)
			delete(r.filled, e)
			delete(r.endless, e)
		}
	}
}

func (r revisions) end(p part, e *element, out *bytes.Buffer) {
	before := r.last[e.parent]
	switch empty := !r.filled[e]; {
	case empty && (e.is("hyperlink") || e.is("tbl", "fldSimple") && e.lostChild):
		p.add(Hidden, "", "what is left of a deleted link, field or table")
		out.Truncate(e.start)
	case empty && r.endless[e] && before.is("p"): // a cell has to end with a paragraph
		out.Truncate(e.start)
	case e.is("p", "tbl"):
		if before.runsOn && e.is("p") {
			joinParagraphs(out, before, e)
		}
		r.last[e.parent] = block{e, out.Len(), r.endless[e]}
	}
}

// joinParagraphs moves the content of first into second, whose end, and so whose formatting, is the one that stays.
func joinParagraphs(out *bytes.Buffer, first block, second *element) {
	copied := out.Bytes()
	opening, rest := copied[second.start:second.inner], copied[second.inner:]
	if len(rest) == 0 { // its tag closes itself
		opening, rest = slices.Concat(bytes.TrimSuffix(opening, []byte("/>")), []byte(">")), []byte("</w:p>")
	}
	content := copied[first.inner:bytes.LastIndex(copied[:first.end], []byte("</"))]
	joined := slices.Concat(opening, content, copied[first.end:second.start], rest)
	out.Truncate(first.start)
	out.Write(joined)
	second.start, second.inner = first.start, first.start+len(opening)
}
