package cli

import (
	"cmp"
	"context"

	"harborline/client"
)

type deviceKeepOffCmd struct {
	Device       string `arg:"" help:"Its name or ID, or \"this\"."`
	Space        string `arg:"" complete:"scope"`
	RecoveryFile string `placeholder:"FILE" help:"Needed unless it is this device, or this one linked it. With -, type the secret."`
	confirmFlags
	waitingFlags
}

func (k deviceKeepOffCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	recovery, err := e.recoveryText(ctx, k.RecoveryFile)
	if err != nil {
		return err
	}
	req := client.KeepOffRequest{Device: k.Device, Space: k.Space, Recovery: recovery, DryRun: true, Waiting: k.waiting()}
	review, err := c.KeepOff(ctx, req)
	if err != nil {
		return err
	}
	describe := func(line func(string, ...any)) {
		for _, d := range review.Devices {
			line("%s loses %s%s.", cmp.Or(when(d.This, "This device"), d.Name, short(d.Device)), k.Space, when(d.Device != review.Device, " too, because its key depends on that one's"))
		}
	}
	if k.DryRun {
		return e.result(review, func() { describe(e.say) })
	}
	if describe(e.note); !k.Yes {
		if err := e.confirm(ctx, "Go on? Getting the space back there takes your recovery secret."); err != nil {
			return err
		}
	}
	req.DryRun = false
	done, err := during(e, "Taking the space off", func() (client.KeptOff, error) { return c.KeepOff(ctx, req) })
	return changed(err, func() error {
		return e.result(done, func() {
			e.confirmation(done.Confirmation)
			e.say("Before you travel, bring the device online and check that its `harborline status` shows the space as removed, with nothing held.")
			e.say("Afterwards, `harborline device renew` on it gets the space back.")
		})
	})
}

type deviceRenewCmd struct {
	RecoveryFile string `required:"" placeholder:"FILE" help:"With -, type the secret."`
}

func (r deviceRenewCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	recovery, err := e.recoveryText(ctx, r.RecoveryFile)
	if err != nil {
		return err
	}
	old, err := c.Identity(ctx)
	if err != nil {
		return err
	}
	var unfinished error
	renewed, err := during(e, "Taking a new key", func() (client.Device, error) {
		restarting, cancel := context.WithTimeout(ctx, restartTimeout)
		defer cancel()
		device, err := c.ReplaceKey(restarting, recovery)
		if err != nil {
			return device, err
		}
		if found, err := c.Recover(ctx, client.RecoveryRequest{Recovery: recovery}); err != nil || !allArrived(found) {
			unfinished = client.Errorf(client.CodeTimeout, "the key is replaced, but not every space has arrived").
				WithHint("once this device is online, run `harborline recover FILE` to open them")
		}
		return device, nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(e.result(renewed, func() {
		e.say("This device has a new key, and is fetching the spaces that were kept off it. Its open invitations and sources' links have ended.")
		e.say("The old key may have been copied. End it with `harborline device retire %s --recovery-file FILE`.", short(old.Device))
	}), unfinished)
}
