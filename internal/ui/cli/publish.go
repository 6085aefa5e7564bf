package cli

import (
	"cmp"
	"context"
	"path"
	"strings"

	"harborline/client"
)

type publishCmd struct {
	Create   publishCreateCmd   `cmd:"" default:"withargs" help:"Make or update a public copy. The word \"create\" can be left out."`
	List     publishListCmd     `cmd:"" help:"List public documents, with their links."`
	Withdraw publishWithdrawCmd `cmd:"" help:"Make hosts stop serving a public document."`
}

type publishCreateCmd struct {
	Doc     docArg `arg:"" complete:"doc" help:"SCOPE:PATH."`
	As      string `placeholder:"NAME" help:"The name that everyone sees (default: the file's, without its folders)."`
	Version string `placeholder:"V" help:"Publish this version instead of the current one."`
	Replace bool   `help:"Take over the name and link of a public document that came from elsewhere."`
	DryRun  bool   `help:"Show what would happen, and change nothing."`
	Preview string `placeholder:"FILE" help:"Write here what the public would get, and publish nothing."`
	consentFlags
	waitFlags
}

func (p publishCreateCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	p.DryRun = p.DryRun || p.Preview != ""
	req := client.PublishRequest{
		Doc: p.Doc.Doc, Version: p.Version, As: p.As, Replace: p.Replace, Despite: p.Yes, DryRun: p.DryRun,
		KeepMetadata: p.KeepMetadata,
		Wait:         p.Wait, Timeout: client.Duration(p.options().Timeout),
	}
	publish := func() (client.Published, error) { return c.Publish(ctx, req) }
	done, err := during(e, "Publishing", publish)
	if !stands(err) {
		return err
	}
	e.listWarnings("The public copy is cleaned, and leaves out:", done.Removed)
	e.listWarnings("Warning: readers of "+done.Path+" could find:", client.Staying(done.Warnings, done.Removed))
	if strings.EqualFold(path.Ext(p.Doc.Path), ".pdf") && len(client.Staying(done.Warnings, done.Removed)) > 0 && (p.DryRun || done.Held) {
		e.note("`harborline redact-pages` makes a copy that has only what the pages show.")
	}
	if p.Preview != "" {
		if err := p.savePreview(ctx, c, done); err != nil {
			return err
		}
	}
	if p.DryRun {
		return e.result(done, func() {
			e.say("Would %s %s, %s.", cmp.Or(when(done.Update, "update"), "publish"), done.Path, size(done.Size))
		})
	}
	if done.Held {
		if err := e.confirm(ctx, "Publish it all the same?"); err != nil {
			return err
		}
		req.Answers, req.Despite = done.Question, true
		if done, err = during(e, "Publishing", publish); !stands(err) {
			return err
		}
	}
	return cmp.Or(e.result(done, func() {
		if done.Trouble != "" {
			e.note("This device cannot write to its disk, but the copy stands, and goes public without another command.")
		}
		e.note("%s %s: %s. Anyone can read it with `harborline follow` and this link:",
			cmp.Or(when(done.Update, "Updated"), "Published"), done.Path, describeState(done.State))
		e.say("%s", done.Link)
		if done.Address != "" {
			e.note("In any browser it is at %s", done.Address)
		} else {
			e.note("It has no web address, since no gateway has been named for your cooperative. A host that runs one of its own has it at /%s", done.Resource)
		}
	}), err)
}

func (p publishCreateCmd) savePreview(ctx context.Context, c *client.Client, plan client.Published) error {
	open := c.PreviewPublic
	if p.KeepMetadata {
		open = c.Get
	}
	content, err := open(ctx, p.Doc.Doc, plan.From)
	if err != nil {
		return err
	}
	defer content.Close()
	return saveAs(p.Preview, path.Base(plan.Path), content)
}

type publishListCmd struct {
	Space string `arg:"" optional:"" complete:"scope" help:"Default: every space."`
}

func (p publishListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	all, err := c.Publications(ctx, p.Space)
	if err != nil {
		return err
	}
	return list(e, all, "Nothing is public in the spaces whose public copies you may list. `harborline publish DOC` makes a public copy.", func(p client.Publication) []string {
		return []string{p.Path, size(p.Size), p.Link, p.Address}
	})
}

type publishWithdrawCmd struct {
	Doc docArg `arg:"" complete:"doc" help:"The document that was published, or SPACE/@public:NAME."`
	waitFlags
}

func (p publishWithdrawCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	w, err := c.Withdraw(ctx, client.WithdrawRequest{Doc: p.Doc.Doc, Wait: p.Wait, Timeout: client.Duration(p.options().Timeout)})
	if !stands(err) {
		return err
	}
	return cmp.Or(e.result(withdrawal{w, w.Takedown}, func() {
		switch {
		case w.Version == "":
			e.say("Withdrew %s, which had not left this device.", w.Path)
		case w.Takedown != nil && w.Takedown.Confirmed:
			e.say("Withdrew %s, and most hosts have confirmed it. Copies that readers saved cannot be taken back.", w.Path)
		default:
			e.say("The withdrawal of %s is pending: hosts serve it until they hear of this.", w.Path)
		}
	}), err)
}
