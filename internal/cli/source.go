package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/peer"
)

type sourceCmd struct {
	Invite sourceInviteCmd `cmd:"" help:"Reporter: make a space for you and one source, and the link for them."`
	Join   sourceJoinCmd   `cmd:"" help:"Source: make a fresh identity, join the reporter's space, and send files."`
	List   sourceListCmd   `cmd:"" help:"List the sources invited on this device."`
}

type sourceInviteCmd struct {
	Name string   `arg:"" optional:"" help:"The space's name, which the source sees too. Default: a random one."`
	Host []string `placeholder:"CARD" sep:"none" help:"A community peer to host it. Repeatable. Default: pick from the directory."`
	linkFlags
}

func (s sourceInviteCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosts, err := e.allPasted(s.Host)
	if err != nil {
		return err
	}
	return s.show(e, func() (client.Invitation, error) {
		return during(e, "Finding hosts", func() (client.Invitation, error) {
			return c.InviteSource(ctx, client.SourceRequest{Name: s.Name, Hosts: hosts, Expires: client.Duration(s.Expires), QR: s.QRFile != ""})
		})
	}, func(made client.Invitation) {
		e.note("Before %s, the source runs this, with Tor or another SOCKS5 proxy:", timestamp(made.Expires))
		e.note("  harborline --home NEW-FOLDER source join LINK --proxy 127.0.0.1:9050 --send FILE")
		e.note("This device lets them in when it is online. What they send appears in the space %s.", made.Scope)
	})
}

type sourceListCmd struct{}

func (sourceListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	invitations, err := c.Invitations(ctx)
	if err != nil {
		return err
	}
	sources := slices.DeleteFunc(invitations, func(i client.Invitation) bool { return !i.Source })
	return list(e, sources, "No sources. Invite one with `harborline source invite`.", invitationRow)
}

type sourceJoinCmd struct {
	Link    []string      `arg:"" help:"The reporter's link, or @FILE, or - for stdin."`
	Proxy   string        `placeholder:"ADDR" xor:"route" help:"The SOCKS5 proxy for every connection, as IP:PORT or socks5://USER:PASSWORD@IP:PORT."`
	Direct  bool          `xor:"route" help:"Use no proxy. Community peers then see this machine's address."`
	Send    []string      `placeholder:"FILE" sep:"none" help:"Send a file or folder, and exit once it is saved on a host. Repeatable."`
	Timeout time.Duration `default:"24h" help:"With --send, how long to wait for the reporter's device, and then for each file."`
	Yes     bool          `short:"y" help:"Send files even if their metadata names a person or a place."`
	protectFlags
}

func (sourceJoinCmd) Help() string {
	return "Without --send the peer keeps running, as with serve. Run it again with the same home to send more."
}

func (s sourceJoinCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if s.Proxy == "" && !s.Direct {
		return usage("pass --proxy 127.0.0.1:9050 for Tor, or --direct to let community peers see your address", "say how to connect")
	}
	if err := e.checkBeforeSending(ctx, s.Send, s.Yes); err != nil {
		return err
	}
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	link, err := e.pasted(strings.Join(s.Link, " "))
	if err != nil {
		return err
	}
	passphrase, err := s.passphrase(ctx, e, dir)
	if err != nil {
		return err
	}
	if err := peer.InitSource(dir, link, s.Proxy, passphrase); err != nil {
		return err
	}
	return runPeer(ctx, peer.Config{Home: dir, Passphrase: passphrase}, func(*peer.Peer) error {
		joined, err := s.join(ctx, e, c, link)
		if err != nil {
			return err
		}
		if len(s.Send) > 0 {
			return s.send(ctx, e, c, joined)
		}
		if err := e.result(joined, func() {
			e.say("Joined %s. Use put, get and ls on it from another terminal. Press Ctrl-C to stop.", cmp.Or(joined.Name, joined.Space))
		}); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	})
}

// join waits for the reporter's device, and says what it is waiting for.
func (s sourceJoinCmd) join(ctx context.Context, e *env, c *client.Client, link string) (client.Joined, error) {
	said := ""
	for deadline := time.Now().Add(s.Timeout); ; {
		joined, err := c.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(min(s.Timeout, sourceJoinRound))})
		if !joined.Waiting && client.CodeOf(err) != client.CodeUnavailable || ctx.Err() != nil {
			return joined, err
		}
		cause := "the reporter's device is offline"
		if status, _ := c.Status(ctx); !status.Attached || !joined.Waiting {
			cause = "the network does not answer" + when(s.Proxy != "", " through the proxy")
		}
		if len(s.Send) > 0 && time.Now().After(deadline) {
			return joined, client.Errorf(client.CodeTimeout, "nothing was sent: %s", cause).WithHint("run the same command again later")
		}
		if cause != said {
			said = cause
			e.note("Waiting: %s. You can stop this and run it again later.", cause)
		}
	}
}

func (s sourceJoinCmd) send(ctx context.Context, e *env, c *client.Client, joined client.Joined) error {
	for _, file := range s.Send {
		put := putCmd{File: file, Doc: placeArg{client.Doc{Scope: joined.Space}}, waitFlags: waitFlags{client.Saved, s.Timeout}}
		put.Yes = true
		quiet := &env{Process: e.Process, home: e.home}
		quiet.Stdout = e.Stderr
		if err := put.Run(ctx, quiet, c); err != nil {
			return err
		}
	}
	return e.result(joined, func() {
		e.say("Sent to %s. To leave no keys behind, delete this home.", cmp.Or(joined.Name, joined.Space))
	})
}
