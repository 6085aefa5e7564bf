package cli

import (
	"cmp"
	"context"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
)

const (
	// drainPoll is how often a drain's progress is looked at.
	drainPoll = time.Second
	// drainStuckLooks is how many looks in a row must find every space stuck. A peer that has just started finds most so.
	drainStuckLooks = 10
)

type drainCmd struct {
	Cancel  bool `help:"Host again. Spaces that have moved stay where they are."`
	AllBack bool `help:"After a restore: you have checked that every space which this peer hosted has come back."`
}

func (drainCmd) Help() string {
	return "The other hosts of each space fill a replacement, and then dismiss this peer. That goes on after Ctrl-C, and after a restart."
}

func (d drainCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	progress, err := c.SetDrain(ctx, client.DrainRequest{Cancel: d.Cancel, AllBack: d.AllBack})
	if err != nil {
		return err
	}
	if d.Cancel {
		return e.result(progress, func() {
			e.say("The drain is cancelled.%s", when(progress.Draining, " Spaces go on leaving while this peer hosts for nobody: see `harborline settings`."))
		})
	}
	for told, stuckLooks := 0, 0; progress.Draining && progress.Spaces+progress.Mailboxes > 0 && stuckLooks < drainStuckLooks; stuckLooks++ {
		if progress.Spaces != told {
			told = progress.Spaces
			e.note("Still to move: %s, with %s.", count(progress.Spaces, "space"), size(progress.Bytes))
		}
		if len(progress.Stuck) < progress.Spaces || progress.StuckMailboxes < progress.Mailboxes {
			stuckLooks = 0
		}
		if await.Sleep(ctx, drainPoll) != nil {
			return client.Errorf(client.CodeTimeout, "the drain goes on, and it is not yet safe to switch off").WithHint("run `harborline drain` again to see its progress")
		}
		if progress, err = c.Drain(ctx); err != nil {
			return err
		}
	}
	var unfinished error
	if progress.Restored && progress.Spaces+progress.Mailboxes == 0 {
		unfinished = client.Errorf(client.CodeTimeout, "it may not be safe to switch off: this peer's store was lost or put back, so it may be a host of spaces that have not reached it since").
			WithHint("keep it on until the owners who named it have been online, and then run `harborline drain --all-back`")
	} else if !progress.Safe {
		left := cmp.Or(when(progress.Spaces > 0, count(progress.Spaces, "space")), "people's mail")
		unfinished = client.Errorf(client.CodeTimeout, "it is not safe to switch off: %s cannot move", left).
			WithHint("keep this peer on, and run `harborline drain` again once that is mended")
	}
	return changed(unfinished, func() error {
		return e.result(progress, func() {
			for _, s := range progress.Stuck {
				e.say("%s: %s", s.Space, s.Reason)
			}
			if progress.StuckMailboxes > 0 {
				e.say("No other community peer can take the mail of %d of its users, whose recovery codes depend on it: add one to the network.", progress.StuckMailboxes)
			}
			if progress.Safe {
				e.say("Every space has moved. It is safe to switch off.")
			}
		})
	})
}
