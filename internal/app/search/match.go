package search

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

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
}

func parseQuestion(req schema.SearchRequest) (q question, err error) {
	q = question{skipped: req.Skipped, limit: cmp.Or(req.Limit, defaultPage)}
	switch {
	case len(req.Query) > maxQuery:
		return q, schema.Errorf(schema.CodeTooLarge, "a query has at most %d bytes", maxQuery)
	case q.limit < 0 || q.limit > maxPage:
		return q, schema.Errorf(schema.CodeInvalid, "a page has 1 to %d hits", maxPage)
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

type ranked struct {
	rank
	doc   *document
	piece *piece
}

// match fills in a result's counts, and returns its page, with copies of the documents.
func (c *collection) match(q question, out *schema.SearchResult) []ranked {
	q.query.lookUp(&c.index)
	out.Total, out.Documents, out.Unread, out.Next = 0, 0, 0, ""
	clear(out.Skipped)
	var hits []ranked
	var best []ranked // in order, and one more than the page
	for _, in := range q.scopes {
		sh := c.shelves[in]
		if sh == nil {
			continue
		}
		out.Documents, out.Unread = out.Documents+len(sh.documents), out.Unread+sh.unread
		for _, doc := range sh.documents {
			if doc.skipped != "" {
				out.Skipped[doc.skipped]++
			}
			hits = q.appendHits(hits[:0], doc)
			for _, hit := range hits {
				r := hit.rank
				if out.Total++; (q.after == nil || r.compare(*q.after) > 0) && (len(best) <= q.limit || r.compare(best[q.limit].rank) < 0) {
					at, _ := slices.BinarySearchFunc(best, r, ranked.compare)
					best = slices.Insert(best, at, hit)
					best = best[:min(len(best), q.limit+1)]
				}
			}
		}
	}
	if len(best) > q.limit {
		best = best[:q.limit]
		out.Next = best[q.limit-1].String()
	}
	for i, hit := range best {
		best[i].doc = new(*hit.doc)
	}
	return best
}

// appendHits adds those of a document to an empty list. A mailbox whose messages all match by its name is one hit.
func (q question) appendHits(hits []ranked, doc *document) []ranked {
	if q.skipped && doc.skipped == "" {
		return hits
	}
	pieces, named := doc.pieces, 0
	if len(pieces) == 0 {
		pieces = noPiece
	}
	for i := range pieces {
		p := &pieces[i]
		if g := q.query.grade(doc, p); g != noMatch {
			if hits = append(hits, ranked{rank{g, doc.written, doc.resource, p.number()}, doc, p}); g == byName {
				named++
			}
		}
	}
	if named == len(pieces) {
		hits[0].message, hits = 0, hits[:1]
	}
	return hits
}
