package cli

import (
	"cmp"
	"context"
	"time"

	"harborline/client"
)

type watchCmd struct {
	Scope string `arg:"" optional:"" complete:"scope" help:"Only this scope and its groups."`
}

func (watchCmd) Help() string { return "With --json, each line is a JSON object." }

func (w watchCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	events, err := c.Watch(ctx, client.WatchOptions{Scope: w.Scope})
	if err != nil {
		return err
	}
	defer events.Close()
	e.note("Watching. Press Ctrl-C to stop.")
	names := client.Names{}
	for {
		event, err := events.Next()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return client.Errorf(client.CodeNotRunning, "the peer stopped").WithHint("start it with `harborline serve`")
		}
		if err := e.result(event, func() {
			if event.Kind == client.EventName {
				clear(names)
			}
			id := cmp.Or(event.Scope, event.Space)
			if _, asked := names[id]; !asked && id != "" {
				scope, _ := c.Resolve(ctx, id) // a scope without a name is shown by its ID
				names[id] = scope.Path
			}
			e.say("%s  %-10s  %s", time.Now().Format(time.TimeOnly), event.Kind, describeEvent(names.Of(id), event))
		}); err != nil {
			return err
		}
	}
}

func describeEvent(scope string, event client.Event) string {
	return marks(
		scope+when(event.Path != "", ":"+event.Path),
		when(event.Version != "", "version "+short(event.Version)),
		when(event.Deleted, "deleted"),
		string(event.State),
		when(len(event.Records) > 0, count(len(event.Records), "record")),
		when(event.Exported != "", "unsaved work is in "+event.Exported),
		when(event.Missed > 0, count(event.Missed, "event")),
	)
}
