package cli

import (
	"cmp"
	"context"

	"harborline/client"
)

// confirmFlags belong to a command that shows what it would do, and asks first.
type confirmFlags struct {
	DryRun bool `help:"Show what would happen, and change nothing."`
	Yes    bool `short:"y" help:"Do not ask."`
}

type revokeCmd struct {
	Who          string `arg:"" complete:"who" help:"The person, or with --grant the ID of one grant."`
	Scope        string `arg:"" complete:"scope" help:"They lose this scope and the groups below it."`
	KeepInvitees bool   `help:"Spare the people whom they let in."`
	Grant        bool   `help:"Cut only the grant WHO, as listed by \"harborline grants\"."`
	confirmFlags
}

func (r revokeCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(r.Who)
	if err != nil {
		return err
	}
	req := client.RevokeRequest{Who: who, Scope: r.Scope, KeepInvitees: r.KeepInvitees, DryRun: r.DryRun || !r.Yes}
	if r.Grant {
		req.Who, req.Grant = "", r.Who
	}
	if req.DryRun {
		preview, err := c.Revoke(ctx, req)
		if err != nil {
			return err
		}
		if r.DryRun {
			return e.result(preview, func() { r.describe(e.say, preview, "Would lose") })
		}
		r.describe(e.note, preview, "Would lose")
		if err := e.confirm(ctx, "Revoke?"); err != nil {
			return err
		}
		req.DryRun = false
	}
	done, err := during(e, "Revoking", func() (client.Revocation, error) { return c.Revoke(ctx, req) })
	if err != nil && client.CodeOf(err) != client.CodeStillHasAccess {
		return err
	}
	return cmp.Or(e.result(done, func() { r.describe(e.say, done, "Lost") }), err)
}

func (r revokeCmd) describe(line func(string, ...any), v client.Revocation, verb string) {
	line("%s access: %s", verb, cmp.Or(people(v.Names, v.Lost), "nobody"))
	switch {
	case len(v.Invitees) == 0:
	case r.KeepInvitees:
		line("Spared: %s", people(v.Names, v.Invitees))
	case v.Record == "":
		line("--keep-invitees would spare: %s", people(v.Names, v.Invitees))
	}
	for _, route := range v.Remaining {
		line("Still has %s on %s: %s", route.Level, v.Names.Of(route.Scope), route.Why)
		if len(route.CutBy) > 0 {
			line("  That can be cut by: %s", people(v.Names, route.CutBy))
		}
	}
}

type reissueCmd struct {
	Space string `arg:"" complete:"scope"`
	Cut   string `placeholder:"RECORD" help:"Undo only this late cut."`
	confirmFlags
}

func (r reissueCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.ReissueRequest{Space: r.Space, Cut: r.Cut, DryRun: r.DryRun}
	if !r.DryRun && !r.Yes {
		cuts, err := c.LateCuts(ctx, r.Space)
		if err != nil {
			return err
		}
		found := false
		for _, cut := range cuts {
			if r.Cut != "" && r.Cut != cut.Record {
				continue
			}
			found = true
			e.note("%s, who was removed, cut these with record %s:", cut.Names.Of(cut.By), cut.Record)
			for _, grant := range cut.Grants {
				e.note("  %s", describeGrant(cut.Names, grant))
			}
		}
		if req.DryRun = !found; found {
			if err := e.confirm(ctx, "Grant them again?"); err != nil {
				return err
			}
		}
	}
	reissued, err := c.Reissue(ctx, req)
	if err != nil {
		return err
	}
	verb := "Granted again"
	if req.DryRun {
		verb = "Would grant again"
	}
	return e.result(reissued, func() {
		table(e, reissued.Grants, "There is nothing to reissue.", func(g client.Grant) []string {
			return []string{verb, describeGrant(reissued.Names, g)}
		})
	})
}
