package web

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/client"
	"harborline/internal/merge"
)

// codeNotText is the error of opening in the editor what a text field would not give back unchanged.
const codeNotText client.Code = "not_text"

// editRequest is one round of the editor: it saves what was typed, and fetches
// what colleagues changed. The server keeps nothing between rounds, and a round
// can be repeated. An empty Base and Text open the document.
type editRequest struct {
	client.Doc
	// Base is the page's text as of the last round, and Text is what it has now.
	Base string `json:"base"`
	Text string `json:"text"`
	// Settle writes even if nothing was typed, to join concurrent versions or undo a deletion.
	Settle bool `json:"settle"`
}

type editResult struct {
	// Edits bring the request's Text up to date.
	Edits    []textEdit      `json:"edits"`
	Document client.Document `json:"document"`
	// Conflicts counts the places where two wordings were both kept.
	Conflicts int `json:"conflicts"`
}

// textEdit is a [merge.Edit] in UTF-16 units, in which a page counts.
type textEdit struct {
	Start int    `json:"start"`
	End   int    `json:"end"`
	Text  string `json:"text"`
}

func (s *Server) edit(ctx context.Context, req editRequest) (editResult, error) {
	if _, ok := toEditor([]byte(req.Text)); !ok {
		return editResult{}, errNotText()
	}
	current, err := s.peer.Stat(ctx, req.Doc)
	if err != nil {
		return editResult{}, err
	}
	shared := combination{Result: merge.Result{Text: []byte(req.Base)}}
	switch {
	case current.Deleted && !req.Settle:
		return editResult{Edits: []textEdit{}, Document: current}, nil
	case !current.Deleted:
		if shared, err = s.combined(ctx, current); err != nil {
			return editResult{}, err
		}
	}
	theirs, ok := toEditor(shared.Text)
	if !ok {
		return editResult{}, errNotText()
	}
	merged := merge.Words([]byte(req.Base), []byte(req.Text), theirs)
	if !bytes.Equal(merged.Text, theirs) || req.Settle && (current.Deleted || len(shared.joined) > 0) {
		opts := local()
		opts.Base, opts.Merge, opts.Executable = current.Version, shared.joined, current.Executable
		opts.Fork = true // a version that arrives meanwhile is merged in the next round
		target := client.Doc{Scope: current.Scope, Resource: current.Resource, Path: shared.renamed}
		if _, err := s.peer.Put(ctx, target, bytes.NewReader(fromEditor(merged.Text, shared.Text)), opts); err != nil {
			return editResult{}, err
		}
		if current, err = s.peer.Stat(ctx, req.Doc); err != nil {
			return editResult{}, err
		}
	}
	return editResult{textEdits(req.Text, string(merged.Text)), current, shared.Conflicts + merged.Conflicts}, nil
}

func errNotText() error {
	return client.Errorf(codeNotText, "the editor takes UTF-8 text of up to %d MiB, with one kind of line end", maxEditable>>20).
		WithHint("download it, and edit it in another program")
}

// combination is a document as the editor shows it.
type combination struct {
	merge.Result
	// joined are the concurrent versions that went into it, beside the current one.
	joined []string
	// renamed is the path that one of those gave the document.
	renamed string
}

// combined merges a document's concurrent versions. If it cannot, it returns
// the current one alone, and the others stay concurrent.
func (s *Server) combined(ctx context.Context, current client.Document) (combination, error) {
	doc := client.Doc{Scope: current.Scope, Resource: current.Resource}
	history, versions := merge.History{Parents: map[string][]string{}}, map[string]client.Version{}
	history.Read = func(version string) ([]byte, error) {
		if versions[version].Deleted {
			return nil, nil
		}
		content, err := s.readUpTo(ctx, doc, version, 2*maxEditable) // line ends may double it
		if _, ok := toEditor(content); client.CodeOf(err) == client.CodeTooLarge || !ok {
			return nil, errNotText()
		}
		return content, err
	}
	if len(current.Concurrent) > 0 {
		log, err := s.peer.Log(ctx, doc)
		if err != nil {
			return combination{}, err
		}
		for _, v := range log {
			history.Parents[v.Version], versions[v.Version] = v.Parents, v
		}
		out, edited := combination{joined: current.Concurrent}, []string{current.Version}
		for _, other := range current.Concurrent {
			if versions[other].Deleted { // an edit outlives a concurrent deletion
				continue
			}
			edited = append(edited, other)
			if path := versions[other].Path; path != current.Path && slices.ContainsFunc(history.Bases(edited[:1], []string{other}),
				func(base string) bool { return versions[base].Path == current.Path }) {
				out.renamed = path
			}
		}
		if out.Result, err = mergeAnyLineEnds(history, edited); err == nil {
			return out, nil
		}
	}
	text, err := history.Read(current.Version)
	return combination{Result: merge.Result{Text: text}}, err
}

// mergeAnyLineEnds merges versions that a text field can hold, whose line ends may differ. The result has CRLF if any of the versions has.
func mergeAnyLineEnds(history merge.History, versions []string) (merge.Result, error) {
	var withCRLF []byte
	merged, err := merge.History{Parents: history.Parents, Read: func(version string) ([]byte, error) {
		content, err := history.Read(version)
		text, _ := toEditor(content)
		if len(text) < len(content) && slices.Contains(versions, version) {
			withCRLF = content
		}
		return text, err
	}}.Merge(versions)
	merged.Text = fromEditor(merged.Text, withCRLF)
	return merged, err
}

// toEditor returns content with line feeds alone, as a text field has it. It
// reports whether [fromEditor] gives the same bytes back.
func toEditor(content []byte) ([]byte, bool) {
	text := bytes.ReplaceAll(content, []byte("\r"), nil)
	return text, len(text) <= maxEditable && merge.IsText(text) && utf8.Valid(text) && bytes.Equal(fromEditor(text, content), content)
}

// fromEditor gives text the line ends of original.
func fromEditor(text, original []byte) []byte {
	if bytes.IndexByte(original, '\r') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
}

// textEdits returns the edits from before to after. Each is trimmed to the
// characters that differ, so that a caret inside a changed word stays put.
func textEdits(before, after string) []textEdit {
	edits := []textEdit{}
	done, units := 0, 0
	unitsTo := func(offset int) int {
		for _, r := range before[done:offset] {
			units += utf16.RuneLen(r)
		}
		done = offset
		return units
	}
	for _, e := range merge.Diff(before, after) {
		for e.Start < e.End {
			first, n := utf8.DecodeRuneInString(before[e.Start:e.End])
			last, m := utf8.DecodeLastRuneInString(before[e.Start:e.End])
			if rest, same := strings.CutPrefix(e.Text, string(first)); same {
				e.Start, e.Text = e.Start+n, rest
			} else if rest, same := strings.CutSuffix(e.Text, string(last)); same {
				e.End, e.Text = e.End-m, rest
			} else {
				break
			}
		}
		edits = append(edits, textEdit{unitsTo(e.Start), unitsTo(e.End), e.Text})
	}
	return edits
}
