package cli

import (
	"context"

	"harborline/client"
)

type pinCmd struct {
	Doc  docArg `arg:"" complete:"doc"`
	Undo bool   `help:"Unpin it."`
}

func (pinCmd) Help() string {
	return "A device with too little room keeps pinned and recent documents, and fetches the others when they are read. See `harborline settings --budget`."
}

func (p pinCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	doc, err := c.Pin(ctx, p.Doc.Doc, !p.Undo)
	if err != nil {
		return err
	}
	return e.result(doc, func() {
		switch {
		case p.Undo:
			e.say("Unpinned %s.", doc.Path)
		case doc.OnlineOnly:
			e.say("Pinned %s. It is being fetched, and `harborline ls` shows it as online only until it is here.", doc.Path)
		default:
			e.say("Pinned %s. It is available offline.", doc.Path)
		}
	})
}
