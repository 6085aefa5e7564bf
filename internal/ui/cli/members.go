package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"harborline/client"
)

// maxTableBytes is the size of the largest file of members. It leaves room for a card in each row.
const maxTableBytes = 5 << 19

type membersCmd struct {
	Show    membersShowCmd    `cmd:"" default:"1" help:"Show the list that you are on, and the questions that wait for you."`
	Find    membersFindCmd    `cmd:"" help:"Find members by name."`
	Accept  membersAcceptCmd  `cmd:"" help:"Say yes to a question."`
	Decline membersDeclineCmd `cmd:"" help:"Say no to a question."`
	Add     membersAddCmd     `cmd:"" help:"Invite a person, or list them by their card. It takes a keeper."`
	Import  membersImportCmd  `cmd:"" help:"Do that for everyone in a CSV file, and put them in their teams."`
	Suspend membersSuspendCmd `cmd:"" help:"End a person's access in every space that follows the list. It takes two keepers."`
	Gateway membersGatewayCmd `cmd:"" help:"Show or name the web address at which the cooperative serves what members publish. Naming it takes two keepers."`
	Keepers membersKeepersCmd `cmd:"" help:"Show the keepers, or name all that there are to be. That takes two keepers."`
	Start   membersStartCmd   `cmd:"" help:"Start a list, with you as its keeper."`
	Serve   membersServeCmd   `cmd:"" help:"On one community peer, have the whole network carry a list."`
	Leave   membersLeaveCmd   `cmd:"" help:"Forget the list on your devices."`
}

type membersShowCmd struct{}

func (membersShowCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	coop, err := c.Cooperative(ctx)
	if err != nil {
		return err
	}
	return e.result(coop, func() {
		switch {
		case coop.List == "":
			e.say("There is no list of members here.")
		case coop.Name == "":
			e.say("This peer carries the list of members %s.", short(coop.List))
		case coop.Suspended:
			e.say("The keepers of %s have suspended you.", coop.Name)
		default:
			e.say("You are a %s of %s (%s).", cmp.Or(when(coop.Keeper, "keeper"), "member"), coop.Name, short(coop.List))
		}
		if coop.Keeper && !coop.Current {
			e.say("If the network does not carry the list yet, an operator runs this on one community peer:")
			e.say("harborline members serve %s", coop.Link)
		}
		for _, q := range coop.Questions {
			e.say("%s  %s", short(q.ID), q.Text)
		}
		if len(coop.Questions) > 0 {
			e.note("Answer with `harborline members accept ID` or `harborline members decline ID`.")
		}
	})
}

type membersStartCmd struct {
	Name string `arg:"" help:"What the cooperative is called."`
}

func (s membersStartCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	coop, err := c.StartCooperative(ctx, client.CooperativeRequest{Name: s.Name})
	if err != nil {
		return err
	}
	return e.result(coop, func() {
		e.say("%s", coop.Link)
		e.note("An operator now runs `harborline members serve LINK` on one community peer. Then add a second keeper, so that one stolen device can suspend nobody.")
	})
}

type membersServeCmd struct {
	Link    []string `arg:"" help:"What \"harborline members start\" printed, or @FILE, or - for stdin."`
	Replace bool     `help:"Give up the list that this peer carries."`
}

func (s membersServeCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	link, err := e.pasted(strings.Join(s.Link, " "))
	if err != nil {
		return err
	}
	coop, err := c.ServeList(ctx, client.ServeListRequest{Link: link, Replace: s.Replace})
	if err != nil {
		return err
	}
	return e.result(coop, func() {
		e.say("This peer carries the list %s. Community peers that have no list take it up by themselves.", short(coop.List))
	})
}

type membersLeaveCmd struct{}

func (membersLeaveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.LeaveCooperative(ctx); err != nil {
		return err
	}
	return e.done("Forgotten. You keep whatever access you have, and your spaces go on following the list.")
}

type membersFindCmd struct {
	Name []string `arg:"" optional:"" help:"The first three letters or more of words in their name. Default: everyone."`
}

func (f membersFindCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return listMembers(ctx, e, c, client.MemberSearch{Name: strings.Join(f.Name, " ")})
}

