package web

import (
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
}

// span is a stretch of text, and how to show it: "", "del" or "ins".
type span struct {
	Kind string `json:"kind,omitempty"`
	Text string `json:"text"`
}

type comparison struct {
	Readable bool   `json:"readable"`
	Spans    []span `json:"spans"`
}

func (s *Server) compare(ctx context.Context, req compareRequest) (comparison, error) {
	var texts [2]string
	for i, version := range []string{req.From, req.To} {
		if version == "" {
			continue
		}
		words, err := s.read(ctx, readRequest{versionRequest: versionRequest{req.Doc, version}})
		if err != nil || !words.Readable {
			return comparison{}, err
		}
		texts[i] = words.Text
	}
	if req.Clash {
		texts[1] = s.ifItHadWon(ctx, req, texts[0], texts[1])
	}
	return comparison{true, differences(ctx, texts[0], texts[1])}, nil
}

// ifItHadWon returns the text that a conflict would have come to with the loser's wordings. Failing that, it returns the loser's own.
func (s *Server) ifItHadWon(ctx context.Context, req compareRequest, kept, lost string) string {
	log, _ := s.peer.Log(ctx, req.Doc) // without it there is no base
	history := merge.History{Parents: map[string][]string{}}
	for _, v := range log {
		history.Parents[v.Version] = v.Parents
	}
	winners := slices.DeleteFunc(slices.Clone(history.Parents[req.From]), func(version string) bool { return version == req.To })
	bases := history.Bases(winners, []string{req.To})
	if len(bases) != 1 {
		return lost
	}
	base, err := s.read(ctx, readRequest{versionRequest: versionRequest{req.Doc, bases[0]}})
	if err != nil || !base.Readable {
		return lost
	}
	text, _, _ := confined.Files(ctx, log[0].Path, []byte(base.Text), []byte(lost), []byte(kept), true) // on failure it is the loser's
	return string(text)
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
