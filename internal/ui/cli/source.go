package cli

import (
	"context"
	"slices"

	"harborline/client"
)

type sourceCmd struct {
	Invite sourceInviteCmd `cmd:"" help:"Reporter: make a fresh identity and a space for one source, and the link for them."`
	Join   sourceJoinCmd   `cmd:"" help:"Source: send files to a reporter, and leave nothing on this machine."`
	Return sourceReturnCmd `cmd:"" help:"Source: come back with your code, to read replies or send more."`
	List   sourceListCmd   `cmd:"" help:"List the sources invited on this device."`
}

type sourceInviteCmd struct {
	Name    string   `arg:"" optional:"" help:"The space's name, which the source sees too. Default: a random one."`
	Host    []string `placeholder:"CARD" sep:"none" help:"A community peer to host it. Repeatable. Default: pick from the directory."`
	From    string   `placeholder:"SPACE" help:"Move a source from a space that an earlier release made under your everyday key."`
	Replace string   `placeholder:"SPACE" help:"Make a new link for the same source, who has not used the old one. Whoever uses it reads all that the space holds."`
	Yes     bool     `short:"y" help:"Do not ask if the space's hosts could give away whose it is."`
	linkFlags
}

func (s sourceInviteCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosts, err := e.allPasted(s.Host)
	if err != nil {
		return err
	}
	req := client.SourceRequest{Name: s.Name, From: s.From, Replace: s.Replace, Confirmed: s.Yes, Hosts: hosts, Expires: client.Duration(s.Expires), QR: s.QRFile != ""}
	req.Interactive = isTerminal(e.Stdin)
	invite := func() (client.Invitation, error) {
		return during(e, "Finding hosts", func() (client.Invitation, error) { return c.InviteSource(ctx, req) })
	}
	return s.show(e, func() (client.Invitation, error) {
		made, err := invite()
		if client.CodeOf(err) != client.CodeHeld || !req.Interactive {
			return made, err
		}
		if err := e.confirm(ctx, "Warning: "+err.Error()+". Make it anyway?"); err != nil {
			return made, err
		}
		req.Confirmed = true
		return invite()
	}, func(made client.Invitation) {
		if s.Replace != "" {
			e.note("The old link no longer works. Whoever uses this one reads all that is already in the space.")
		}
		e.note("Before %s, the source runs this, with Tor or another SOCKS5 proxy:", timestamp(made.Expires))
		e.note("  harborline --home NEW-FOLDER source join LINK --proxy 127.0.0.1:9050 --send FILE")
		e.note("This device lets them in when it is online. What they send appears in the space %s.", made.Scope)
		if s.From != "" {
			e.note("The documents are copied, and the link is in the old space for the source to find. Once they have moved, run `harborline space delete %s`.", s.From)
		}
		if made.SharedHosts {
			e.note("A host of it also holds your other spaces, or has seen your everyday key or may be sent it. It sees a fresh key, but could match the two by your address: `serve --source-proxy` hides that.")
		}
	})
}

type sourceListCmd struct{}

func (sourceListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	invitations, err := c.Invitations(ctx)
	if err != nil {
		return err
	}
	sources := slices.DeleteFunc(invitations, func(i client.Invitation) bool { return !i.Source })
	return list(e, sources, "No source was invited on this device. `harborline space list` has the spaces of those invited on your others.", invitationRow)
}
