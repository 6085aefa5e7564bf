package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
	"harborline/internal/app/people/devices"
	"harborline/internal/peer"
)

type deviceCmd struct {
	Link       deviceLinkCmd    `cmd:"" help:"Make another device yours. Start on the new one, with no argument."`
	List       deviceListCmd    `cmd:"" default:"1" help:"List your devices."`
	Rename     deviceRenameCmd  `cmd:"" help:"Name a device."`
	Confirm    deviceConfirmCmd `cmd:"" help:"Say that a new device is yours, so that this one stops announcing it."`
	Retire     deviceRetireCmd  `cmd:"" help:"Lock a lost device out of every space, after reviewing what it granted."`
	KeepOff    deviceKeepOffCmd `cmd:"" help:"Take one space from one device, as for a border crossing."`
	Renew      deviceRenewCmd   `cmd:"" help:"Give this device a new key, and get back the spaces that were kept off it."`
	Passphrase passphraseCmd    `cmd:"" help:"Set, change or remove the passphrase that seals this device's home."`
}

type deviceLinkCmd struct {
	Text         []string `arg:"" optional:"" help:"The new device's request, or the answer to it; or @FILE, or - for stdin."`
	Name         string   `help:"With a request: what to call the new device."`
	RecoveryFile string   `placeholder:"FILE" help:"With a request: certify with the recovery file, so that the new device does not depend on this one."`
	Space        []string `placeholder:"SPACE" sep:"none" help:"With a request: give the new device only this space, for good. Repeatable. A phone needs it."`
	Yes          bool     `short:"y" help:"With a request: do not ask."`
	protectFlags
}

func (deviceLinkCmd) Help() string {
	return "Linking takes three steps:\n\n  1. On the new device:  harborline device link\n" +
		"  2. On one of yours:    harborline device link REQUEST --name NAME\n" +
		"  3. On the new device:  harborline device link ANSWER"
}

func (l deviceLinkCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	text, err := e.pasted(strings.Join(l.Text, " "))
	switch {
	case err != nil:
		return err
	case len(l.Text) == 0:
		return requestLink(e, dir)
	case devices.IsLinkAnswer(text):
		return l.finish(ctx, e, dir, text)
	default:
		return l.answer(ctx, e, c, text)
	}
}

func requestLink(e *env, dir string) error {
	request, err := peer.RequestLink(dir)
	if client.CodeOf(err) == client.CodeExists {
		return client.Errorf(client.CodeExists, "%v", err).WithHint("start on the new device, without `harborline init`, and pass its request to this command here")
	} else if err != nil {
		return err
	}
	out := struct {
		Device  string `json:"device"`
		Request string `json:"request"`
	}{request.Device.String(), request.String()}
	return e.result(out, func() {
		e.say("%s", out.Request)
		e.note("This is device %s. On a device that you already have, run `harborline device link REQUEST --name NAME`.", short(out.Device))
	})
}

func (l deviceLinkCmd) answer(ctx context.Context, e *env, c *client.Client, request string) error {
	recovery, err := e.recoveryText(ctx, l.RecoveryFile)
	if err != nil {
		return err
	}
	req := client.LinkDeviceRequest{Request: request, Name: l.Name, Spaces: l.Space, Recovery: recovery, DryRun: !l.Yes}
	linked, err := c.LinkDevice(ctx, req)
	if err == nil && req.DryRun {
		e.note("Device %s will read all that you can, and act as you%s. Link it only if it is yours and shows that ID.", short(linked.Device), when(len(l.Space) > 0, ", in those spaces"))
		if err := e.confirm(ctx, "Link it?"); err != nil {
			return err
		}
		req.DryRun = false
		linked, err = c.LinkDevice(ctx, req)
	}
	if err != nil {
		return err
	}
	return e.result(linked, func() {
		e.say("%s", cmp.Or(linked.PhoneLink, linked.Answer))
		e.note("On the new device, paste this or run `harborline device link ANSWER`. Keep this one online until it has your spaces.")
		e.note("%s", staysBehind)
	})
}

func (l deviceLinkCmd) finish(ctx context.Context, e *env, dir, answer string) error {
	passphrase, err := l.passphrase(ctx, e, dir)
	if err != nil {
		return err
	}
	id, err := peer.FinishLink(dir, answer, passphrase)
	if err != nil {
		return err
	}
	return e.result(id, func() {
		e.say("This is now a device of %s (person %s). Next: harborline serve", cmp.Or(id.Name, "a person with no name"), short(id.Person))
	})
}

type deviceListCmd struct{}

func (deviceListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	devices, err := c.Devices(ctx)
	if err != nil {
		return err
	}
	return list(e, devices, "No devices.", func(d client.Device) []string {
		return []string{short(d.Device), cmp.Or(d.Name, "-"), marks(
			when(d.This, "this device"), when(d.Confined, "chosen spaces only"), when(d.New, "new: confirm or retire it"), when(d.LinkedBy != "", "linked by "+short(d.LinkedBy)), when(d.Retired, "retired"),
			when(d.Unreviewed > 0, "grants to review in "+count(d.Unreviewed, "space")),
		)}
	})
}

type deviceConfirmCmd struct {
	Device string `arg:"" help:"Its name or ID."`
}

func (d deviceConfirmCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.ConfirmDevice(ctx, d.Device); err != nil {
		return err
	}
	return e.done("This device no longer announces it.")
}

type deviceRenameCmd struct {
	Device string `arg:"" help:"Its name or ID, or \"this\"."`
	Name   string `arg:""`
}

func (r deviceRenameCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.RenameDevice(ctx, r.Device, r.Name); err != nil {
		return err
	}
	return e.done("It is now called %s.", r.Name)
}
