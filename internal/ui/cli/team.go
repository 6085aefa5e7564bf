package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
)

type teamCmd struct {
	List   teamListCmd   `cmd:"" default:"1" help:"List your teams, their people and their spaces."`
	Create teamCreateCmd `cmd:"" help:"Make a team that you lead."`
	Add    teamAddCmd    `cmd:"" help:"Put a person in a team and its spaces, or change whether they lead it."`
	Remove teamRemoveCmd `cmd:"" help:"Take a person out of a team and its spaces."`
	Grant  teamGrantCmd  `cmd:"" help:"Let a team into a space or group. It takes an admin there."`
	Revoke teamRevokeCmd `cmd:"" help:"Take a team out of a space or group."`
	Card   teamCardCmd   `cmd:"" help:"Print what an admin who is not in the team needs to let it in."`
}

func teamPeople(people []client.TeamMember) string {
	var names []string
	for _, p := range people {
		names = append(names, strings.TrimSpace(p.Name+" ("+short(p.Person)+when(p.Lead, ", lead")+")"))
	}
	return strings.Join(names, ", ")
}

type teamListCmd struct{}

func (teamListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	teams, err := c.Teams(ctx)
	if err != nil {
		return err
	}
	return e.result(teams, func() {
		if len(teams) == 0 {
			e.say("You are in no team. Make one with `harborline team create NAME`.")
		}
		for _, team := range teams {
			e.say("%s: %s", team.Name, teamPeople(team.Members))
			for _, held := range team.Scopes {
				e.say("  %s on %s", held.Level, held.Path)
			}
		}
	})
}

type teamCreateCmd struct {
	Name string `arg:""`
}

func (t teamCreateCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	team, err := during(e, "Finding hosts", func() (client.Team, error) { return c.CreateTeam(ctx, client.TeamRequest{Name: t.Name}) })
	return changed(err, func() error {
		return e.result(team, func() {
			e.say("Created the team %s. It is also a space of its own, which its people can write in.", team.Name)
		})
	})
}

type teamCardCmd struct {
	Team string `arg:"" complete:"scope"`
}

func (t teamCardCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	teams, err := c.Teams(ctx)
	teams = slices.DeleteFunc(teams, func(team client.Team) bool { return !team.Lead || team.Name != t.Team && team.Space != t.Team })
	if len(teams) != 1 {
		return cmp.Or[error](err, client.Errorf(client.CodeNotFound, "%q is not one team that you lead", t.Team).WithHint("`harborline team list --json` has each team's leads, and the ID of its space"))
	} else if teams[0].Card == "" {
		return client.Errorf(client.CodeInvalid, "the team has no card, since it has no hosts that could say who leads it").WithHint("give its space one, with `harborline host auto` or `host add`")
	}
	return e.result(teams[0], func() {
		e.say("%s", teams[0].Card)
		e.note("For a week, an admin can give it to `harborline team grant`. It names the team and its leads, and opens nothing.")
	})
}

// teamPerson names one person of a team.
type teamPerson struct {
	Team string `arg:"" complete:"scope"`
	Who  string `arg:"" complete:"who"`
	waitingFlags
}

func (t teamPerson) change(e *env, lead bool, verb string, change func(client.TeamMemberRequest) (client.TeamChange, error)) error {
	who, err := e.pasted(t.Who)
	if err != nil {
		return err
	}
	done, err := during(e, "Changing the team", func() (client.TeamChange, error) {
		return change(client.TeamMemberRequest{Team: t.Team, Who: who, Lead: lead, Waiting: t.waiting()})
	})
	return changed(err, func() error {
		return e.result(done, func() {
			e.say("They are %s %s%s.", verb, done.Name, when(len(done.Spaces) > 0, ", whose spaces are: "+strings.Join(done.Spaces, ", ")))
			if len(done.Unseen) > 0 {
				e.say("Only an admin can tell whether they are in a closed group of: %s", strings.Join(done.Unseen, ", "))
			}
		})
	})
}

type teamAddCmd struct {
	teamPerson
	Lead bool `help:"Let them add and remove the team's people. Without it, a lead becomes an ordinary member."`
}

func (t teamAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return t.change(e, t.Lead, cmp.Or(when(t.Lead, "a lead of"), "in"), func(req client.TeamMemberRequest) (client.TeamChange, error) { return c.AddToTeam(ctx, req) })
}

type teamRemoveCmd struct{ teamPerson }

func (t teamRemoveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return t.change(e, false, "out of", func(req client.TeamMemberRequest) (client.TeamChange, error) { return c.RemoveFromTeam(ctx, req) })
}

// teamAccess names a team and a scope.
type teamAccess struct {
	Team  string `arg:"" complete:"scope" help:"The team's name, or its card."`
	Scope string `arg:"" complete:"scope"`
	confirmFlags
}

// change shows what would happen and asks, unless there is no need to.
func (t teamAccess) change(ctx context.Context, e *env, req client.TeamGrantRequest, would, did string,
	change func(context.Context, client.TeamGrantRequest) (client.TeamChange, error),
) (err error) {
	if req.Team, err = e.pasted(t.Team); err != nil {
		return err
	}
	if req.Scope, req.DryRun = t.Scope, t.DryRun || !t.Yes; req.DryRun {
		preview, err := change(ctx, req)
		describe := func(line func(string, ...any)) {
			line(would, preview.Name, t.Scope, cmp.Or(teamPeople(preview.People), "nobody"))
			describeKeptOut(line, preview)
		}
		switch {
		case err != nil:
			return err
		case t.DryRun:
			return e.result(preview, func() { describe(e.say) })
		case !preview.Own:
			describe(e.note)
			if err := e.confirm(ctx, "Go ahead?"); err != nil {
				return err
			}
		}
		req.DryRun, req.Expect = false, preview.Digest
	}
	done, err := during(e, "Changing access", func() (client.TeamChange, error) { return change(ctx, req) })
	return changed(err, func() error {
		return e.result(done, func() {
			e.say(did, done.Name, t.Scope)
			describeKeptOut(e.say, done)
		})
	})
}

func describeKeptOut(line func(string, ...any), change client.TeamChange) {
	if len(change.KeptOut) > 0 {
		line("These were removed there or given less, and get nothing by the team until an admin lets them in by name: %s.", teamPeople(change.KeptOut))
	}
}

type teamGrantCmd struct {
	teamAccess
	Level client.Level `required:"" enum:"read,comment,write" placeholder:"L" help:"read, comment or write."`
}

func (t teamGrantCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return t.change(ctx, e, client.TeamGrantRequest{Level: t.Level}, "The team %s would get into %s, and these could let anyone in with it: %s.",
		"The team %s is in %s. Its leads' devices let in whoever joins it, and take out whoever leaves.", c.GrantTeam)
}

type teamRevokeCmd struct {
	teamAccess
	waitingFlags
}

func (t teamRevokeCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return t.change(ctx, e, client.TeamGrantRequest{Waiting: t.waiting()}, "The team %s would be out of %s, and these would lose access: %s.", "The team %s is out of %s.", c.RevokeTeam)
}
