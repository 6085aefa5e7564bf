package cli

import (
	"context"
	"strings"

	"harborline/client"
)

type questionCmd struct {
	List questionListCmd `cmd:"" default:"withargs" help:"Show what merges ask of the writers."`
	Keep questionKeepCmd `cmd:"" help:"Answer that the text may stay as it is, and go to new readers."`
}

type questionListCmd struct {
	Place placeArg `arg:"" optional:"" complete:"doc" help:"SCOPE or SCOPE:PATH. Default: everywhere."`
}

func (l questionListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	questions, err := c.Questions(ctx, l.Place.Doc)
	if err != nil {
		return err
	}
	return e.result(questions, func() {
		for _, q := range questions {
			e.say("%s  %s:%s", short(q.ID), q.ScopePath, q.Path)
			switch words := when(len(q.Words) > 0, ": "+strings.Join(q.Words, ", ")); {
			case q.HeldOut:
				e.say("  A passage of this copy was held out of its story. It has words that a colleague took out, which not all readers have seen%s", words)
			case q.Holds:
				e.say("  It is kept from new readers, since it has words that a colleague took out, or names that may stand for them%s", words)
			}
			for _, sentence := range q.Sentences {
				e.say("  Two people changed this, or what it stands under or cites: %q", sentence)
			}
		}
		if len(questions) == 0 {
			e.say("No merge has a question.")
		} else {
			e.note("Edit the text, or let it stay with `harborline question keep DOC ID`.")
		}
	})
}

type questionKeepCmd struct {
	Doc       docArg   `arg:"" complete:"doc"`
	Questions []string `arg:"" help:"Their IDs from \"harborline question list\", or the starts of them."`
	waitFlags
}

func (k questionKeepCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	written, err := c.Answer(ctx, client.AnswerRequest{Doc: k.Doc.Doc, Questions: k.Questions, Wait: k.Wait, Timeout: client.Duration(k.options().Timeout)})
	return e.written(written, err)
}
