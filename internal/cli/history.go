package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
)

type logCmd struct {
	Doc docArg `arg:"" complete:"doc"`
}

func (l logCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	versions, err := c.Log(ctx, l.Doc.Doc)
	if err != nil {
		return err
	}
	return list(e, versions, "No versions.", versionRow)
}

func versionRow(v client.Version) []string {
	return []string{short(v.Version), timestamp(v.Time), cmp.Or(v.AuthorName, short(v.Author)), size(v.Size), v.Path, marks(
		when(v.Current, "current"),
		when(v.Deleted, "deleted"),
		when(v.SetAside, "set aside"),
		when(v.Locked, "no key yet"),
		when(!v.State.Reached(client.Saved), "on this device only"),
	)}
}

// fullVersion expands the start of a version's ID, as log prints it. It leaves "" alone.
func fullVersion(ctx context.Context, c *client.Client, doc client.Doc, start string) (string, error) {
	if start == "" || len(start) >= 64 {
		return start, nil
	}
	versions, err := c.Log(ctx, doc)
	if err != nil {
		return "", err
	}
	v, err := pickVersion(versions, start, "log "+doc.String())
	return v.Version, err
}

// pickVersion finds the one version whose ID begins with start. listedBy is the command that shows them.
func pickVersion(versions []client.Version, start, listedBy string) (client.Version, error) {
	var found client.Version
	for _, v := range versions {
		if !strings.HasPrefix(v.Version, strings.ToLower(start)) {
			continue
		}
		if found.Version != "" {
			return found, client.Errorf(client.CodeAmbiguous, "several versions start with %q", start).
				WithHint("give more of the ID, from `harborline --json %s`", listedBy)
		}
		found = v
	}
	if found.Version == "" {
		return found, client.Errorf(client.CodeNotFound, "no version starts with %q", start).WithHint("see `harborline %s`", listedBy)
	}
	return found, nil
}

type restoreCmd struct {
	Doc     docArg `arg:"" complete:"doc"`
	Version string `arg:"" help:"A version from \"harborline log\", or the start of one."`
	waitFlags
}

func (r restoreCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	version, err := fullVersion(ctx, c, r.Doc.Doc, r.Version)
	if err != nil {
		return err
	}
	return e.written(during(e, "Restoring", func() (client.Written, error) { return c.Restore(ctx, r.Doc.Doc, version, r.options()) }))
}

type setAsideCmd struct {
	List   setAsideListCmd   `cmd:"" default:"withargs" help:"List the versions that wait for review."`
	Accept setAsideAcceptCmd `cmd:"" help:"Make one of them current."`
}

type setAsideListCmd struct {
	Scope string `arg:"" optional:"" complete:"scope"`
}

func (l setAsideListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	versions, err := c.SetAside(ctx, l.Scope)
	if err != nil {
		return err
	}
	return list(e, versions, "Nothing is set aside.", versionRow)
}

type setAsideAcceptCmd struct {
	Version string `arg:"" help:"A version from \"harborline set-aside list\", or the start of one."`
	waitFlags
}

func (a setAsideAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	versions, err := c.SetAside(ctx, "")
	if err != nil {
		return err
	}
	v, err := pickVersion(versions, a.Version, "set-aside list")
	if err != nil {
		return err
	}
	return e.written(during(e, "Accepting", func() (client.Written, error) {
		return c.Accept(ctx, client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version, a.options())
	}))
}
