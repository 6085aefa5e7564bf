package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
)

type commentCmd struct {
	Add     commentAddCmd     `cmd:"" help:"Comment on a passage, or on a whole document."`
	Suggest commentSuggestCmd `cmd:"" help:"Suggest other words for a passage."`
	Accept  commentAcceptCmd  `cmd:"" help:"Put a suggestion into the text."`
	Decline commentDeclineCmd `cmd:"" help:"Turn a suggestion down, or take back your own."`
	List    commentListCmd    `cmd:"" help:"Show a document's open threads."`
	Reply   commentReplyCmd   `cmd:"" help:"Answer a comment. That opens a resolved thread again."`
	Resolve commentResolveCmd `cmd:"" help:"Close a thread."`
	Reopen  commentReopenCmd  `cmd:"" help:"Open a resolved thread again."`
	Erase   commentEraseCmd   `cmd:"" help:"Destroy a reply, or a comment with its replies, on every peer."`
}

type commentAddCmd struct {
	Doc  docArg `arg:"" complete:"doc"`
	Text string `arg:""`
	On   string `placeholder:"WORDS" help:"The passage, as the document has it."`
	Nth  int    `placeholder:"N" help:"Which one, if the document has those words several times."`
	commentFlags
}

func (a commentAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.CommentRequest{Doc: a.Doc.Doc, Text: a.Text}
	if a.On != "" || a.Nth != 0 {
		req.Passage = &client.Passage{Quote: a.On, Occurrence: a.Nth}
	}
	return a.send(ctx, e, c, req)
}

// commentFlags belong to a command that writes a comment.
type commentFlags struct {
	Yes bool `short:"y" help:"As a source, do not ask about hidden characters in it."`
	waitFlags
}

func (f commentFlags) send(ctx context.Context, e *env, c *client.Client, req client.CommentRequest) error {
	req.Wait, req.Timeout = f.Wait, client.Duration(f.options().Timeout)
	made, err := withConsent(ctx, e, consentFlags{Yes: f.Yes}, func(consent client.Consent, _ string) (client.Commented, error) {
		req.Consent = consent
		return c.Comment(ctx, req)
	})
	for _, word := range made.Unmatched {
		e.note("@%s mentions nobody. Use a name or an ID as `harborline who` prints it.", word)
	}
	return changed(err, func() error {
		return e.result(made, func() { e.say("Comment %s: %s", short(made.ID), describeState(made.State)) })
	})
}

// threadArgs name a comment.
type threadArgs struct {
	Doc     docArg `arg:"" complete:"doc"`
	Comment string `arg:"" help:"Its ID from \"harborline comment list\", or the start of it."`
}

type commentReplyCmd struct {
	threadArgs
	Text string `arg:""`
	commentFlags
}

func (r commentReplyCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if r.Comment == "" {
		return usage("see `harborline comment list`", "no comment was named")
	}
	return r.send(ctx, e, c, client.CommentRequest{Doc: r.Doc.Doc, Thread: r.Comment, Text: r.Text})
}

type commentResolveCmd struct {
	threadArgs
	waitFlags
}

type commentReopenCmd struct{ commentResolveCmd }

func (r commentResolveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return r.set(ctx, e, c, false)
}

func (r commentReopenCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return r.set(ctx, e, c, true)
}

func (r commentResolveCmd) set(ctx context.Context, e *env, c *client.Client, reopen bool) error {
	made, err := c.ResolveThread(ctx, client.ResolveRequest{Doc: r.Doc.Doc, Thread: r.Comment, Reopen: reopen, Wait: r.Wait, Timeout: client.Duration(r.options().Timeout)})
	return changed(err, func() error {
		return e.result(made, func() {
			e.say("%s %s: %s", cmp.Or(when(reopen, "Reopened"), "Resolved"), short(made.Thread), describeState(made.State))
		})
	})
}

type commentEraseCmd struct {
	threadArgs
	Yes bool `short:"y" help:"Do not ask."`
	waitingFlags
}

func (x commentEraseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if !x.Yes {
		if err := e.confirm(ctx, "Erase it, with any replies to it? This cannot be undone."); err != nil {
			return err
		}
	}
	erased, err := c.EraseComment(ctx, client.EraseCommentRequest{Doc: x.Doc.Doc, Comment: x.Comment, Waiting: x.waiting()})
	return changed(err, func() error { return e.result(erased, func() { e.say("Erased the comment.") }) })
}

type commentListCmd struct {
	Doc docArg `arg:"" complete:"doc"`
	All bool   `help:"Include resolved threads."`
}

func (l commentListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	comments, err := c.Comments(ctx, l.Doc.Doc)
	if err != nil {
		return err
	}
	all := len(comments.Threads)
	comments.Threads = slices.DeleteFunc(comments.Threads, func(t client.Thread) bool { return t.Resolved && !l.All })
	if resolved := all - len(comments.Threads); resolved > 0 {
		e.note("Left out %s. --all shows them.", count(resolved, "resolved thread"))
	} else if all == 0 {
		e.note("No comments.")
	}
	if comments.SetAside > 0 {
		e.note("This leaves out %s set aside for review. See `harborline inbox set-aside`.", count(comments.SetAside, "comment"))
	}
	if comments.Locked > 0 {
		e.note("Some comments wait for their key, which comes when another reader is online.")
	}
	return e.result(comments, func() {
		for i, t := range comments.Threads {
			if i > 0 {
				e.say("")
			}
			e.thread(t)
		}
	})
}

func (e *env) thread(t client.Thread) {
	resolved := when(t.Resolved, " (resolved)")
	switch {
	case t.Passage != nil:
		e.say("Line %d: %q%s", t.Passage.Line, t.Passage.Quote, resolved)
	case t.Unsought:
		e.say("A passage that cannot be placed, since the file is now too long, is not plain text, or is not on this device%s", resolved)
	case t.Detached && t.Was == "":
		e.say("A passage that cannot be found, since the version that it was in is gone or cannot be read here%s", resolved)
	case t.Detached:
		e.say("A passage that is no longer in the text%s", resolved)
	default:
		e.say("The whole document%s", resolved)
	}
	if t.GuestLeft {
		e.say("With %s, whose share has ended", t.Guest)
	} else if t.Guest != "" {
		e.say("With the guest %s, who sees every reply", t.Guest)
	}
	if t.Suggestion != nil {
		e.suggestion(*t.Suggestion)
	} else if t.Was != "" {
		e.say("It read: %q", t.Was)
	}
	for _, c := range append([]client.Comment{t.Comment}, t.Replies...) {
		e.say("  %s  %s", short(c.ID), marks(cmp.Or(c.AuthorName, short(c.Author)), timestamp(c.Written), when(c.RedactedBy != "", "redacted by "+c.RedactedBy), when(!c.State.Reached(client.Saved), "not backed up yet")))
		for line := range strings.Lines(c.Text) {
			e.say("      %s", strings.TrimSuffix(line, "\n"))
		}
	}
}
