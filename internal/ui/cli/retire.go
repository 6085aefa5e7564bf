package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
)

type deviceRetireCmd struct {
	Device         string   `arg:"" help:"Its name or ID, as \"harborline device list\" shows."`
	Keep           []string `placeholder:"GRANT" help:"Keep these of its grants, and end the rest. Its hosts stay unless you drop them. Also \"all\" or \"none\"."`
	Drop           []string `placeholder:"GRANT" help:"End these of its grants. Without --keep, the rest stay."`
	EndUnseenHosts bool     `help:"Do not wait to hear of hosts that the device gave to a space that has none here. They end."`
	RecoveryFile   string   `placeholder:"FILE" help:"Needed unless this device linked that one. With -, type the secret."`
	confirmFlags
	waitingFlags
}

func (r deviceRetireCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	recovery, err := e.recoveryText(ctx, r.RecoveryFile)
	if err != nil {
		return err
	}
	review, err := during(e, "Reviewing", func() (client.Retirement, error) {
		return c.RetireDevice(ctx, client.RetireRequest{Device: r.Device, Recovery: recovery, EndUnseenHosts: r.EndUnseenHosts, DryRun: true})
	})
	if err != nil {
		return err
	}
	if r.DryRun {
		return e.result(review, func() { describeReview(e.say, review) })
	}
	describeReview(e.note, review)
	req := client.RetireRequest{Device: review.Device, Recovery: recovery, EndUnseenHosts: r.EndUnseenHosts, Waiting: r.waiting()}
	for _, space := range review.Spaces {
		req.Reviewed = append(req.Reviewed, space.Space)
	}
	if req.Keep, err = r.choose(ctx, e, review); err != nil {
		return err
	}
	if req.KeepLeases, err = r.chooseLeases(ctx, e, review); err != nil {
		return err
	}
	if !r.Yes {
		if err := e.confirm(ctx, "Retire it? This cannot be undone."); err != nil {
			return err
		}
	}
	done, err := during(e, "Retiring", func() (client.Retirement, error) {
		if review.NewKey {
			ctx, cancel := context.WithTimeout(ctx, restartTimeout)
			defer cancel()
			if _, err := c.TakeOwnKey(ctx, recovery); err != nil {
				return client.Retirement{}, err
			}
		}
		return c.RetireDevice(ctx, req)
	})
	return changed(err, func() error { return e.result(done, func() { describeRetirement(e, done, req.Reviewed) }) })
}

// choose returns the grants to keep. It never guesses: a thief may have made any of them.
func (r deviceRetireCmd) choose(ctx context.Context, e *env, review client.Retirement) (keep []string, err error) {
	var grants []client.Grant
	for _, space := range review.Spaces {
		grants = append(grants, space.Grants...)
	}
	picks := func(g client.Grant) func(string) bool {
		return func(text string) bool {
			return len(text) >= minGrantPrefix && strings.HasPrefix(g.Grant, strings.ToLower(text))
		}
	}
	for _, text := range slices.Concat(slices.DeleteFunc(slices.Clone(r.Keep), func(t string) bool { return t == "all" || t == "none" }), r.Drop) {
		if !slices.ContainsFunc(grants, func(g client.Grant) bool { return picks(g)(text) }) {
			return nil, usage("give a grant's ID as listed above", "nothing was changed: %q is not a grant under review", text)
		}
	}
	for _, space := range review.Spaces {
		for _, g := range space.Grants {
			kept := !slices.ContainsFunc(r.Drop, picks(g))
			switch {
			case !kept || g.Level == client.Hold: // without its hosts a space stops syncing
			case len(r.Keep) > 0:
				kept = slices.Contains(r.Keep, "all") || slices.ContainsFunc(r.Keep, picks(g))
			case len(r.Drop) > 0:
			case r.Yes || !isTerminal(e.Stdin):
				return nil, usage("pass --keep all, --keep none, --keep GRANT or --drop GRANT", "nothing was changed: say which of its grants stay")
			default:
				if kept, err = e.decide(ctx, "Keep "+describeGrant(space.Names, g)+"?"); err != nil {
					return nil, err
				}
			}
			if kept {
				keep = append(keep, g.Grant)
			}
		}
	}
	return keep, nil
}

