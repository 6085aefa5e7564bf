package cli

import (
	"context"
	"os"
	"path"
	"path/filepath"

	"harborline/client"
	"harborline/internal/base/await"
)

type followCmd struct {
	Start followStartCmd `cmd:"" default:"withargs" help:"Read a public document, and keep a current copy. The word \"start\" can be left out."`
	List  followListCmd  `cmd:"" help:"List the followed documents."`
	Stop  followStopCmd  `cmd:"" help:"Forget a followed document, and delete the peer's copy."`
}

type followStartCmd struct {
	Link   string `arg:"" help:"The link, or an ID from \"harborline follow list\"."`
	Output string `short:"o" placeholder:"FILE" help:"Write here instead of to stdout."`
	Watch  bool   `help:"Keep running, and write each new version to FILE."`
}

func (f *followStartCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if f.Output == "-" {
		f.Output = ""
	}
	if f.Watch && f.Output == "" {
		return usage("add -o FILE", "--watch needs a file to keep current")
	}
	link, err := e.pasted(f.Link)
	if err != nil {
		return err
	}
	for shown := ""; ; {
		doc, err := during(e, "Fetching", func() (client.Followed, error) { return c.Follow(ctx, link) })
		if err == nil && doc.Version != shown {
			shown, err = doc.Version, f.show(ctx, e, c, doc)
		}
		if !f.Watch || err != nil && ctx.Err() == nil {
			return err
		}
		if await.Sleep(ctx, followWatchPause) != nil {
			return nil
		}
	}
}

func (f *followStartCmd) show(ctx context.Context, e *env, c *client.Client, doc client.Followed) error {
	content, err := c.GetFollowed(ctx, doc.Resource)
	if err != nil {
		return err
	}
	defer content.Close()
	if doc.Stale {
		e.note("No host confirmed that this is still current. It is the version of %s.", timestamp(doc.Time))
	}
	if f.Output == "" && !e.json {
		return cutShort(e.stream(content))
	}
	if f.Output != "" {
		if err := f.chooseFile(doc.Path); err != nil {
			return err
		}
		if err := saveAs(f.Output, publicName(doc.Path), content); err != nil {
			return err
		}
	}
	return e.result(doc, func() { e.say("%s: %s, published %s", doc.Path, size(doc.Size), timestamp(doc.Time)) })
}

// chooseFile turns an Output that is a folder into a file in it, once. The
// publisher picks that name, so it must not be one of the user's.
func (f *followStartCmd) chooseFile(public string) error {
	if info, _ := os.Stat(f.Output); info == nil || !info.IsDir() { // saving reports any failure
		return nil
	}
	f.Output = filepath.Join(f.Output, publicName(public))
	if _, err := os.Lstat(f.Output); err == nil {
		return client.Errorf(client.CodeExists, "%s already exists, and the publisher chose that name", f.Output).
			WithHint("to replace a file, name it with -o FILE")
	}
	return nil
}

// publicName is a file name that a stranger chose. It is never a hidden one, such as a shell's start-up file.
func publicName(public string) string {
	name := path.Base(public)
	return when(name[0] == '.', "_") + name
}

type followListCmd struct{}

func (followListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	all, err := c.Following(ctx)
	if err != nil {
		return err
	}
	return list(e, all, "Nothing is followed. `harborline follow LINK` reads a public document.", func(f client.Followed) []string {
		return []string{short(f.Resource), f.Path, size(f.Size), timestamp(f.Time), marks(when(f.Withdrawn, "withdrawn"), when(f.Stale, "unconfirmed"))}
	})
}

type followStopCmd struct {
	Link string `arg:"" help:"The link, or an ID from \"harborline follow list\"."`
}

func (f followStopCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	link, err := e.pasted(f.Link)
	if err != nil {
		return err
	}
	if err := c.Unfollow(ctx, link); err != nil {
		return err
	}
	return e.done("No longer following it.")
}
