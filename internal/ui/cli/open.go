package cli

import (
	"context"
	"errors"
	"os/exec"
	"runtime"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/ui/launcher"
)

// browserFlags belong to a command that serves the web app.
type browserFlags struct {
	Port      uint16 `placeholder:"PORT" help:"The loopback port to serve on (default: a free one)."`
	NoBrowser bool   `help:"Only print the address."`
}

type openCmd struct{ browserFlags }

func (openCmd) Help() string {
	return "The app is served to this machine only, until the command ends. Whoever has the address can act as you."
}

func (o openCmd) Run(ctx context.Context, e *env, c *client.Client) (err error) {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	if _, err := c.Identity(ctx); err != nil {
		return err
	}
	app, err := launcher.Open(ctx, peer.Config{Home: dir}, o.Port)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, app.Close()) }()
	if err := e.showAddress(app.URL(), "The web app is at this address. Keep it to yourself. Press Ctrl-C to stop."); err != nil {
		return err
	}
	go o.browse(ctx, e, app.OneTimeURL())
	<-app.Done()
	return nil
}

func (e *env) showAddress(url, note string) error {
	opened := struct {
		URL string `json:"url"`
	}{url}
	defer e.note("%s", note)
	return e.result(opened, func() { e.say("%s", url) })
}

// browse shows a URL in the default browser. It may not return until that is closed, or ctx ends.
func (f browserFlags) browse(ctx context.Context, e *env, url string) {
	if f.NoBrowser {
		return
	}
	opener := exec.Command("xdg-open", url)
	switch runtime.GOOS {
	case "darwin":
		opener = exec.Command("open", url)
	case "windows":
		opener = exec.Command("rundll32", "url.dll,FileProtocolHandler", url)
	}
	ended := make(chan error, 1)
	go func() { ended <- opener.Run() }()
	select {
	case err := <-ended:
		if err != nil {
			e.note("No browser started (%v). Paste the address into one.", err)
		}
	case <-ctx.Done():
	}
}
