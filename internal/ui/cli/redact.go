package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
)

type redactCmd struct {
	Doc   docArg   `arg:"" complete:"doc"`
	Words []string `arg:"" optional:"" help:"Names or phrases, one to an argument. Give none to type them at a prompt or send them on stdin, one to a line, so that they stay out of your shell's history."`
	Shown string   `placeholder:"ID" help:"Do not ask, and go ahead only if the places are those that a --dry-run printed this ID for."`
	erasingFlags
}

func (x redactCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	words, err := x.words(ctx, e)
	if err != nil {
		return err
	}
	req := client.RedactRequest{Doc: x.Doc.Doc, Words: words, Shown: x.Shown, Waiting: x.waiting()}
	redact := func(doing string, dryRun bool) (client.Redaction, error) {
		req.DryRun = dryRun
		return during(e, doing, func() (client.Redaction, error) { return c.Redact(ctx, req) })
	}
	for {
		if x.DryRun || x.Shown == "" {
			preview, err := redact("Looking for the words", true)
			if err != nil {
				return err
			} else if x.DryRun || preview.Shown == "" {
				return x.endWith(e, preview)
			} else if err := x.agree(ctx, e, preview); err != nil {
				return err
			}
			req.Doc.Resource, req.Shown = preview.Resource, preview.Shown
		}
		done, err := redact("Redacting", false)
		if client.CodeOf(err) == client.CodeConflict && done.Resource == "" && !x.Yes && x.Shown == "" {
			e.note("%v.", err)
			continue
		}
		return changed(err, func() error { return e.result(done, func() { describeRedacted(e, done) }) })
	}
}

// words returns those of the arguments, or else of a prompt or of stdin.
func (x redactCmd) words(ctx context.Context, e *env) (words []string, _ error) {
	if len(x.Words) > 0 && (len(x.Words) > 1 || x.Words[0] != "-") {
		return x.Words, nil
	} else if !isTerminal(e.Stdin) {
		text, err := e.pasted("-")
		return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' }), err
	}
	for prompt := "Name or phrase to take out: "; ; prompt = "Another, or Enter to go on: " {
		line, err := e.ask(ctx, prompt)
		if err != nil || line == "" {
			return words, err
		}
		words = append(words, line)
	}
}

func (x redactCmd) agree(ctx context.Context, e *env, preview client.Redaction) error {
	if x.Yes {
		noteSimilar(e.note, preview)
		return nil
	}
	describeRedaction(e.note, preview)
	if !isTerminal(e.Stdin) {
		return usage("pass --shown "+preview.Shown+" to agree to these places, or --yes", "nothing was changed: there is no terminal to confirm at")
	}
	return e.confirm(ctx, "Redact these on every peer? What is erased cannot be brought back.")
}

// endWith prints a preview after which nothing is changed. That is a failure if it was meant to be, so that no script takes a slip for success.
func (x redactCmd) endWith(e *env, preview client.Redaction) error {
	if x.DryRun {
		return e.result(preview, func() {
			if describeRedaction(e.say, preview); preview.Shown != "" {
				e.say("Nothing was changed. To agree to these places, pass --shown %s.", preview.Shown)
			}
		})
	}
	describeRedaction(e.note, preview)
	if len(preview.Places) == 0 {
		return client.Errorf(client.CodeNotFound, "nothing was changed: the words were not found").WithHint("check their spelling")
	}
	return client.Errorf(client.CodeForbidden, "nothing was changed: the words are in no place of this story that you can change")
}

var relationNames = map[client.Relation]string{
	client.RelationMoved: "before or after a move", client.RelationCopy: "a copy", client.RelationConflictCopy: "a conflict copy",
	client.RelationNamesake: "has had the same name", client.RelationGuest: "a guest's copy", client.RelationPublic: "the public copy",
	client.RelationNone: "another document",
}

func describeRedaction(line func(string, ...any), r client.Redaction) {
	if len(r.Places) == 0 {
		line("No place has the words.")
	}
	for i, p := range r.Places {
		if p.Resource == "" {
			line("%s", p.Summary)
			continue
		} else if i == 0 || p.Resource != r.Places[i-1].Resource {
			line("%s:%s%s", p.ScopePath, cmp.Or(p.Path, short(p.Resource)), when(p.Relation != client.RelationStory, " ("+relationNames[p.Relation]+")"))
		}
		line("  %s", p.Summary)
		for _, x := range p.Excerpts {
			line("      %s«%s»%s", x.Before, strings.Join(strings.Fields(x.Words), " "), x.After)
		}
	}
	if noteSimilar(line, r); r.Stale {
		line("This device is out of touch, so colleagues may have written more. Redact again once it has caught up.")
	}
}

func noteSimilar(line func(string, ...any), r client.Redaction) {
	if len(r.Similar) > 0 {
		line("These are like the words, and stay unless you name them too: %s.", strings.Join(r.Similar, ", "))
	}
}

func describeRedacted(e *env, done client.Redaction) {
	describeRedaction(e.say, done)
	left := false
	for _, p := range done.Places {
		left = left || p.Fate == client.FateStays
	}
	if done.ID != "" {
		e.say("%s", describeErasure(done.Erasure, cmp.Or(when(left, "redacted the rest"), "redacted it")))
	} else if done.Confirmed {
		e.say("The clean text is saved.")
	}
	if left {
		e.say("The words may still be in the places that were not changed.")
	}
}
