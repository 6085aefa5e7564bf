package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
	"harborline/internal/base/endtime"
)

type grantCmd struct {
	Who       string       `arg:"" complete:"who" help:"The person, or with --group a scope of the same space."`
	Scope     string       `arg:"" complete:"scope"`
	Level     client.Level `required:"" enum:"hold,read,comment,write,admin" placeholder:"L" help:"hold, read, comment, write or admin."`
	CanShare  bool         `help:"Let them invite others, up to the same level."`
	NoHistory bool         `help:"Give them each document as it is now, without its earlier versions."`
	Until     dateArg      `placeholder:"DATE" help:"End the access after this day, such as 2030-03-31, or at a time, such as \"2030-03-31 18:00\"."`
	Group     bool         `help:"Give the access to everyone who reads the scope WHO."`
	Via       string       `placeholder:"GRANT" help:"Which of your own grants to delegate from."`
	Quiet     bool         `help:"Send no notice: you pass the link by hand."`
	Lower     bool         `help:"Keep the last day that they had, and give no history if they had none."`
	waitingFlags
}

func (grantCmd) Help() string {
	return "Granting again replaces all their terms on that scope: the level, the last day, the right to invite and the history. Their invitees stay."
}

func (g grantCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(g.Who)
	if err != nil {
		return err
	}
	req := client.GrantRequest{Who: who, Scope: g.Scope, Level: g.Level, CanShare: g.CanShare, NoHistory: g.NoHistory, Until: g.Until.end, Via: g.Via, Quiet: g.Quiet, Lower: g.Lower, Waiting: g.waiting()}
	if g.Group {
		req.Who, req.Group = "", g.Who
	}
	granted, err := c.Grant(ctx, req)
	return changed(err, func() error { return g.show(e, granted) })
}

func (g grantCmd) show(e *env, granted client.Granted) error {
	if granted.Why != "" {
		e.note("They still have more than that on %s, which has to be changed where it comes from: %s", g.Scope, granted.Why)
	}
	return e.result(granted, func() {
		e.say("Granted %s on %s%s.", g.Level, g.Scope, when(granted.Level != g.Level, "; their level is still "+string(granted.Level)))
		if until := granted.Until; !until.IsZero() {
			e.say("It ends at %s, and with it the access of anyone whom they invite.", endtime.Format(until))
		}
		e.confirmation(granted.Confirmation)
		if g.Level != client.Hold {
			e.say("%s", describeHistory(g.NoHistory))
		}
		switch {
		case g.Group:
			return
		case g.Quiet:
			e.say("Pass them this link, for `harborline join`:")
		default:
			e.say("Their devices are being told. This link, for `harborline join`, does the same by hand:")
		}
		e.say("%s", granted.Link)
	})
}

// describeHistory says what of the past goes with a grant.
func describeHistory(noHistory bool) string {
	if noHistory {
		return "Earlier versions do not go with it, nor does what was deleted or moved away."
	}
	return "Earlier versions of the documents go with it, unless you use --no-history. What was deleted or moved away does not."
}

type canCmd struct {
	Who    string       `arg:"" complete:"who"`
	Action client.Level `arg:"" enum:"hold,read,comment,write,admin" help:"hold, read, comment, write or admin."`
	Target string       `arg:"" name:"scope|doc" complete:"scope"`
}

func (q canCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(q.Who)
	if err != nil {
		return err
	}
	answer, err := c.Can(ctx, who, q.Action, q.Target)
	if err != nil {
		return err
	}
	verdict, exit := "yes", error(nil)
	if !answer.Allowed {
		verdict, exit = "no", errNo
	}
	return cmp.Or(e.result(answer, func() { e.say("%s: %s", verdict, answer.Why) }), exit)
}

type whoCmd struct {
	Target string  `arg:"" name:"scope|doc" complete:"scope"`
	Groups bool    `help:"With --json, also list those who are only in groups inside the scope. The table always does."`
	On     dateArg `placeholder:"DATE" help:"List who could read on a day, such as 2030-03-31, or at a time. It takes an admin of the space."`
}

func (w whoCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	ask := c.Who
	if w.Groups || !e.json && !strings.Contains(w.Target, ":") {
		ask = c.WhoWithGroups
	}
	if !w.On.start.IsZero() {
		ask = func(ctx context.Context, _ string) ([]client.Access, error) { return w.pastReaders(ctx, e, c) }
	}
	access, err := ask(ctx, w.Target)
	if err != nil {
		return err
	}
	return list(e, access, "Nobody has access.", func(a client.Access) []string {
		return []string{cmp.Or(a.Name, "-"), cmp.Or(short(a.Person), "-"), string(a.Level), a.Through}
	})
}

type grantsCmd struct {
	Space string `arg:"" complete:"scope"`
	All   bool   `help:"Include the grants that have ended."`
}

func (g grantsCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	graph, err := c.Graph(ctx, g.Space)
	if err != nil {
		return err
	}
	below := map[string][]client.Grant{}
	for _, grant := range graph.Grants {
		below[grant.Via] = append(below[grant.Via], grant)
	}
	var shown []client.Grant
	depth := map[string]int{}
	var descend func(via string)
	descend = func(via string) {
		for _, grant := range below[via] {
			depth[grant.Grant] = depth[via] + 1
			if grant.Live || g.All {
				shown = append(shown, grant)
			}
			descend(grant.Grant)
		}
	}
	descend("")
	return list(e, shown, "Nobody but the owners has been let in.", func(grant client.Grant) []string {
		indent := strings.Repeat("  ", min(depth[grant.Grant]-1, 16))
		return []string{indent + describeGrant(graph.Names, grant), marks(when(grant.CanShare, "can share"), when(!grant.Live, "ended")), grant.Grant}
	})
}

func describeGrant(names client.Names, g client.Grant) string {
	audience := names.Of(g.Person)
	if g.Group != "" {
		audience = "everyone in " + names.Of(g.Group)
	}
	return audience + ": " + string(g.Level) + " on " + names.Of(g.Scope) + ", from " + names.Of(g.Issuer)
}