func listMembers(ctx context.Context, e *env, c *client.Client, q client.MemberSearch) error {
	var all []client.Member
	for more := true; more; more = q.After != "" {
		page, err := c.Members(ctx, q)
		if err != nil {
			return err
		}
		all, q.After = append(all, page.Members...), page.Next
	}
	slices.SortStableFunc(all, func(a, b client.Member) int { return cmp.Compare(a.Name, b.Name) })
	if len(all) > 0 {
		e.note("These names are a keeper's word, and are not verified. `harborline contact verify ID` checks a person.")
	}
	return list(e, all, "Nobody on the list has that name.", func(m client.Member) []string {
		return []string{cmp.Or(m.Name, "-"), m.Person, marks(when(m.Keeper, "keeper"), when(m.Suspended, "suspended"), when(m.Contact != "", "your contact "+m.Contact))}
	})
}

type membersAcceptCmd struct {
	ID          string `arg:""`
	DropRetired bool   `help:"With a change of keepers, take off the list those whom only a retired device had listed."`
	waitingFlags
}

func (a membersAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	done, err := during(e, "Accepting", func() (client.MemberDecision, error) {
		return c.AnswerMembers(ctx, client.MemberAnswer{ID: a.ID, Accept: true, DropRetired: a.DropRetired, Waiting: a.waiting()})
	})
	return showDecision(e, done, err)
}

func showDecision(e *env, done client.MemberDecision, err error) error {
	return changed(err, func() error {
		if done.Suspension != nil {
			return showSuspension(e, done, *done.Suspension)
		}
		return e.result(done, func() { e.say("%s", done.Text) })
	})
}

type membersDeclineCmd struct {
	ID string `arg:""`
}

func (d membersDeclineCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	done, err := c.AnswerMembers(ctx, client.MemberAnswer{ID: d.ID})
	return showDecision(e, done, err)
}

type membersKeepersCmd struct {
	Who         []string `arg:"" optional:"" complete:"who" help:"Every keeper, those who stay too. Devices that they have retired are barred."`
	DropRetired bool     `help:"If this completes the change, take off the list those whom only a retired device had listed."`
}

func (k membersKeepersCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if len(k.Who) == 0 {
		return listMembers(ctx, e, c, client.MemberSearch{Keepers: true})
	}
	keepers, err := e.allPasted(k.Who)
	if err != nil {
		return err
	}
	done, err := during(e, "Changing the keepers", func() (client.MemberDecision, error) {
		return c.SetKeepers(ctx, client.KeepersRequest{Keepers: keepers, DropRetired: k.DropRetired})
	})
	return showDecision(e, done, err)
}

type membersGatewayCmd struct {
	Address string `arg:"" optional:"" help:"An https address, or \"off\"."`
}

func (g membersGatewayCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if g.Address == "" {
		coop, err := c.Cooperative(ctx)
		if err != nil {
			return err
		}
		return e.result(client.GatewayRequest{Address: coop.Gateway}, func() { e.say("%s", cmp.Or(coop.Gateway, "No gateway has been named.")) })
	}
	done, err := during(e, "Naming the gateway", func() (client.MemberDecision, error) {
		return c.SetGateway(ctx, client.GatewayRequest{Address: when(g.Address != "off", g.Address)})
	})
	return showDecision(e, done, err)
}

type membersAddCmd struct {
	Name    string      `arg:"" help:"The name by which members find them."`
	Who     []string    `arg:"" optional:"" name:"card" help:"Their card, or a contact. Without it, an invitation is printed."`
	Team    []string    `placeholder:"TEAM" sep:"none" help:"A team of yours that they join too. Repeatable."`
	Again   bool        `help:"List someone who is suspended. That gives back no access."`
	Expires lifetimeArg `placeholder:"TIME" default:"7d" help:"How long an invitation can be accepted (default: 7d)."`
}

