package search

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// question is a request that has been checked.
type question struct {
	query   query
	skipped bool
	scopes  []vault.Scope
	after   *rank
	limit   int
	scanner filetext.Scanner
}

func parseQuestion(req schema.SearchRequest) (q question, err error) {
	q = question{skipped: req.Skipped, limit: cmp.Or(req.Limit, defaultPage)}
	switch {
	case len(req.Query) > maxQuery:
		return q, schema.Errorf(schema.CodeTooLarge, "a query has at most %d bytes", maxQuery)
	case q.limit < 0 || q.limit > schema.MaxHits:
		return q, schema.Errorf(schema.CodeInvalid, "a page has 1 to %d hits", schema.MaxHits)
	case req.After != "":
		var resource []byte
		q.after = new(rank)
		if _, err := fmt.Sscanf(req.After, rankFormat, &q.after.grade, &q.after.written, &resource, &q.after.message); err != nil {
			return q, schema.Errorf(schema.CodeInvalid, "that is not where a page of results ended").WithHint("pass on what the page before gave as its next")
		}
		copy(q.after.resource[:], resource)
	}
	if req.Skipped {
		return q, nil
	}
	q.query, err = parseQuery(req.Query)
	return q, err
}

// rank is a place in the order of results. A page ends at one, so that writes between two pages shift nothing.
type rank struct {
	grade    grade
	written  int64
	resource item.ResourceID
	message  int
}

const rankFormat = "%d.%d.%x.%d"

func (r rank) String() string {
	return fmt.Sprintf(rankFormat, r.grade, r.written, r.resource[:], r.message)
}

func (r rank) compare(other rank) int {
	if order := cmp.Or(cmp.Compare(r.grade, other.grade), cmp.Compare(other.written, r.written)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(r.resource[:], other.resource[:]), cmp.Compare(r.message, other.message))
}

// ranked is a hit: a text of a row, or of one that comes before it in a mailbox.
type ranked struct {
	rank
	shelf *shelf
	doc   *document
	in    *batch
	text  int
}

// shown is a hit with all that describing it needs, once the lock is given up.
type shown struct {
	task
	message int
	kept    extract
	// alone is set if no other document can have its path.
	alone bool
}

// tally is the search of one batch.
type tally struct {
	shelf *shelf
	*batch
	found   findings
	failure error

	total, unscanned int
	skipped          map[schema.SkipReason]int
	// best is in order, and one more than the page.
	best []ranked
}

// match fills in a result's counts, and returns its page. If it fails, a batch is lost and its documents are unread again.
func (c *collection) match(q question, out *schema.SearchResult) (page []shown, failed error) {
	out.Total, out.Documents, out.Unread, out.Unscanned, out.Next, q.scanner = 0, 0, 0, 0, "", c.scanner
	clear(out.Skipped)
	var tallies []*tally
	found := map[*batch]*findings{}
	for _, in := range q.scopes {
		if sh := c.shelves[in]; sh != nil {
			out.Documents, out.Unread = out.Documents+len(sh.places), out.Unread+sh.unread
			for _, b := range sh.batches {
				t := &tally{shelf: sh, batch: b, skipped: map[schema.SkipReason]int{}}
				tallies, found[b] = append(tallies, t), &t.found
			}
		}
	}
	inParallel(len(tallies), func(i int) {
		if t := tallies[i]; t.index != nil {
			t.failure = t.with(t.shelf.library.Index, func(encoded io.ReaderAt) error { return q.query.lookUp(t.index, encoded, &t.found) })
		}
	})
	inParallel(len(tallies), func(i int) { tallies[i].count(&q, found) })
	var best []ranked
	for _, t := range tallies {
		out.Total, out.Unscanned, best = out.Total+t.total, out.Unscanned+t.unscanned, append(best, t.best...)
		for reason, count := range t.skipped {
			out.Skipped[reason] += count
		}
		if t.failure != nil {
			failed = t.failure
			c.lose(t.shelf, t.batch)
		}
	}
	if failed != nil {
		return nil, failed
	}
	slices.SortFunc(best, func(a, b ranked) int { return a.compare(b.rank) })
	if len(best) > q.limit {
		best = best[:q.limit]
		out.Next = best[q.limit-1].String()
	}
	for _, hit := range best {
		kept, err := hit.extract()
		if err != nil {
			c.lose(hit.shelf, hit.in)
			return nil, err
		}
		page = append(page, shown{task: task{hit.shelf, *hit.doc}, message: hit.message, kept: kept})
	}
	markAlone(page, tallies)
	return page, nil
}

// markAlone spares most hits the vault's index of paths, which after a start takes a read of every document.
func markAlone(page []shown, tallies []*tally) {
	namesakes := make([]atomic.Int32, len(page))
	inParallel(len(tallies), func(i int) {
		t, hitsAt := tallies[i], map[string][]int{}
		for n, hit := range page {
			if hit.shelf == t.shelf {
				hitsAt[hit.Path] = append(hitsAt[hit.Path], n)
			}
		}
		for row := 0; row < len(t.Rows) && len(hitsAt) > 0; row++ {
			if doc := &t.Rows[row]; doc.state != dropped {
				for _, n := range hitsAt[doc.Path] {
					namesakes[n].Add(1)
				}
			}
		}
	})
	for n := range page {
		page[n].alone = namesakes[n].Load() == 1
	}
}

func (hit ranked) extract() (kept extract, err error) {
	if hit.in.index != nil {
		err = hit.in.with(hit.shelf.library.Index, func(encoded io.ReaderAt) error {
			note, err := hit.in.index.Note(encoded, hit.text)
			if len(note) == 0 {
				return err
			}
			return decoding.Unmarshal(note, &kept)
		})
	}
	return kept, err
}

// count goes through the batch's documents. A mailbox whose messages all match by its name is one hit.
func (t *tally) count(q *question, found map[*batch]*findings) {
	var hits []ranked
	for row := range t.Rows {
		doc := &t.Rows[row]
		if doc.state == dropped || doc.GoesOn || q.skipped && doc.Gap == nil {
			continue
		} else if doc.Gap != nil {
			if t.skipped[doc.Gap.Reason]++; doc.Gap.awaits(q.scanner) {
				t.unscanned++
			}
		}
		allNamed, last := true, place{t.batch, row}
		grade := func(at place, found *findings) {
			first := int(at.doc().First)
			for text := first; text < first+max(int(at.doc().Texts), 1); text++ {
				p := piece{at.stampOf(text), text, found}
				g := q.query.grade(doc, &p)
				if allNamed = allNamed && g == byName; g != noMatch {
					hits = append(hits, ranked{rank{g, doc.Written, doc.Resource, int(p.Number)}, t.shelf, doc, at.batch, text})
				}
			}
		}
		if hits = hits[:0]; len(t.shelf.earlier) > 0 {
			for _, at := range t.shelf.earlier[doc.Resource] {
				grade(at, found[at.batch])
			}
		}
		if doc.state == read || t.shelf.earlier[doc.Resource] == nil {
			grade(last, &t.found)
		}
		if allNamed {
			hits[0].message, hits = 0, hits[:1]
		}
		for i := range hits {
			t.add(q, &hits[i])
		}
	}
}

func (t *tally) add(q *question, hit *ranked) {
	if t.total++; (q.after == nil || hit.compare(*q.after) > 0) && (len(t.best) <= q.limit || hit.compare(t.best[q.limit].rank) < 0) {
		at, _ := slices.BinarySearchFunc(t.best, hit.rank, ranked.compare)
		t.best = slices.Insert(t.best, at, *hit)
		t.best = t.best[:min(len(t.best), q.limit+1)]
	}
}
