package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"harborline/client"
)

type ownerCmd struct {
	List     ownerListCmd     `cmd:"" help:"Show who owns a space, and who can change that."`
	Add      ownerAddCmd      `cmd:"" help:"Make someone an owner, or propose it."`
	Remove   ownerRemoveCmd   `cmd:"" help:"Remove or replace an owner, or propose it."`
	Trustees ownerTrusteesCmd `cmd:"" help:"Name the people who decide about owners, and can replace one who is gone."`
	Approve  ownerApproveCmd  `cmd:"" help:"Approve a proposal, or pass on your share of a source's space."`
	Apply    ownerApplyCmd    `cmd:"" help:"Put your proposal into force with its approvals, or take over a source's space."`
}

type ownerListCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (l ownerListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	now, err := c.Owners(ctx, l.Space)
	if err != nil {
		return err
	}
	return e.result(now, func() { describeOwnership(e.say, now) })
}

// decidingFlags are those of a command that signs for a change of owners.
type decidingFlags struct {
	RecoveryFile string `placeholder:"FILE" help:"Your recovery file, with which you approve. With -, type the secret."`
	DryRun       bool   `help:"Only show what would change."`
	Yes          bool   `short:"y" help:"Do not ask."`
}

// agree shows a change and asks about it. It reports false if the command is done.
func (f decidingFlags) agree(ctx context.Context, e *env, look func() (client.OwnerChange, error)) (bool, error) {
	if f.Yes && !f.DryRun {
		return true, nil
	}
	change, err := look()
	if err != nil {
		return false, err
	}
	if f.DryRun {
		return false, e.result(change, func() { describeOwnerChange(e.say, change) })
	}
	describeOwnerChange(e.note, change)
	return true, e.confirm(ctx, "Go ahead?")
}

type proposingFlags struct {
	decidingFlags
	Offline bool `help:"Go ahead although the space's hosts are out of reach."`
	waitingFlags
}

func (f proposingFlags) propose(ctx context.Context, e *env, c *client.Client, req client.OwnersRequest) (err error) {
	for _, people := range []*[]string{&req.Add, &req.Remove} {
		if *people, err = e.allPasted(*people); err != nil {
			return err
		}
	}
	if req.Recovery, err = e.recoveryText(ctx, f.RecoveryFile); err != nil {
		return err
	}
	req.Offline, req.Waiting = f.Offline, f.waiting()
	if agreed, err := f.agree(ctx, e, func() (client.OwnerChange, error) {
		look := req
		look.DryRun = true
		return c.ProposeOwners(ctx, look)
	}); !agreed || err != nil {
		return err
	}
	change, err := during(e, "Changing the owners", func() (client.OwnerChange, error) { return c.ProposeOwners(ctx, req) })
	return changed(err, func() error {
		if change.Text == "" {
			return showApplied(e, change)
		}
		e.note("Nothing has changed yet. It needs the approval of %s.", awaited(change))
		e.note("Send them this for `harborline owner approve`, and give their answers to `harborline owner apply` on this device.")
		return e.result(change, func() { e.say("%s", change.Text) })
	})
}

type ownerAddCmd struct {
	Space string   `arg:"" complete:"scope"`
	Who   []string `arg:"" complete:"who"`
	proposingFlags
}

func (a ownerAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return a.propose(ctx, e, c, client.OwnersRequest{Space: a.Space, Add: a.Who})
}

type ownerRemoveCmd struct {
	Space string   `arg:"" complete:"scope"`
	Who   []string `arg:"" complete:"who"`
	Add   []string `placeholder:"WHO" sep:"none" complete:"who" help:"Who becomes an owner in the same change. Repeatable."`
	proposingFlags
}

func (r ownerRemoveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return r.propose(ctx, e, c, client.OwnersRequest{Space: r.Space, Remove: r.Who, Add: r.Add})
}

type ownerTrusteesCmd struct {
	Space string   `arg:"" complete:"scope"`
	Who   []string `arg:"" optional:"" complete:"who" help:"They replace the present trustees, and need not be in the space."`
	Need  int      `placeholder:"N" help:"How many of them must agree. Default: more than half."`
	None  bool     `help:"Have no trustees."`
	proposingFlags
}

func (t ownerTrusteesCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if t.None == (len(t.Who) > 0) {
		return usage("`harborline owner list SPACE` shows the present ones", "name the trustees, or else pass --none")
	}
	people, err := e.allPasted(t.Who)
	if err != nil {
		return err
	}
	return t.propose(ctx, e, c, client.OwnersRequest{Space: t.Space, Trustees: &client.Quorum{People: people, Need: t.Need}})
}

type ownerApproveCmd struct {
	Text string `arg:"" help:"The proposal, or your share."`
	Heir string `placeholder:"WHO" complete:"who" help:"With a share: who is to take the source's space over."`
	decidingFlags
}