func (a membersAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(strings.Join(a.Who, " "))
	if err != nil {
		return err
	}
	added, err := c.AddMember(ctx, client.NewMemberRequest{Name: a.Name, Who: who, Teams: a.Team, Again: a.Again, Expires: client.Duration(a.Expires)})
	return changed(err, func() error {
		return e.result(added, func() {
			if added.Link == "" {
				e.say("%s (%s) is on the list. Their devices are being told.", added.Name, short(added.Person))
				return
			}
			e.say("%s", added.Link)
			e.note("Whoever first runs `harborline join LINK` is listed as %s. Send it privately.", added.Name)
		})
	})
}

type membersImportCmd struct {
	File    string      `arg:"" help:"A CSV file, or - for stdin. Its first row heads the columns Name, and if wanted Card and Teams."`
	Links   string      `type:"path" placeholder:"FILE" help:"A new file for the same table with each person's invitation. Rows with a card need none."`
	Expires lifetimeArg `placeholder:"TIME" default:"7d" help:"How long the invitations can be accepted (default: 7d)."`
	confirmFlags
}

func (i membersImportCmd) read(e *env) ([]byte, error) {
	f, err := e.open(i.File)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	file, err := io.ReadAll(io.LimitReader(f, maxTableBytes+1))
	if err != nil {
		return nil, fileError("read", err)
	} else if len(file) > maxTableBytes {
		return nil, client.Errorf(client.CodeTooLarge, "the file is over %s", size(maxTableBytes)).WithHint("nothing was done; split it")
	}
	return file, nil
}

func (i membersImportCmd) Run(ctx context.Context, e *env, c *client.Client) (err error) {
	req := client.ImportMembersRequest{DryRun: true, Expires: client.Duration(i.Expires)}
	if req.File, err = i.read(e); err != nil {
		return err
	}
	plan, err := c.ImportMembers(ctx, req)
	switch {
	case err != nil:
		return err
	case i.DryRun:
		return e.result(plan, func() { describeImport(e.say, plan) })
	case plan.Invited > 0 && i.Links == "" && !e.json:
		return usage("pass --links FILE", "nothing was done: the file has rows without a card, and their invitations need a file to go to")
	case !i.Yes:
		describeImport(e.note, plan)
		if err := e.confirm(ctx, "Go ahead?"); err != nil {
			return err
		}
	}
	var links *os.File
	if plan.Invited > 0 && i.Links != "" { // first, so that a bad path costs no invitations
		if links, err = os.OpenFile(i.Links, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return fileError("create", err)
		}
	}
	req.DryRun = false
	done, err := during(e, "Importing", func() (client.ImportedMembers, error) { return c.ImportMembers(ctx, req) })
	if links != nil {
		_, unwritten := links.Write(done.File)
		if unwritten = errors.Join(unwritten, links.Close()); len(done.File) == 0 {
			_ = os.Remove(i.Links)
		} else if unwritten != nil {
			err = fileError("write", unwritten)
		}
	}
	done.File = nil
	return changed(err, func() error { return i.show(e, done) })
}

func describeImport(line func(string, ...any), plan client.ImportedMembers) {
	carded := 0
	for _, m := range plan.Members {
		if m.Person != "" {
			carded++
		}
		line("%s%s: %s", m.Name, when(len(m.Teams) > 0, " ["+strings.Join(m.Teams, "; ")+"]"),
			cmp.Or(m.Problem, when(m.Before != "", string(m.Before)+" already"), when(m.Person != "", "by the card of "+short(m.Person)), "to be invited"))
	}
	line("Of %s, %d would be listed by their cards, and %d get a link.", count(len(plan.Members), "row"), carded, plan.Invited)
	if len(plan.NewTeams) > 0 {
		line("These teams would be made, with you as their lead: %s", strings.Join(plan.NewTeams, ", "))
	}
}

func (i membersImportCmd) show(e *env, done client.ImportedMembers) error {
	failed := slices.DeleteFunc(slices.Clone(done.Members), func(m client.NewMember) bool { return m.Problem == "" })
	shown := e.result(done, func() {
		for _, m := range failed {
			e.say("%s: %s", m.Name, m.Problem)
		}
		e.say("Done for %d of %s.", len(done.Members)-len(failed), count(len(done.Members), "row"))
		for _, m := range done.Members {
			if m.Before == client.BeforeListed && m.Problem == "" {
				e.say("%s is listed already, and gets no link. For another person of that name, use `harborline members add`.", m.Name)
			}
		}
		if done.Invited > 0 {
			e.say("The invitations are in %s. Send each person their own, privately. This device lets them in when it is online.", i.Links)
		}
	})
	if shown == nil && len(failed) > 0 {
		return client.Errorf(client.CodeInvalid, "%s could not be finished", count(len(failed), "row"))
	}
	return shown
}

