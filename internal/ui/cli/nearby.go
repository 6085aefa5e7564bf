package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
)

type nearbyCmd struct {
	List    nearbyListCmd    `cmd:"" default:"1" help:"Show this device's networks, and who is nearby."`
	On      nearbyOnCmd      `cmd:"" help:"Approve this network: look for colleagues on it whenever the hosts are out of reach."`
	Off     nearbyOffCmd     `cmd:"" help:"Take that back."`
	Code    nearbyCodeCmd    `cmd:"" help:"Print a code by which a colleague finds this device, where the network blocks broadcasts."`
	Connect nearbyConnectCmd `cmd:"" help:"Find a colleague's device by its code."`
}

type nearbyListCmd struct{}

func (nearbyListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	near, err := c.Nearby(ctx)
	return e.nearby(near, err)
}

func (e *env) nearby(near client.Nearby, err error) error {
	if err != nil {
		return err
	}
	return e.result(near, func() {
		table(e, near.Networks, cmp.Or(near.Unavailable, "This device is on no local network."), func(n client.LocalNetwork) []string {
			return []string{n.Network, cmp.Or(n.Interface, "elsewhere"), when(!n.Approved, "not ") + "approved"}
		})
		if near.Searching {
			e.say("Looking for colleagues, since a space has no host in reach.")
		} else if near.Unavailable == "" {
			e.say("Not looking for colleagues now. That takes an approved network, and a shared space with no host in reach.")
		}
		for problem := range strings.Lines(near.Problem) {
			e.say("! %s", strings.TrimSpace(problem))
		}
		if len(near.Devices) > 0 {
			table(e, near.Devices, "", func(d client.NearbyDevice) []string {
				return []string{"  " + cmp.Or(d.Name, "-"), short(d.Device), cmp.Or(when(d.Connected, "connected"), when(d.WrongClock, "its clock and this one's differ: set them right, or use a code"), "nearby")}
			})
		}
	})
}

type nearbyOnCmd struct {
	Network string `arg:"" optional:"" help:"A network or an interface from \"harborline nearby\". Default: the only one."`
	Yes     bool   `short:"y" help:"Do not ask about what it shows."`
}

func (n nearbyOnCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	near, err := c.Nearby(ctx)
	if err != nil {
		return err
	} else if near.Unavailable != "" {
		return client.Errorf(client.CodeForbidden, "%s", near.Unavailable)
	}
	here := slices.DeleteFunc(near.Networks, func(each client.LocalNetwork) bool { return each.Interface == "" || !isNamed(each, n.Network) })
	if len(here) != 1 {
		return usage("name one of those that `harborline nearby` lists", "this device is on %s", count(len(here), when(n.Network != "", "such ")+"local network"))
	}
	if e.note("%s", client.BeaconCost); !n.Yes {
		if err := e.confirm(ctx, "Approve "+here[0].Network+" on "+here[0].Interface+"?"); err != nil {
			return err
		}
	}
	return e.nearby(c.ApproveNetwork(ctx, client.ApproveNetworkRequest{Network: here[0].Network, Approved: true}))
}

func isNamed(network client.LocalNetwork, name string) bool {
	return name == "" || name == network.Network || name == network.Interface
}

type nearbyOffCmd struct {
	Network string `arg:"" optional:"" help:"A network or an interface from \"harborline nearby\". Default: all."`
}

func (n nearbyOffCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	near, err := c.Nearby(ctx)
	if err != nil {
		return err
	}
	named := slices.DeleteFunc(slices.Clone(near.Networks), func(each client.LocalNetwork) bool { return !isNamed(each, n.Network) })
	if len(named) == 0 && n.Network != "" {
		return usage("name one of those that `harborline nearby` lists", "there is no network %q", n.Network)
	}
	for _, network := range named {
		if near, err = c.ApproveNetwork(ctx, client.ApproveNetworkRequest{Network: network.Network}); err != nil {
			return err
		}
	}
	return e.nearby(near, nil)
}

type nearbyCodeCmd struct{}

func (nearbyCodeCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	code, err := c.NearbyCode(ctx)
	if err != nil {
		return err
	}
	e.note("It says where this device is, so show it only to a colleague. They run `harborline nearby connect CODE`.")
	return e.result(code, func() { e.say("%s", code.Code) })
}

type nearbyConnectCmd struct {
	Code []string `arg:"" help:"What \"nearby code\" printed, or @FILE, or - for stdin."`
}

func (n nearbyConnectCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	code, err := e.pasted(strings.Join(n.Code, " "))
	if err != nil {
		return err
	}
	near, err := c.ConnectNearby(ctx, client.NearbyCode{Code: code})
	if err != nil {
		return err
	}
	return e.result(near, func() {
		e.say("That device answers. While the hosts are out of reach, prepared spaces begin to sync with it within half a minute.")
	})
}
