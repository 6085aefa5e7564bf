package cli

import (
	"cmp"
	"context"
	"path"
	"strconv"

	"harborline/client"
)

type lsCmd struct {
	Scope   placeArg `arg:"" optional:"" complete:"scope" help:"SCOPE, or SCOPE:PREFIX for the paths that start so."`
	Deleted bool     `help:"Include deleted documents."`
}

func (l lsCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if l.Scope.Scope == "" {
		return spaceListCmd{}.Run(ctx, e, c)
	}
	docs, err := c.List(ctx, l.Scope.Scope, client.ListOptions{Prefix: l.Scope.Path, Deleted: l.Deleted})
	if err != nil {
		return err
	}
	return list(e, docs, "No documents. Groups are listed apart: see `harborline group list`.", func(d client.Document) []string {
		return []string{size(d.Size), timestamp(d.Time), d.Path, marks(
			when(!d.State.Reached(client.Saved), "on this device only"),
			when(d.Deleted, "deleted"),
			when(d.Damaged, "damaged"),
			when(len(d.Concurrent) > 0, count(len(d.Concurrent), "concurrent version")),
			when(d.SetAside > 0, strconv.Itoa(d.SetAside)+" set aside"),
		)}
	})
}

type rmCmd struct {
	Doc docArg `arg:"" complete:"doc"`
	waitFlags
}

func (r rmCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	w, err := during(e, "Deleting", func() (client.Written, error) { return c.Remove(ctx, r.Doc.Doc, r.options()) })
	if !stands(err) {
		return err
	}
	return cmp.Or(e.result(w, func() { e.say("Deleted %s. The deletion is %s.", w.Path, describeState(w.State)) }), err)
}

type mvCmd struct {
	From docArg   `arg:"" complete:"doc"`
	To   placeArg `arg:"" complete:"doc"`
	waitFlags
}

func (mvCmd) Help() string {
	return "A move to another scope makes a new document there, without the history, and says who can newly read it."
}

func (m mvCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	audience, err := newReaders(ctx, c, m.From.Scope, m.To.Scope)
	if err != nil {
		return err
	}
	w, err := during(e, "Moving", func() (client.Written, error) {
		return c.Move(ctx, m.From.Doc, m.To.into(path.Base(m.From.Path)), m.options())
	})
	if stands(err) && audience != "" {
		e.note("Now also readable by: %s", audience)
	}
	return e.written(w, err)
}

// newReaders names those who read the scope to, but not the scope from.
func newReaders(ctx context.Context, c *client.Client, from, to string) (string, error) {
	if from == to {
		return "", nil
	}
	target, err := c.Resolve(ctx, to)
	if err != nil || target.Public {
		return "anyone", err
	}
	before, err := c.Who(ctx, from)
	if err != nil {
		return "", err
	}
	after, err := c.Who(ctx, to)
	if err != nil {
		return "", err
	}
	reads := map[string]bool{}
	for _, a := range before {
		reads[a.Person] = a.Level != client.Hold
	}
	var gained []string
	names := client.Names{}
	for _, a := range after {
		if a.Level != client.Hold && !reads[a.Person] {
			gained, names[a.Person] = append(gained, a.Person), a.Name
		}
	}
	return people(names, gained), nil
}
