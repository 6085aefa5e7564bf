package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"harborline/client"
)

// confirmFlags belong to a command that shows what it would do, and asks first.
type confirmFlags struct {
	DryRun bool `help:"Show what would happen, and change nothing."`
	Yes    bool `short:"y" help:"Do not ask."`
}

type revokeCmd struct {
	Who          string `arg:"" complete:"who" help:"The person, also by the name or ID that \"harborline who\" prints; or with --grant the ID of one grant."`
	Scope        string `arg:"" complete:"scope" help:"They lose this scope and the groups below it."`
	KeepInvitees bool   `help:"Spare the people whom they let in."`
	Grant        bool   `help:"Revoke only the grant WHO, as listed by \"harborline grants\"."`
	confirmFlags
	waitingFlags
}

func (r revokeCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(r.Who)
	if err != nil {
		return err
	}
	req := client.RevokeRequest{Who: who, Scope: r.Scope, KeepInvitees: r.KeepInvitees, DryRun: r.DryRun || !r.Yes, Waiting: r.waiting()}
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
		req.DryRun, req.Expect = false, preview.Digest
	}
	done, err := during(e, "Revoking", func() (client.Revocation, error) { return c.Revoke(ctx, req) })
	if err != nil && done.Record == "" && client.CodeOf(err) != client.CodeStillHasAccess {
		return err
	}
	verb := "Lost"
	if c := done.Confirmation; c != nil && !c.Confirmed && (c.Hosts > 0 || err != nil) {
		verb = "Will lose"
	}
	return cmp.Or(e.result(done, func() {
		r.describe(e.say, done, verb)
		e.confirmation(done.Confirmation)
	}), err)
}

func (r revokeCmd) describe(line func(string, ...any), v client.Revocation, verb string) {
	line("%s access: %s", verb, cmp.Or(marks(people(v.Names, v.Lost), when(v.UnlistedLose, "members of a closed group")), "nobody"))
	if c := v.Confirmation; c != nil && c.LeaseDays > 0 {
		line("! The space has a long lease, so a disconnected colleague or host can go on sending to them for %s.", count(c.LeaseDays, "day"))
	}
	partial := slices.DeleteFunc(slices.Clone(v.Changes), func(c client.Change) bool { return c.Out && len(c.Keeps) == 0 })
	for _, change := range partial[:min(len(partial), maxListedPeople)] {
		line("%s", describeChange(v.Names, change))
	}
	if more := len(partial) - maxListedPeople; more > 0 {
		line("Others who keep something: %d. --json lists them.", more)
	}
	if len(v.UnlistedKeep) > 0 {
		line("Whoever is in a closed group keeps %s. An admin of the space can tell who that is.", describeHoldings(v.UnlistedKeep))
	}
	if v.ClosedMayRemain {
		line("If they are also in a group that is closed to you, they may stay in it. An admin can remove them from all.")
	}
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
			line("  That can be revoked by: %s", people(v.Names, route.CutBy))
		}
	}
}

// describeChange tells what happens to someone who keeps something.
func describeChange(names client.Names, c client.Change) string {
	if c.Out {
		return fmt.Sprintf("%s keeps, elsewhere in the space: %s", names.Of(c.Person), describeHoldings(c.Keeps))
	}
	drops := make([]string, len(c.Drops))
	for i, drop := range c.Drops {
		drops[i] = fmt.Sprintf("%s to %s on %s", drop.From, drop.To, names.Of(drop.Scope))
	}
	return fmt.Sprintf("%s is not out: drops from %s; keeps %s", names.Of(c.Person), strings.Join(drops, ", from "), describeHoldings(c.Keeps))
}

func describeHoldings(held []client.Holding) string {
	words := make([]string, len(held))
	for i, h := range held {
		words[i] = fmt.Sprintf("%s on %s", h.Level, h.Path)
	}
	return strings.Join(words, ", ")
}

type reissueCmd struct {
	Space string `arg:"" complete:"scope"`
	Cut   string `placeholder:"RECORD" help:"Undo only this late revocation."`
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
			if cut.Held || !strings.HasPrefix(cut.Record, r.Cut) {
				continue
			}
			found = true
			describeLateCut(e.note, cut)
		}
		if req.DryRun = !found; found {
			if err := e.confirm(ctx, "Grant them again?"); err != nil {
				return err
			}
		}
	}
	reissued, err := c.Reissue(ctx, req)
	verb := "Granted again"
	if req.DryRun {
		verb = "Would grant again"
	}
	return changed(err, func() error {
		return e.result(reissued, func() {
			table(e, reissued.Grants, "There is nothing to reissue.", func(g client.Grant) []string {
				return []string{verb, describeGrant(reissued.Names, g)}
			})
		})
	})
}
