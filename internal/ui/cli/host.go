package cli

import (
	"context"
	"slices"

	"harborline/client"
)

type hostCmd struct {
	List    hostListCmd    `cmd:"" help:"List a space's hosts."`
	Relays  hostRelaysCmd  `cmd:"" help:"List the peers that may pass a large space's new writes on to its readers."`
	Add     hostAddCmd     `cmd:"" help:"Make a community peer a host. For owners."`
	Remove  hostRemoveCmd  `cmd:"" help:"Dismiss a host or a relay. For owners."`
	Auto    hostAutoCmd    `cmd:"" help:"Have the hosts chosen automatically again, and replace each other. For owners."`
	Abandon hostAbandonCmd `cmd:"" help:"Give up hosts that are gone for good, when too few are left to confirm it. For owners."`
	Replace hostReplaceCmd `cmd:"" help:"Give a space new hosts, when half or more of its own are gone for good. For owners."`
	Release hostReleaseCmd `cmd:"" help:"End the wait of a host that has restarted, or whose other hosts are gone for good."`
}

type hostListCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (l hostListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosts, err := c.Hosts(ctx, l.Space)
	if err != nil {
		return err
	}
	return listHosts(e, hosts)
}

type hostRelaysCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (l hostRelaysCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	relays, err := c.Relays(ctx, l.Space)
	if err != nil {
		return err
	}
	return list(e, relays, "The space has no relays.", func(r client.Host) []string {
		return []string{r.Device, r.Address, marks(when(r.Connected, "in use"))}
	})
}

type hostAddCmd struct {
	Space string `arg:"" complete:"scope"`
	Card  string `arg:""`
}

func (a hostAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	card, err := e.pasted(a.Card)
	if err != nil {
		return err
	}
	hosts, err := c.AddHost(ctx, a.Space, card)
	return changed(err, func() error {
		if err == nil && slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Joining }) {
			e.note("It is a host once it answers and most of the present hosts agree. If those are gone for good, run `harborline host replace`.")
		}
		return listHosts(e, hosts)
	})
}

type hostRemoveCmd struct {
	Space string `arg:"" complete:"scope"`
	Host  string `arg:"" help:"Its card, or its ID from \"host list\"."`
	waitingFlags
}

func (r hostRemoveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	host, err := e.pasted(r.Host)
	if err != nil {
		return err
	}
	hosts, err := during(e, "Removing", func() ([]client.Host, error) {
		return c.RemoveHostWith(ctx, client.HostRequest{Space: r.Space, Host: host, Waiting: r.waiting()})
	})
	return changed(err, func() error {
		e.note("No host takes its place until you run `harborline host add` or `harborline host auto`.")
		return listHosts(e, hosts)
	})
}

type hostAutoCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (a hostAutoCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosts, err := during(e, "Finding hosts", func() ([]client.Host, error) { return c.AutoHosts(ctx, a.Space) })
	return changed(err, func() error { return listHosts(e, hosts) })
}

type hostAbandonCmd struct {
	Space string   `arg:"" complete:"scope"`
	Hosts []string `arg:"" optional:"" help:"Their cards, or their IDs from \"host list\". None, if you have removed them already."`
	givingUpFlags
}

type givingUpFlags struct {
	RecoveryFile string `placeholder:"FILE" help:"Your recovery file, which a stolen device would lack. With -, type the secret."`
	Yes          bool   `short:"y" help:"Do not ask."`
}

// agree returns the recovery secret, once the user has accepted what giving up hosts costs.
func (f givingUpFlags) agree(ctx context.Context, e *env) (string, error) {
	recovery, err := e.recoveryText(ctx, f.RecoveryFile)
	if err != nil {
		return "", err
	}
	if e.note("%s", client.AbandonCost); !f.Yes {
		err = e.confirm(ctx, "Are they gone for good?")
	}
	return recovery, err
}

func (hostAbandonCmd) Help() string { return client.AbandonCost }

func (a hostAbandonCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	gone, err := e.allPasted(a.Hosts)
	if err != nil {
		return err
	}
	recovery, err := a.agree(ctx, e)
	if err != nil {
		return err
	}
	hosts, err := c.AbandonHosts(ctx, client.AbandonRequest{Space: a.Space, Hosts: gone, AcceptCost: true, Recovery: recovery})
	return changed(err, func() error {
		e.note("No host takes their place until you run `harborline host auto` or `harborline host add`.")
		return listHosts(e, hosts)
	})
}

type hostReplaceCmd struct {
	Space string `arg:"" complete:"scope"`
	givingUpFlags
}

func (hostReplaceCmd) Help() string {
	return "Every host that does not answer is given up. " + client.AbandonCost
}

func (r hostReplaceCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	e.note("This gives up every host that does not answer.")
	recovery, err := r.agree(ctx, e)
	if err != nil {
		return err
	}
	hosts, err := during(e, "Finding hosts", func() ([]client.Host, error) {
		return c.ReplaceHosts(ctx, client.ReplaceHostsRequest{Space: r.Space, AcceptCost: true, Recovery: recovery})
	})
	return changed(err, func() error {
		e.note("The members' devices now fill the new hosts. Keep this one on until `harborline status` says that the space is in sync.")
		return listHosts(e, hosts)
	})
}

// warnOfProvider says so if a space's hosts can be lost together.
func warnOfProvider(e *env, hosts []client.Host) {
	if i := slices.IndexFunc(hosts, func(h client.Host) bool { return h.Crowded }); i >= 0 {
		e.note("Half or more of the hosts are at one provider, %s, so the space pauses if that fails. `harborline network list` shows peers at others.", hosts[i].Provider)
	}
}

func listHosts(e *env, hosts []client.Host) error {
	warnOfProvider(e, hosts)
	return list(e, hosts, "The space has no hosts: it lives on its members' devices.", func(h client.Host) []string {
		return []string{h.Device, h.Address, marks(when(h.Provider != "", "at "+h.Provider), when(h.Joining, "not yet a host"), when(h.Leaving, "removal pending"), when(h.Connected, "connected"),
			when(!h.LastSync.IsZero(), "in sync "+ago(h.LastSync)))}
	})
}

type hostReleaseCmd struct {
	Space        string `arg:"" complete:"scope"`
	RecoveryFile string `placeholder:"FILE" help:"On an owner's device: your recovery file, which a stolen device would lack. With -, type the secret."`
}

func (hostReleaseCmd) Help() string {
	return "If a host's disk is older than a revocation, it will serve the revoked person until it hears better."
}

func (r hostReleaseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if r.RecoveryFile != "" {
		recovery, err := e.recoveryText(ctx, r.RecoveryFile)
		if err != nil {
			return err
		}
		if err := c.ReleaseHosts(ctx, client.ReleaseRequest{Space: r.Space, Recovery: recovery}); err != nil {
			return err
		}
		return e.done("The hosts that were waiting now go on with this device's records and their own.")
	}
	if err := c.Release(ctx, r.Space); err != nil {
		return err
	}
	return e.done("This peer now serves the space by its own records, until it hears from most of the hosts again.")
}
