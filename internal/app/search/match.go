package search

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// question is a request that has been checked.
type question struct {
	terms   []wordindex.Term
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
		if _, err := fmt.Sscanf(req.After, rankFormat, &q.after.inText, &q.after.written, &resource); err != nil {
			return q, schema.Errorf(schema.CodeInvalid, "that is not where a page of results ended").WithHint("pass on what the page before gave as its next")
		}
		copy(q.after.resource[:], resource)
	}
	if req.Skipped {
		return q, nil
	}
	if q.terms, err = wordindex.Parse(req.Query); err != nil {
		return q, schema.Errorf(schema.CodeTooLarge, "%v", err)
	}
	return q, nil
}

// rank is a place in the order of results. A page ends at one, so that writes between two pages shift nothing.
type rank struct {
	// inText is 1 unless the name alone matches.
	inText   int
	written  int64
	resource item.ResourceID
}

const rankFormat = "%d.%d.%x"

func (r rank) String() string { return fmt.Sprintf(rankFormat, r.inText, r.written, r.resource[:]) }

func (r rank) compare(other rank) int {
	if order := cmp.Or(cmp.Compare(r.inText, other.inText), cmp.Compare(other.written, r.written)); order != 0 {
		return order
	}
	return bytes.Compare(r.resource[:], other.resource[:])
}

type ranked struct {
	rank
	doc *document
}

// match fills in a result's counts, and returns copies of the documents of its page.
func (c *collection) match(q question, out *schema.SearchResult) (page []document) {
	found := make([]wordindex.Found, len(q.terms))
	for i, term := range q.terms {
		found[i] = c.index.Find(term)
	}
	out.Total, out.Documents, out.Unread, out.Next = 0, 0, 0, ""
	clear(out.Skipped)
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
			r, matches := q.rank(doc, found)
			if !matches {
				continue
			}
			if out.Total++; (q.after == nil || r.compare(*q.after) > 0) && (len(best) <= q.limit || r.compare(best[q.limit].rank) < 0) {
				at, _ := slices.BinarySearchFunc(best, r, ranked.compare)
				best = slices.Insert(best, at, ranked{r, doc})
				best = best[:min(len(best), q.limit+1)]
			}
		}
	}
	if len(best) > q.limit {
		best = best[:q.limit]
		out.Next = best[q.limit-1].String()
	}
	for _, hit := range best {
		page = append(page, *hit.doc)
	}
	return page
}

func (q question) rank(doc *document, found []wordindex.Found) (r rank, matches bool) {
	for i, term := range q.terms {
		if !doc.name.Has(term) {
			if r.inText = 1; !found[i].Has(doc.text) {
				return r, false
			}
		}
	}
	r.written, r.resource = doc.written, doc.resource
	return r, !q.skipped || doc.skipped != ""
}
