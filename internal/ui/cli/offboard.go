package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
)

type offboardCmd struct {
	Who          string `arg:"" complete:"who" help:"The person, also by the name or ID that \"harborline who\" prints."`
	KeepInvitees bool   `help:"Spare the people whom they let in."`
	OnlyMine     bool   `help:"Only remove them from the spaces that you are in. Without it, exit 0 takes a keeper of the list of members, who suspends them from the others."`
	confirmFlags
	waitingFlags
}

func (o offboardCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(o.Who)
	if err != nil {
		return err
	}
	req := client.OffboardRequest{Who: who, KeepInvitees: o.KeepInvitees, OnlyMine: o.OnlyMine, DryRun: o.DryRun || !o.Yes, Waiting: o.waiting()}
	if req.DryRun {
		preview, err := c.Offboard(ctx, req)
		if err != nil {
			return err
		}
		if o.DryRun {
			return e.result(preview, func() { o.describe(e.say, preview, "Would lose") })
		}
		if len(preview.Spaces) > 0 || preview.Suspension.State == client.SuspensionPossible {
			o.describe(e.note, preview, "Would lose")
			if err := e.confirm(ctx, "Remove them from all of these?"); err != nil {
				return err
			}
		}
		req.Who, req.DryRun, req.Expect = preview.Person, false, map[string]string{}
		for _, space := range preview.Spaces {
			req.Expect[space.Space] = space.Digest
		}
	}
	done, err := during(e, "Revoking", func() (client.Offboarded, error) { return c.Offboard(ctx, req) })
	return changed(err, func() error {
		shown := e.result(done, func() { o.describe(e.say, done, cmp.Or(when(err != nil || o.NoWait, "Will lose"), "Lost")) })
		if shown == nil && done.Left {
			return client.Errorf(client.CodeStillHasAccess, "%s still has a part in some spaces", cmp.Or(done.Name, short(done.Person))).
				WithHint("the list says who can end each; `harborline owner` removes an owner or a trustee")
		}
		return shown
	})
}

func (o offboardCmd) describe(line func(string, ...any), v client.Offboarded, verb string) {
	if len(v.Spaces) == 0 {
		line("%s is in none of your spaces.", cmp.Or(v.Name, short(v.Person)))
	}
	indented := func(format string, args ...any) { line("  "+format, args...) }
	for _, space := range v.Spaces {
		line("%s:", space.Name)
		revokeCmd{KeepInvitees: o.KeepInvitees}.describe(indented, space.Revocation, verb)
		if space.Trustee {
			indented("Still a trustee.")
		}
		if space.Failure != "" {
			indented("Not finished: %s", space.Failure)
		}
	}
	if len(v.Unseen) > 0 {
		line("Only an admin can tell whether they are in a closed group of: %s", strings.Join(v.Unseen, ", "))
	}
	describeSuspension(line, v.Suspension)
}
