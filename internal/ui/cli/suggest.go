package cli

import (
	"cmp"
	"context"

	"harborline/client"
)

type commentSuggestCmd struct {
	Doc         docArg `arg:"" complete:"doc"`
	Replacement string `arg:"" help:"The new words. \"\" suggests deleting the passage."`
	On          string `required:"" placeholder:"WORDS" help:"The passage, as the document has it."`
	Nth         int    `placeholder:"N" help:"Which one, if the document has those words several times."`
	Why         string `placeholder:"TEXT" help:"A comment to go with it."`
	commentFlags
}

func (s commentSuggestCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return s.send(ctx, e, c, client.CommentRequest{Doc: s.Doc.Doc, Passage: &client.Passage{Quote: s.On, Occurrence: s.Nth}, Replacement: &s.Replacement, Text: s.Why})
}

type commentAcceptCmd struct {
	threadArgs
	commentFlags
}

type commentDeclineCmd struct {
	threadArgs
	waitFlags
}

func (a commentAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return a.decide(ctx, e, c, true)
}

func (d commentDeclineCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return commentAcceptCmd{d.threadArgs, commentFlags{waitFlags: d.waitFlags}}.decide(ctx, e, c, false)
}

func (a commentAcceptCmd) decide(ctx context.Context, e *env, c *client.Client, accept bool) error {
	made, err := withConsent(ctx, e, consentFlags{Yes: a.Yes}, func(consent client.Consent, _ string) (client.Commented, error) {
		return c.DecideSuggestion(ctx, client.DecideRequest{
			Doc: a.Doc.Doc, Thread: a.Comment, Accept: accept, Consent: consent, Wait: a.Wait, Timeout: client.Duration(a.options().Timeout),
		})
	})
	return changed(err, func() error {
		return e.result(made, func() {
			e.say("%s %s: %s", cmp.Or(when(accept, "Accepted"), "Declined"), short(made.Thread), describeState(made.State))
		})
	})
}

func (e *env) suggestion(s client.Suggestion) {
	status := cmp.Or(when(s.Status == client.SuggestionOutdated, "no longer fits the text"), string(s.Status))
	switch {
	case s.Original == "":
		e.say("A suggestion for words that cannot be read here (%s)", status)
	case s.Replacement == "":
		e.say("Suggests deleting %q (%s)", s.Original, status)
	default:
		e.say("Suggests %q for %q (%s)", s.Replacement, s.Original, status)
	}
}
