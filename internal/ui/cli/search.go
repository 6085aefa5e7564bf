package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/base/lazyre"
)

type searchCmd struct {
	Words   []string `arg:"" optional:"" help:"Words that must all be there. An argument with spaces is a phrase."`
	In      string   `placeholder:"SCOPE" complete:"scope" help:"Keep to a space or group, and the groups inside it."`
	Limit   int      `short:"n" placeholder:"N" help:"Show N results, and not 20."`
	After   string   `placeholder:"PLACE" help:"Go on where the last page ended."`
	Skipped bool     `help:"List the documents whose text cannot be searched, and why."`
	CopyTo  placeArg `placeholder:"SCOPE[:FOLDER]" complete:"doc" help:"Copy all the results there, and list none."`
	copyFlags
}

func (searchCmd) Help() string {
	return "Case, accents and punctuation do not matter. Write `bid OR tender` for either, and `NOT draft` to leave out. " +
		"Narrow it with folder:NAME, type:pdf, after:2024-03-01 or before:2025. " +
		"The first search of a space waits while it reads every document."
}

var skipReasons = map[client.SkipReason]string{
	client.SkippedNoText:      "a picture, scan or recording",
	client.SkippedScanned:     "a scan, which may be misread",
	client.SkippedPassword:    "locked with a password",
	client.SkippedUnknownType: "a type that is not read",
	client.SkippedEncoding:    "in an unknown encoding",
	client.SkippedDamaged:     "damaged",
	client.SkippedTooLarge:    "too large",
	client.SkippedTooHard:     "too hard to read",
	client.SkippedOnlineOnly:  "online only",
	client.SkippedUnavailable: "waiting for a key or a repair",
	client.SkippedIndexFull:   "no room in the index",
}

// operator matches what stays outside the quotes of a phrase.
var operator = lazyre.New(`^-?(?i:folder:)?`)

func (s searchCmd) query() string {
	terms := slices.Clone(s.Words)
	for i, term := range terms {
		if strings.Contains(term, " ") && !strings.ContainsAny(term, `"“”„«»`) {
			before := operator.FindString(term)
			terms[i] = before + `"` + term[len(before):] + `"`
		}
	}
	return strings.Join(terms, " ")
}

func (s searchCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if (strings.TrimSpace(strings.Join(s.Words, "")) == "") != s.Skipped {
		return client.Errorf(client.CodeInvalid, "give either words to search for, or --skipped").WithHint("such as `harborline search harbor \"dredging bids\"`")
	}
	copies := s.CopyTo.Scope != ""
	if copies && (s.Skipped || s.After != "" || s.Limit != 0) {
		return usage("narrow the search instead", "--copy-to copies every result, so it does not go with --skipped, --after or --limit")
	}
	req := client.SearchRequest{Query: s.query(), Scope: s.In, Skipped: s.Skipped, After: s.After, Limit: s.Limit}
	found, err := c.Search(ctx, req)
	for err == nil && found.Unread > 0 {
		e.note("Still reading %d of %s.", found.Unread, count(found.Documents, "document"))
		found, err = c.Search(ctx, req)
	}
	if err != nil {
		return err
	}
	if found.Unscanned > 0 {
		e.note("The pictures of %s are still being read, so more may be found later.", count(found.Unscanned, "document"))
	}
	if found.Freshness != nil {
		e.noteStale(*found.Freshness)
	}
	if copies {
		noteSkipped(e, found.Skipped)
		return s.copy(ctx, e, c, client.Selection{Doc: client.Doc{Scope: s.In}, Query: req.Query}, client.Doc{Scope: s.CopyTo.Scope, Path: s.CopyTo.prefix()})
	}
	return e.result(found, func() {
		for _, hit := range found.Hits {
			printHit(e, hit, !s.Skipped)
		}
		e.note("%s%s", count(found.Total, "document"), cmp.Or(when(found.Next != "", ". For more, add --after "+found.Next), "."))
		for _, scope := range found.LeftOut {
			e.note("This leaves out some or all of %s: %s.", scope.ScopePath, scope.Reason)
		}
		if !s.Skipped {
			noteSkipped(e, found.Skipped)
		}
	})
}

func noteSkipped(e *env, skipped map[client.SkipReason]int) {
	if len(skipped) > 0 {
		e.note("Not searched inside, or only in part (--skipped lists them):")
	}
	for _, reason := range slices.Sorted(maps.Keys(skipped)) {
		e.note("  %s: %s", count(skipped[reason], "document"), skipReasons[reason])
	}
}

func printHit(e *env, hit client.Hit, withSnippet bool) {
	e.say("%s:%s%s%s", hit.ScopePath, hit.Path, when(len(hit.Disputed) > 0, "  (disputed)"),
		when(hit.Skipped != "", "  ("+when(hit.SkippedPart != "", hit.SkippedPart+": ")+skipReasons[hit.Skipped]+")"))
	if m := hit.Message; m != nil {
		e.say("    Message %d, from %s: %s", m.Number, m.From, m.Subject)
	}
	var snippet strings.Builder
	for _, span := range hit.Snippet {
		snippet.WriteString(span.Text)
	}
	if withSnippet && snippet.Len() > 0 {
		e.say("    %s", strings.TrimSpace(snippet.String()))
	}
}
