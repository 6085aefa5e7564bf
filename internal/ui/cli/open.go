package cli

import (
	"context"
	"errors"
	"os/exec"
	"runtime"

	"harborline/client"
	"harborline/internal/ui/web"
)

type openCmd struct {
	Port      uint16 `placeholder:"PORT" help:"The loopback port to serve on (default: a free one)."`
	NoBrowser bool   `help:"Only print the address."`
}

func (openCmd) Help() string {
	return "The app is served to this machine only, until the command ends. Whoever has the address can act as you."
}

func (o openCmd) Run(ctx context.Context, e *env, c *client.Client) (err error) {
	if _, err := c.Identity(ctx); err != nil {
		return err
	}
	server, err := web.Listen(c, o.Port)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	opened := struct {
		URL string `json:"url"`
	}{server.URL()}
	if err := e.result(opened, func() { e.say("%s", opened.URL) }); err != nil {
		return err
	}
	e.note("The web app is at this address. Keep it to yourself. Press Ctrl-C to stop.")
	if !o.NoBrowser {
		failed := make(chan error, 1)
		go func() { failed <- browse(server.OneTimeURL()) }()
		select {
		case err := <-failed:
			if err != nil {
				e.note("No browser started (%v). Paste the address into one.", err)
			}
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return nil
}

// browse shows a URL in the default browser. It may not return until that is closed.
func browse(url string) error {
	switch runtime.GOOS {
	case "darwin":
		return exec.Command("open", url).Run()
	case "windows":
		return exec.Command("rundll32", "url.dll,FileProtocolHandler", url).Run()
	default:
		return exec.Command("xdg-open", url).Run()
	}
}
