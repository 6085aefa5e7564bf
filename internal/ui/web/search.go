package web

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"harborline/client"
)

type searchRequest struct {
	Query string `json:"query"`
}

type searchResult struct {
	// Hits are the best of Total matches: by name first, then the newest.
	Hits  []hit `json:"hits"`
	Total int   `json:"total"`
	// Skipped counts the documents that could not be read just now.
	Skipped int       `json:"skipped"`
	LeftOut []leftOut `json:"left_out"`
}

type hit struct {
	client.Document
	Snippet []span `json:"snippet"`
	byName  bool
}

// index remembers the words of the versions that the last search met. It lives
// only in memory, so search leaves no plaintext on the disk.
type index struct {
	mu    sync.Mutex
	texts map[string]searchable
	// watched is set while the peer is being asked to tell of erasures.
	watched bool
}

// forgetOnErasure empties the index when anything is erased, or the peer can no longer say so. The lock is held.
func (s *Server) forgetOnErasure() error {
	if s.index.watched {
		return nil
	}
	events, err := s.peer.Watch(s.ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventErased}})
	if s.index.watched = err == nil; err != nil {
		return err
	}
	go func() {
		defer events.Close()
		_, _ = events.Next()
		s.index.mu.Lock()
		defer s.index.mu.Unlock()
		s.index.texts, s.index.watched = nil, false
	}()
	return nil
}

// searchable is a text and its [fold], which has as many characters.
type searchable struct{ text, folded string }

func newSearchable(text string) searchable {
	text = norm.NFC.String(strings.Join(strings.Fields(text), " "))
	return searchable{text, strings.Map(fold, text)}
}

// fold makes case, accents and the kind of apostrophe irrelevant.
func fold(r rune) rune {
	switch {
	case r == '’':
		return '\''
	case r >= utf8.RuneSelf && unicode.In(r, unicode.Latin, unicode.Greek):
		r, _ = utf8.DecodeRuneInString(norm.NFD.String(string(r)))
	}
	return unicode.ToLower(r)
}

// terms splits a query into words and "quoted phrases".
func terms(query string) (found []string) {
	query = strings.NewReplacer("“", `"`, "”", `"`).Replace(newSearchable(query).folded)
	for i, part := range strings.Split(query, `"`) {
		if phrase := strings.TrimSpace(part); i%2 == 1 && phrase != "" {
			found = append(found, phrase)
		} else {
			found = append(found, strings.Fields(part)...)
		}
	}
	return found[:min(len(found), maxTerms)]
}

// search finds the documents on this device that have every term in their name or text.
func (s *Server) search(ctx context.Context, req searchRequest) (searchResult, error) {
	result, wanted := searchResult{Hits: []hit{}, LeftOut: []leftOut{}}, terms(req.Query)
	if len(wanted) == 0 {
		return result, nil
	}
	all, err := s.everyDocument(ctx)
	if err != nil {
		return result, err
	}
	result.LeftOut = all.LeftOut
	s.index.mu.Lock()
	defer s.index.mu.Unlock()
	if err := s.forgetOnErasure(); err != nil {
		return result, err
	}
	kept, room := map[string]searchable{}, maxSearchCache
	for _, doc := range all.Documents {
		body, known := s.index.texts[doc.Version]
		if !known && doc.OnlineOnly { // To read them all would fetch the whole space.
			result.Skipped++
		} else if !known && doc.Size <= maxReadable {
			words, err := s.read(ctx, versionRequest{client.Doc{Scope: doc.Scope, Resource: doc.Resource, Path: doc.Path}, doc.Version})
			if body, known = newSearchable(words.Text), err == nil; !known {
				result.Skipped++
			}
		}
		if room -= len(body.text) + len(body.folded); known && room >= 0 {
			kept[doc.Version] = body
		}
		name := newSearchable(doc.Path).folded
		inBody := slices.DeleteFunc(slices.Clone(wanted), func(term string) bool { return strings.Contains(name, term) })
		if !slices.ContainsFunc(inBody, func(term string) bool { return !strings.Contains(body.folded, term) }) {
			result.Hits = append(result.Hits, hit{doc, body.snippet(wanted), len(inBody) == 0})
		}
	}
	s.index.texts = kept
	slices.SortStableFunc(result.Hits, func(a, b hit) int {
		switch {
		case a.byName == b.byName:
			return newestFirst(a.Document, b.Document)
		case a.byName:
			return -1
		default:
			return 1
		}
	})
	result.Total, result.Hits = len(result.Hits), result.Hits[:min(len(result.Hits), maxHits)]
	return result, ctx.Err()
}

// snippet returns the text around the first match, or else its start, with the terms marked.
func (t searchable) snippet(wanted []string) []span {
	first := len(t.folded)
	for _, term := range wanted {
		if at := strings.Index(t.folded, term); at >= 0 {
			first = min(first, at)
		}
	}
	if first == len(t.folded) {
		first = 0
	}
	skip := max(0, utf8.RuneCountInString(t.folded[:first])-snippetBefore)
	text, folded := t.text[prefixLen(t.text, skip):], t.folded[prefixLen(t.folded, skip):]
	spans := []span{{}}
	if skip > 0 {
		spans[0].Text = "…"
	}
	for left := snippetBefore + snippetAfter; left > 0 && text != ""; {
		n, kind := 1, ""
		if i := slices.IndexFunc(wanted, func(term string) bool { return strings.HasPrefix(folded, term) }); i >= 0 {
			n, kind = utf8.RuneCountInString(wanted[i]), "mark"
		}
		if spans[len(spans)-1].Kind != kind {
			spans = append(spans, span{Kind: kind})
		}
		size := prefixLen(text, n)
		spans[len(spans)-1].Text += text[:size]
		text, folded, left = text[size:], folded[prefixLen(folded, n):], left-n
	}
	if text != "" {
		spans = append(spans, span{Text: "…"})
	}
	return spans
}

// prefixLen returns the length in bytes of the first n characters.
func prefixLen(text string, n int) int {
	for at := range text {
		if n--; n < 0 {
			return at
		}
	}
	return len(text)
}
