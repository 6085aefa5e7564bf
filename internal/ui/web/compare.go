package web

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
)

// compareRequest names two versions of a document. An empty one stands for no text at all.
type compareRequest struct {
	client.Doc
	From string `json:"from"`
	To   string `json:"to"`
	// Clash is for a version To that lost a conflict, which From settled. It leaves out what only the winner changed.
	Clash bool `json:"clash"`
	// Now is the text in the editor, for a clash.
	Now *string `json:"now"`
}

// span is a stretch of text, and how to show it: "", "del" or "ins".
type span struct {
	Kind string `json:"kind,omitempty"`
	Text string `json:"text"`
}

type comparison struct {
	Readable bool   `json:"readable"`
	Spans    []span `json:"spans"`
	// Passages are for a clash. They make up the text as it is now, and each that has a marked span is a choice.
	Passages [][]span `json:"passages,omitempty"`
	// Suggestions has some of those choices with the changes of both sides, by their places in Passages.
	Suggestions map[int]string `json:"suggestions,omitempty"`
}

func (s *Server) compare(ctx context.Context, req compareRequest) (comparison, error) {
	var texts [2]string
	partial := false
	for i, version := range []string{req.From, req.To} {
		if version == "" {
			continue
		}
		words, err := s.read(ctx, readRequest{versionRequest: versionRequest{req.Doc, version}})
		if err != nil || !words.Readable {
			return comparison{}, err
		}
		texts[i], partial = words.Text, partial || words.Partial
	}
	if partial && texts[0] == texts[1] {
		return comparison{}, nil // They may differ where they were not read.
	}
	if req.Clash {
		return s.choices(ctx, req, texts[0], texts[1]), nil
	}
	return comparison{Readable: true, Spans: differences(ctx, texts[0], texts[1])}, nil
}

// choices cuts the present text at the places where the loser's wording can still be chosen.
func (s *Server) choices(ctx context.Context, req compareRequest, kept, lost string) comparison {
	name, base, winner := s.sidesOf(ctx, req)
	out := comparison{Readable: true, Spans: []span{}, Suggestions: map[int]string{}}
	now, done := asInEditor(*cmp.Or(req.Now, &kept)), 0
	for i, choice := range confined.Choices(ctx, name, base, winner, asInEditor(kept), asInEditor(lost), now) {
		marked := []span{{"del", now[choice.Start:choice.End]}, {"ins", choice.Text}}
		if i < maxMarkedChoices {
			marked = differences(ctx, now[choice.Start:choice.End], choice.Text)
		}
		if out.Passages, done = append(out.Passages, []span{{Text: now[done:choice.Start]}}, marked), choice.End; choice.Both != "" {
			out.Suggestions[len(out.Passages)-1] = choice.Both
		}
	}
	out.Passages = append(out.Passages, []span{{Text: now[done:]}})
	return out
}

func asInEditor(text string) string { return strings.ReplaceAll(text, "\r\n", "\n") }

// maxMarkedChoices is how many choices have the words that differ picked out. Each takes a process.
const maxMarkedChoices = 32

// sidesOf returns the document's name, the text that won a conflict and the one from which the two sides went apart. They are nil if that is not sure.
func (s *Server) sidesOf(ctx context.Context, req compareRequest) (name string, base, winner []byte) {
	log, _ := s.peer.Log(ctx, req.Doc) // without it there is no base
	history := merge.History{Parents: map[string][]string{}, AfterGap: map[string]bool{}}
	for _, v := range log {
		history.Parents[v.Version], history.AfterGap[v.Version] = v.Parents, v.AfterGap
	}
	winners := slices.DeleteFunc(slices.Clone(history.Parents[req.From]), func(version string) bool { return version == req.To })
	bases := history.Bases(winners, []string{req.To})
	if len(bases) != 1 || history.AfterGap[req.From] {
		return "", nil, nil
	} else if len(winners) > 1 {
		winners[0] = req.From // it has what they came to
	}
	var texts [2][]byte
	for i, version := range []string{bases[0], winners[0]} {
		words, err := s.read(ctx, readRequest{versionRequest: versionRequest{req.Doc, version}})
		if err != nil || !words.Readable {
			return "", nil, nil
		}
		texts[i] = []byte(asInEditor(words.Text))
	}
	return log[0].Path, texts[0], texts[1]
}

// differences marks up a change. Edits with only a space between them read better as one.
func differences(ctx context.Context, before, after string) []span {
	spans := []span{}
	add := func(kind, text string) {
		if text != "" {
			spans = append(spans, span{kind, text})
		}
	}
	edits, done := confined.Diff(ctx, before, after), 0
	for len(edits) > 0 {
		start, end := edits[0].Start, edits[0].Start
		var inserted strings.Builder
		for ; len(edits) > 0 && strings.Trim(before[end:edits[0].Start], " ") == ""; edits = edits[1:] {
			inserted.WriteString(before[end:edits[0].Start] + edits[0].Text)
			end = edits[0].End
		}
		add("", before[done:start])
		add("del", before[start:end])
		add("ins", inserted.String())
		done = end
	}
	add("", before[done:])
	return spans
}
