package cli

import (
	"context"
	"strings"

	"harborline/client"
)

type hostedCmd struct {
	List hostedListCmd `cmd:"" default:"1" help:"List the spaces that this community peer stores, largest first."`
	Drop hostedDropCmd `cmd:"" help:"Give up one space, or stop serving one public page."`
}

type hostedListCmd struct{}

func (hostedListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosted, err := c.Hosted(ctx)
	if err != nil {
		return err
	}
	return e.result(hosted, func() {
		table(e, hosted.Spaces, "This peer hosts no space.", func(s client.HostedSpace) []string {
			var owners []string
			for _, owner := range s.Owners {
				owners = append(owners, short(owner))
			}
			return []string{s.Space, size(s.Bytes), marks("owned by "+strings.Join(owners, " "), when(s.Dropped, "dropped, and being handed over"))}
		})
		for _, id := range hosted.Dropped {
			e.say("Dropped: %s", id)
		}
	})
}

type hostedDropCmd struct {
	What string `arg:"" help:"A space's ID from \"hosted\", or a public page's ID, link or address."`
	Undo bool   `help:"Serve the page again, or let the space's owner add this peer again."`
	Yes  bool   `short:"y" help:"Do not ask."`
	waitingFlags
}

func (d hostedDropCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	what, err := e.pasted(d.What)
	if err == nil && !d.Yes && !d.Undo {
		err = e.confirm(ctx, "A page is no longer served here, and a space moves to other hosts. Drop it?")
	}
	if err != nil {
		return err
	}
	dropped, err := c.Drop(ctx, client.DropRequest{What: what, Undo: d.Undo, Waiting: d.waiting()})
	return changed(err, func() error {
		return e.result(dropped, func() {
			switch {
			case d.Undo:
				e.say("%s is no longer dropped.", short(dropped.ID))
			case dropped.Space:
				e.say("Dropped the space %s. This peer will not take it again.", short(dropped.ID))
			default:
				e.say("Dropped %s. Other hosts may still serve it.", short(dropped.ID))
			}
		})
	})
}
