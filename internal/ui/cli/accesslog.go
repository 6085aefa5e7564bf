package cli

import (
	"cmp"
	"context"

	"harborline/client"
)

type accessLogCmd struct {
	Scope string `arg:"" complete:"scope"`
}

func (a accessLogCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	out := jsonPages[client.AccessChange]{env: e}
	for page, err := range c.AccessLogPages(ctx, a.Scope, client.MaxPage) {
		if err != nil {
			return err
		}
		if e.json {
			err = out.add(page)
		} else {
			table(e, page, "Nobody has been let in or removed.", func(change client.AccessChange) []string { return []string{changedAt(change), change.Text} })
		}
		if err = cmp.Or(err, e.writeErr); err != nil {
			return err
		}
	}
	return out.end()
}

func changedAt(change client.AccessChange) string {
	if !change.Time.IsZero() {
		return timestamp(change.Time)
	}
	return cmp.Or(marks(when(!change.After.IsZero(), "after "+timestamp(change.After)), when(!change.Before.IsZero(), "before "+timestamp(change.Before))), "time unknown")
}

func (w whoCmd) pastReaders(ctx context.Context, e *env, c *client.Client) ([]client.Access, error) {
	readers, err := c.PastReaders(ctx, client.PastReadersRequest{Scope: w.Target, From: w.On.start, Until: w.On.end})
	if err == nil && !readers.Certain {
		e.note("Some changes have no recorded time, so this list may have people who had no access then. See `harborline access-log`.")
	}
	return readers.Access, err
}
