package cli

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strconv"

	"harborline/client"
)

type lsCmd struct {
	Scope   placeArg `arg:"" optional:"" complete:"scope" help:"SCOPE, or SCOPE:PREFIX for the paths that start so."`
	Deleted bool     `help:"Include deleted documents."`
	Partial bool     `help:"List what can be read, even if some latest versions wait for their key."`
}

func (l lsCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if l.Scope.Scope == "" {
		return spaceListCmd{}.Run(ctx, e, c)
	}
	docs, err := c.List(ctx, l.Scope.Scope, client.ListOptions{Prefix: l.Scope.Path, Deleted: l.Deleted, SetAside: true, Partial: l.Partial})
	if err != nil {
		return err
	}
	if scope, err := c.Resolve(ctx, l.Scope.Scope); err == nil && scope.HeldBack > 0 {
		e.note("This list lacks %s that a writer has yet to review.", count(scope.HeldBack, "document"))
	}
	if e.json { // A script can get all that it is given.
		docs = slices.DeleteFunc(docs, func(d client.Document) bool {
			if d.OnlySetAside {
				e.note("%s is left out: it is set aside for review. See `harborline inbox set-aside`.", d.Path)
			}
			return d.OnlySetAside
		})
	}
	return list(e, docs, "No documents. Groups are listed apart: see `harborline group list`.", func(d client.Document) []string {
		return []string{size(d.Size), timestamp(d.Time), d.Path, marks(
			when(!d.State.Reached(client.Saved), "not backed up yet"),
			when(d.Deleted && !d.Moved, "deleted"),
			when(d.Moved, "moved away"),
			when(d.OnlineOnly, "online only"),
			when(d.Pinned, "pinned"),
			when(d.Damaged, "damaged"),
			when(len(d.Concurrent) > 0 && !d.Damaged, count(len(d.Concurrent), "concurrent version")), // A damaged latest version is among those.
			when(len(d.Disputed) > 0, "disputed"),
			when(d.OnlySetAside, "set aside for review"),
			when(d.SetAside > 0 && !d.OnlySetAside, strconv.Itoa(d.SetAside)+" set aside"),
		)}
	})
}

type rmCmd struct {
	Doc       docArg `arg:"" complete:"doc"`
	Recursive bool   `short:"r" help:"Delete a folder, with every document in it."`
	waitFlags
}

func (r rmCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if r.Recursive {
		return e.treeWritten("Deleted")(during(e, "Deleting", func() (client.TreeWritten, error) { return c.RemoveTree(ctx, r.Doc.Doc, r.options()) }))
	} else if isTree(ctx, c, r.Doc.Doc) {
		return usage("pass -r to delete all that is in it", "%s is a folder", r.Doc)
	}
	w, err := during(e, "Deleting", func() (client.Written, error) { return c.Remove(ctx, r.Doc.Doc, r.options()) })
	if !stands(err) {
		return err
	}
	e.noteEffects(nil, w.Takedown)
	return cmp.Or(e.result(w, func() { e.say("Deleted %s. The deletion is %s.", w.Path, describeState(w.State)) }), err)
}

type mvCmd struct {
	From docArg   `arg:"" complete:"doc"`
	To   placeArg `arg:"" complete:"doc"`
	consentFlags
	waitFlags
}

func (mvCmd) Help() string {
	return "A move to another scope makes a new document there, without the history and the comments, and asks first if anyone can newly read it. " +
		"A folder takes the name TO, or goes inside it if TO ends in / or is a scope."
}

func (m mvCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if isTree(ctx, c, m.From.Doc) {
		return m.moveTree(ctx, e, c)
	}
	return e.written(withConsent(ctx, e, m.consentFlags, func(consent client.Consent, examined string) (client.Written, error) {
		opts := m.options()
		opts.Consent, opts.Base = consent, examined
		return during(e, "Moving", func() (client.Written, error) {
			return c.Move(ctx, m.From.Doc, m.To.into(path.Base(m.From.Path)), opts)
		})
	}))
}
