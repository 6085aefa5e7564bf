package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/app/local/input"
	"harborline/internal/peer"
	"harborline/internal/ui/launcher"
)

type recoverCmd struct {
	File        string        `arg:"" help:"The recovery file, or - to type the secret."`
	Peer        []string      `placeholder:"CARD" sep:"none" help:"Any community peer of your network, or an invitation from any colleague. Repeatable."`
	Name        string        `help:"The name that colleagues see. Default: the one that you had."`
	Listen      string        `placeholder:"ADDR" help:"As for serve."`
	SourceProxy string        `placeholder:"ADDR" help:"As for serve."`
	Timeout     time.Duration `default:"1m" help:"Exit 3 if the spaces take longer. Running it again carries on."`
	protectFlags
}

func (r recoverCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	file, err := e.recoveryText(ctx, r.File)
	if err != nil {
		return err
	}
	peers, err := e.allPasted(r.Peer)
	if err != nil {
		return err
	}
	var found client.Recovered
	ask := func() (err error) {
		found, err = during(e, "Recovering", func() (client.Recovered, error) {
			return c.Recover(ctx, client.RecoveryRequest{Recovery: file, Peers: peers, Timeout: client.Duration(r.Timeout)})
		})
		return err
	}
	switch {
	case !isRunning(ctx, c):
		err = r.withNewPeer(ctx, e, file, peers, ask)
	case r.SourceProxy != "":
		err = usage("stop it, and run this again", "--source-proxy cannot be given to a peer that is running")
	default:
		err = ask()
	}
	if err != nil {
		return err
	}
	if !allArrived(found) {
		err = client.Errorf(client.CodeTimeout, "some spaces have not arrived").
			WithHint("run this again before you put the recovery file away; if one has no hosts left, `harborline join --cancel ID` gives it up")
	}
	return cmp.Or(e.result(found, func() { describeRecovery(e, found) }), err)
}

// isRunning reports whether the home's peer answers, if only to say that its disk is full.
func isRunning(ctx context.Context, c *client.Client) bool {
	_, err := c.Health(ctx)
	return err == nil || client.CodeOf(err) == client.CodeFull
}

func allArrived(found client.Recovered) bool {
	return !slices.ContainsFunc(found.Spaces, func(s client.RecoveredSpace) bool { return !s.Arrived })
}

// withNewPeer makes the home, unless an earlier try has, and runs its peer for the length of work.
func (r recoverCmd) withNewPeer(ctx context.Context, e *env, file string, peers []string, work func() error) error {
	recovery, err := input.ParseRecovery(file)
	if err != nil {
		return err
	}
	config := peer.Config{Listen: r.Listen, SourceProxy: r.SourceProxy, Peers: peers}
	if config.Home, err = e.homeDir(); err != nil {
		return err
	}
	_, err = peer.Identify(config.Home)
	fresh := client.CodeOf(err) == client.CodeNotFound
	if fresh && len(r.Peer) == 0 {
		return usage("pass --peer CARD, with the card or HOST:PORT of any community peer, or a colleague's invitation", "a new device does not know where the network is")
	}
	if config.Passphrase, err = r.passphrase(ctx, e, config.Home); err != nil {
		return err
	}
	if fresh {
		opts := peer.InitOptions{Name: r.Name, Recovery: recovery, Passphrase: config.Passphrase}
		if _, err := peer.Init(config.Home, opts); err != nil {
			return err
		}
	}
	return launcher.RunPeer(ctx, config, func(*peer.Peer) error { return work() })
}

// recoveryText returns a recovery file's text. At a terminal, "-" asks for the secret.
func (e *env) recoveryText(ctx context.Context, file string) (string, error) {
	if file != "-" || !isTerminal(e.Stdin) {
		return e.fileText(file)
	}
	return e.ask(ctx, "Recovery secret: ")
}

// staysBehind is what neither a recovery nor a link brings to a new device.
const staysBehind = "Synced folders and open invitations are each device's own, and do not come along."

func describeRecovery(e *env, found client.Recovered) {
	e.say("This is a device of %s, with %s and %s.", cmp.Or(found.Name, short(found.Person)), count(len(found.Spaces), "space"), count(found.Contacts, "contact"))
	for _, s := range found.Spaces {
		e.say("  %s: %s", cmp.Or(s.Name, short(s.Space)), cmp.Or(
			when(s.NeedsProxy, "a source's space that needs a proxy: run this again with --source-proxy ADDR, or off"),
			when(!s.Arrived, "not here yet"), when(s.Locked, "opens when a colleague's device is next online"), "recovered"))
	}
	if len(found.Spaces)+len(found.Others) == 0 {
		e.say("This network has no trace of you. If that is wrong, run this again with the --peer of another.")
	}
	e.say("%s", staysBehind)
	e.say("Next: harborline serve")
	for _, d := range found.Others {
		e.say("If %s is lost: harborline device retire %s --recovery-file FILE", cmp.Or(d.Name, "the device "+short(d.Device)), short(d.Device))
	}
}