// chooseLeases returns the spaces whose long lease is to stay. A thief may have set it, so only the user's word keeps it.
func (r deviceRetireCmd) chooseLeases(ctx context.Context, e *env, review client.Retirement) (keep []string, err error) {
	for _, space := range review.Spaces {
		if space.Lease == nil {
			continue
		}
		kept := slices.Contains(r.Keep, "all")
		if len(r.Keep) == 0 && !r.Yes && isTerminal(e.Stdin) {
			if kept, err = e.decide(ctx, "Keep the lease of "+cmp.Or(space.Name, short(space.Space))+" at "+leaseLength(*space.Lease)+"?"); err != nil {
				return nil, err
			}
		}
		if kept {
			keep = append(keep, space.Space)
		}
	}
	return keep, nil
}

func describeReview(line func(string, ...any), review client.Retirement) {
	line("Device %s is to be locked out of %s.", short(review.Device), count(len(review.Spaces), "space"))
	line("Invitations and sources' links that it made stop working if they are still unused. Nobody who has one is told, so give them new ones.")
	describeCustody(line, review)
	for _, d := range review.Also {
		if d.This {
			line("It linked this device, which will take a new key and carry on. Its open invitations end.")
		} else {
			line("It linked %s, which goes with it and must be linked again.", cmp.Or(d.Name, short(d.Device)))
		}
	}
	for _, space := range review.Spaces {
		name := cmp.Or(space.Name, short(space.Space))
		if len(space.Grants) > 0 {
			line("In %s it granted:", name)
		}
		for _, g := range space.Grants {
			line("  %s  %s%s", short(g.Grant), describeGrant(space.Names, g), when(g.Level == client.Hold, " (a host)"))
		}
		if space.Lease != nil {
			line("It set the lease of %s to %s. That ends unless you keep it, as --keep all does.", name, leaseLength(*space.Lease))
		}
		if space.Stale {
			line("%s is not in sync. Any grant of that device that has not arrived here will end.", name)
			line("A host that it added since may stay, so check `harborline host list` once you are in sync.")
			line("If it has no hosts, work of that device that has not arrived can be disputed. `harborline inbox set-aside accept --all-disputed` accepts that.")
		}
	}
}

func describeCustody(line func(string, ...any), r client.Retirement) {
	const remedy = "Retiring cannot lock out whoever has that file: they can add devices as you. " +
		"Make a new identity, have colleagues revoke this one, and move the documents of spaces that you own to new ones."
	switch r.Recovery {
	case client.RecoveryHeld:
		line("It had your recovery file. %s", remedy)
	case client.RecoveryMoved:
		line("It had your recovery file until %s. A deleted file can sometimes be read back from a disk, and from a backup. %s", timestamp(r.RecoveryUntil), "If that is a risk: "+remedy)
	case client.RecoveryUnknown:
		line("It never said whether it has your recovery file. Earlier versions left one in the home of your first device. If it was there: %s", remedy)
	case client.RecoveryAbsent:
		line("It did not have your recovery file, unless you copied it there.")
	}
}

func describeRetirement(e *env, done client.Retirement, reviewed []string) {
	if done.Recovery == client.RecoveryHeld {
		defer describeCustody(e.say, done)
	}
	if len(done.Pending) == 0 {
		e.say("Retired %s in %s, with new keys.", short(done.Device), count(len(done.Spaces), "space"))
	} else {
		e.say("The retirement of %s is pending in %s: %s.", short(done.Device), count(len(done.Pending), "space"), strings.Join(done.Pending, ", "))
	}
	for _, space := range done.Spaces {
		for _, g := range space.Grants {
			if !g.Live {
				e.say("Ended: %s", describeGrant(space.Names, g))
			}
		}
		if space.Lease != nil {
			e.say("Ended: the lease that it set in %s. `harborline space lease` sets another.", cmp.Or(space.Name, short(space.Space)))
		}
		if !slices.Contains(reviewed, space.Space) && len(space.Grants) > 0 {
			e.say("%s arrived after the review. Run this again for its grants.", cmp.Or(space.Name, short(space.Space)))
		}
	}
}
