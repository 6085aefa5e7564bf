package cli

import (
	"cmp"
	"context"
	"path"

	"harborline/client"
)

type cpCmd struct {
	From placeArg `arg:"" complete:"doc" help:"A document, a folder or a whole scope."`
	To   placeArg `arg:"" complete:"doc"`
	copyFlags
}

type copyFlags struct {
	BringBack bool `help:"Also copy what was removed where it goes."`
	consentFlags
	waitFlags
}

func (cpCmd) Help() string {
	return "A copy is a new document, without the history and the comments. It asks first if anyone can newly read it, and replaces nothing. " +
		"A folder takes the name TO, or goes inside it if TO ends in / or is a scope."
}

func (cp cpCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	from, to := client.Selection{Doc: cp.From.Doc}, cp.To.into(path.Base(cp.From.Path))
	if cp.From.prefix() == "" {
		from.Path, to.Path = "", cp.To.prefix()
	} else if isTree(ctx, c, from.Doc) {
		from.Path = cp.From.prefix()
	}
	return cp.copy(ctx, e, c, from, to)
}

func (f copyFlags) copy(ctx context.Context, e *env, c *client.Client, from client.Selection, to client.Doc) error {
	copied, err := withConsent(ctx, e, f.consentFlags, func(consent client.Consent, examined string) (client.Imported, error) {
		opts := f.options()
		opts.Consent, opts.Base, opts.BringBack = consent, examined, f.BringBack
		return during(e, "Copying", func() (client.Imported, error) { return c.Copy(ctx, from, to, opts) })
	})
	if len(copied.LeftOut) > 0 {
		err = client.Errorf(client.CodeInvalid, "%s left out, and any others copied", count(len(copied.LeftOut), "document")).WithHint("--bring-back copies those too")
	} else if !stands(err) {
		return err
	}
	for _, file := range copied.LeftOut {
		e.note("Left out %q: %s", file.Path, file.Reason)
	}
	e.noteEffects(copied.Removed, nil)
	return cmp.Or(e.result(copied, func() { e.say("Copied %s: %s", count(len(copied.Documents), "document"), describeState(copied.State)) }), err)
}