type membersSuspendCmd struct {
	Who string `arg:"" complete:"who" help:"The person, also by their whole name on the list."`
	confirmFlags
	waitingFlags
}

func (s membersSuspendCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(s.Who)
	if err != nil {
		return err
	}
	if s.DryRun || !s.Yes {
		preview, err := c.Suspend(ctx, client.SuspendRequest{Who: who, DryRun: true})
		if err != nil {
			return err
		} else if s.DryRun {
			return showSuspension(e, preview, preview)
		}
		describeSuspension(e.note, preview)
		if err := e.confirm(ctx, "Suspend them?"); err != nil {
			return err
		}
		who = preview.Person
	}
	done, err := during(e, "Suspending", func() (client.Suspension, error) {
		return c.Suspend(ctx, client.SuspendRequest{Who: who, Waiting: s.waiting()})
	})
	return changed(err, func() error { return showSuspension(e, done, done) })
}

// showSuspension prints a result, and fails if the suspension has left the person some access.
func showSuspension(e *env, result any, s client.Suspension) error {
	shown := e.result(result, func() { describeSuspension(e.say, s) })
	if shown == nil && len(s.Left) > 0 {
		return client.Errorf(client.CodeStillHasAccess, "%s still has access in some spaces", cmp.Or(s.Name, short(s.Person)))
	}
	return shown
}

func describeSuspension(line func(string, ...any), s client.Suspension) {
	who := strings.TrimSpace(s.Name + " (" + short(s.Person) + ")")
	switch s.State {
	case client.SuspensionPossible:
		line("%s would be suspended from every space that follows the list of members. Those whom they let in would lose that access too, apart from a team that has another lead there.", who)
	case client.SuspensionProposed:
		line("The other keepers are being asked to suspend %s.", who)
	case client.SuspensionSigned:
		line("%s is suspended, and the community peers are being told.", who)
	case client.SuspensionDone:
		line("%s is suspended. The network's %s confirmed it.", who, count(s.Peers, "community peer"))
	default:
		line("Spaces that you are not in were not looked at.")
	}
	for _, left := range s.Left {
		line("%s", left)
	}
}

type spaceFollowCmd struct {
	Space  string `arg:"" complete:"scope"`
	Choice string `arg:"" optional:"" enum:"on,off," default:"" help:"on or off. It takes an owner."`
}

func (f spaceFollowCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.FollowListRequest{Space: f.Space}
	if f.Choice != "" {
		req.Follow = new(f.Choice == "on")
	}
	now, err := c.FollowList(ctx, req)
	return changed(err, func() error {
		return e.result(now, func() {
			if now.List == "" {
				e.say("%s follows no list of members, so a suspension does not reach it.", f.Space)
			} else {
				e.say("%s follows %s, whose keepers can suspend anyone in it but an owner.", f.Space, cmp.Or(when(now.Own, "your list of members"), "the list of members "+short(now.List)))
			}
		})
	})
}

type seesCmd struct {
	Who string `arg:"" complete:"who" help:"The person, also by the name that \"harborline who\" or the list of members has."`
}

func (s seesCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(s.Who)
	if err != nil {
		return err
	}
	sight, err := c.Sees(ctx, who)
	if err != nil {
		return err
	}
	return e.result(sight, func() {
		table(e, sight.Scopes, cmp.Or(sight.Name, short(sight.Person))+" sees nothing that you are shown.", func(s client.SeenScope) []string { return []string{s.Path, string(s.Level), s.Why} })
		for _, unsure := range sight.Unsure {
			e.say("They may see more in %s.", unsure)
		}
		e.note("Spaces that you are not in were not looked at.")
	})
}