func (a ownerApproveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	given, err := e.allPasted([]string{a.Text, a.Heir})
	if err != nil {
		return err
	}
	req := client.ApprovalRequest{Text: given[0], Heir: given[1]}
	if req.Recovery, err = e.recoveryText(ctx, a.RecoveryFile); err != nil {
		return err
	}
	if agreed, err := a.agree(ctx, e, func() (client.OwnerChange, error) {
		look := req
		look.DryRun = true
		return c.ApproveOwners(ctx, look)
	}); !agreed || err != nil {
		return err
	}
	change, err := c.ApproveOwners(ctx, req)
	if err != nil {
		return err
	}
	e.note("Send this to %s, for `harborline owner apply`.", cmp.Or(when(change.ForSource, "the heir"), "whoever proposed it"))
	return e.result(change, func() { e.say("%s", change.Text) })
}

type ownerApplyCmd struct {
	Texts        []string `arg:"" name:"approval" help:"What the approvers or trustees sent you."`
	RecoveryFile string   `placeholder:"FILE" help:"With shares: your recovery file. With -, type the secret."`
	Offline      bool     `help:"Go ahead although the space's hosts are out of reach, or this undoes a leaving owner's choice of them."`
	waitingFlags
}

func (a ownerApplyCmd) Run(ctx context.Context, e *env, c *client.Client) (err error) {
	req := client.ApplyRequest{Offline: a.Offline, Waiting: a.waiting()}
	if req.Texts, err = e.allPasted(a.Texts); err != nil {
		return err
	}
	if req.Recovery, err = e.recoveryText(ctx, a.RecoveryFile); err != nil {
		return err
	}
	change, err := during(e, "Changing the owners", func() (client.OwnerChange, error) { return c.ApplyOwners(ctx, req) })
	return changed(err, func() error { return showApplied(e, change) })
}

func showApplied(e *env, change client.OwnerChange) error {
	return e.result(change, func() {
		e.say("Changed the owners of %s.", cmp.Or(change.Name, short(change.Space)))
		describeOwnership(e.say, change.Ownership)
		for _, grant := range change.Ended {
			e.say("Ended: %s", describeGrant(change.Names, grant))
		}
		if len(change.Removed) > 0 {
			e.say("Those whom a removed owner let in keep their access. Check them with `harborline grants`.")
		}
		if len(change.Shares) > 0 {
			e.say("Give each trustee their share to keep. Only their recovery secret opens it, and it is not shown again.")
		}
		for _, share := range change.Shares {
			e.say("%s: %s", change.Names.Of(share.Person), share.Text)
		}
		e.confirmation(change.Confirmation)
	})
}

func describeOwnerChange(say func(string, ...any), change client.OwnerChange) {
	say("After this change to %s:", cmp.Or(change.Name, "the space "+short(change.Space)+", which you are not in"))
	describeOwnership(say, change.Ownership)
	if len(change.Removed) > 0 {
		say("Loses all access: %s", namesAndKeys(change.Names, change.Removed))
	}
	for _, grant := range change.Ended {
		say("Ends, since it was made after the proposal: %s", describeGrant(change.Names, grant))
	}
	if len(change.Stranded) > 0 {
		say("Nobody else has the keys of these, so they will stay locked: %s", people(change.Names, change.Stranded))
	}
	if len(change.StrandedPast) > 0 {
		say("In these, nobody else has the keys of what was deleted or kept back before they came, so that is lost unless the leaving owner makes this change: %s", people(change.Names, change.StrandedPast))
	}
	if change.StrandedUnseen {
		say("Nobody else has all the keys of a group that you are not shown, so some or all of it will stay locked.")
	}
	if len(change.Unknown) > 0 {
		say("Not among your contacts, so check who this is: %s", namesAndKeys(change.Names, change.Unknown))
	}
	if len(change.Awaits) > 0 {
		say("It needs the approval of %s.", awaited(change))
	}
}

func describeOwnership(say func(string, ...any), o client.Ownership) {
	owners := slices.DeleteFunc(slices.Clone(o.Owners), func(person string) bool { return person == o.Standby })
	say("Owners: %s", cmp.Or(namesAndKeys(o.Names, owners), "nobody"))
	switch {
	case o.Contested:
		say("Two changes of owners contest each other, so only those whom both name are owners. The next change needs the approval of both sides.")
	case o.Trustees != nil && o.ForSource:
		say("Any %d of these can together read the space, and pass it on: %s", o.Trustees.Need, namesAndKeys(o.Names, o.Trustees.People))
	case o.Trustees != nil:
		say("Only %d of these trustees together can change the owners or the trustees: %s", o.Trustees.Need, namesAndKeys(o.Names, o.Trustees.People))
	case o.Standby != "":
		say("Trustees hold shares of the standby owner %s.", short(o.Standby))
	default:
		say("There are no trustees. More than half of the owners can change them, and if too many are gone nobody can.")
	}
}

func awaited(change client.OwnerChange) string {
	var parts []string
	for _, q := range change.Awaits {
		parts = append(parts, fmt.Sprintf("%d of: %s", q.Need, namesAndKeys(change.Names, q.People)))
	}
	return strings.Join(parts, "; and of ")
}

// namesAndKeys gives the start of each ID too, since a member chooses their own name.
func namesAndKeys(names client.Names, people []string) string {
	parts := make([]string, len(people))
	for i, person := range people {
		parts[i] = cmp.Or(when(names[person] != "", names[person]+" ("+short(person)+")"), short(person))
	}
	return strings.Join(parts, ", ")
}
