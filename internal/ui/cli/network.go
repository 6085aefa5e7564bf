package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/client"
)

type networkCmd struct {
	List     networkListCmd     `cmd:"" help:"List the community peers that this peer knows of."`
	Health   networkHealthCmd   `cmd:"" help:"On a community peer, or for a keeper: show every community peer's version, load and troubles."`
	Admit    networkAdmitCmd    `cmd:"" help:"On a community peer: admit another community peer to the network."`
	Expel    networkExpelCmd    `cmd:"" help:"On a community peer: sign for putting a member out of the network. It takes two."`
	WriteOff networkWriteOffCmd `cmd:"" help:"On a community peer: sign that a provider is gone for good, so that its spaces get new hosts now. It takes two."`
	Close    networkCloseCmd    `cmd:"" help:"On a community peer: take in only those that a member has admitted."`
	Open     networkOpenCmd     `cmd:"" help:"On a community peer: take in any community peer, which opens the whole network."`
}

type networkListCmd struct{}

func (networkListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	network, err := c.Network(ctx)
	if err != nil {
		return err
	}
	return e.result(network, func() {
		table(e, network.Peers, "No community peer is known.", func(p client.NetworkPeer) []string {
			return []string{p.Device, p.Address, marks(string(p.State), when(p.Provider != "", "at "+p.Provider), when(p.Against > 0 && p.State != client.PeerExpelled, "a member has signed to expel it"),
				when(p.GivenUpBy > 0 && p.State == client.PeerDown, "a member has signed to write it off"), room(p)), operatorOf(p)}
		})
	})
}

func room(p client.NetworkPeer) string {
	return cmp.Or(when(p.Full, "no room"), when(p.Free > 0, size(p.Free)+" free"))
}

func operatorOf(p client.NetworkPeer) string { return marks(p.Name, p.Contact) }

type networkHealthCmd struct{}

func (networkHealthCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	network, err := during(e, "Asking", func() (client.Network, error) { return c.NetworkHealth(ctx) })
	if err != nil {
		return err
	}
	return e.result(network, func() {
		well := 0
		table(e, network.Peers, "No community peer is known.", func(p client.NetworkPeer) []string {
			h := p.Health
			if h == nil {
				return []string{short(p.Device), p.Address, "", "", cmp.Or(when(p.State == client.PeerUp, "no answer"), string(p.State)), operatorOf(p)}
			}
			trouble := troubles(*h)
			if trouble == "" {
				well++
			}
			load := marks(count(h.Spaces, "space"), when(h.UplinkUse > 0, fmt.Sprintf("uplink at %.0f%%", 100*h.UplinkUse)), room(p))
			return []string{short(p.Device), p.Address, h.Version, load, cmp.Or(trouble, "well"), operatorOf(p)}
		})
		e.say("Well: %d of %s.", well, count(len(network.Peers), "community peer"))
		e.say("Releases in use:")
		table(e, network.Releases, "None is known.", func(r client.ReleaseCount) []string {
			return []string{cmp.Or(r.Version, "unknown"), count(r.Peers, "community peer"), count(r.Devices, "device") + " online"}
		})
		e.say("If a provider were lost:")
		table(e, network.Providers, "No provider is known. Each operator names theirs with `harborline settings --provider NAME`.", func(p client.Provider) []string {
			return []string{p.Name, count(p.Peers, "peer"), count(p.Spaces, "space") + " would lose a copy",
				fmt.Sprint(p.WouldPause, " would pause"), fmt.Sprint(p.WouldLoseAll, " would lose every host")}
		})
	})
}

func troubles(h client.PeerHealth) string {
	some := func(n int, what string) string { return when(n > 0, count(n, "space")+" "+what) }
	return marks(when(h.Unreachable, "others cannot dial it"), when(h.BadCertificate, "bad certificate"),
		some(h.WithoutMajority, "with most hosts out of reach"), some(h.ShortOfCopies, "short of a copy"), some(h.Released, "released"),
		some(h.Full, "full"), some(h.Parked, "parked until it is upgraded"), some(h.HandingOver, "to hand over"), when(h.SlowUplink, "slow uplink"), when(h.SlowReceipts, "slow disk"))
}

type networkAdmitCmd struct {
	Card string `arg:"" help:"The card that \"harborline id\" prints on the new community peer."`
}

func (a networkAdmitCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	card, err := e.pasted(a.Card)
	if err != nil {
		return err
	}
	peer, err := c.AdmitPeer(ctx, card)
	if err != nil {
		return err
	}
	return e.result(peer, func() {
		e.say("Admitted the peer at %s. It can now be chosen as a host, and admit others.", peer.Address)
	})
}

type networkExpelCmd struct {
	Peer string `arg:"" help:"Its card, or its ID from \"network list\"."`
	Yes  bool   `short:"y" help:"Do not ask."`
}

func (x networkExpelCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(x.Peer)
	if err == nil && !x.Yes {
		err = e.confirm(ctx, "A signature cannot be taken back. Sign for expelling that peer?")
	}
	if err != nil {
		return err
	}
	peer, err := c.ExpelPeer(ctx, who)
	if err == nil && peer.State != client.PeerExpelled {
		err = client.Errorf(client.CodeTimeout, "signed, but the peer is not expelled yet").
			WithHint("a second member's operator must run `harborline network expel %s`", peer.Device)
	}
	return changed(err, func() error {
		return e.result(peer, func() {
			if peer.State == client.PeerExpelled {
				e.say("The peer at %s is expelled. Its spaces move to other hosts, unless their owners named it.", peer.Address)
			}
		})
	})
}

type networkWriteOffCmd struct {
	Provider string `arg:"" help:"Its name, from \"network list\"."`
	Yes      bool   `short:"y" help:"Do not ask."`
}

func (w networkWriteOffCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if !w.Yes {
		if err := e.confirm(ctx, "Every space with a host there will be copied to another peer. Is the provider gone for good?"); err != nil {
			return err
		}
	}
	peers, err := c.WriteOff(ctx, w.Provider)
	waiting := slices.ContainsFunc(peers, func(p client.NetworkPeer) bool { return p.State == client.PeerDown })
	if waiting {
		err = client.Errorf(client.CodeTimeout, "signed, but not all of its peers are written off yet").
			WithHint("a second member's operator must run `harborline network write-off %s`", peers[0].Provider)
	}
	return changed(err, func() error {
		return e.result(peers, func() {
			if !waiting {
				e.say("Wrote off %s. Their spaces move to other hosts, unless their owners named them.", count(len(peers), "community peer"))
			}
		})
	})
}

type networkCloseCmd struct{}

func (networkCloseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return e.setNetworkPolicy(ctx, c, client.NetworkPolicy{},
		"This peer now takes in only admitted peers. The network is for members only once every community peer does.")
}

type networkOpenCmd struct{}

func (networkOpenCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return e.setNetworkPolicy(ctx, c, client.NetworkPolicy{Open: true},
		"Anyone can now add a community peer to the network through this one, and be chosen as a host.")
}

func (e *env) setNetworkPolicy(ctx context.Context, c *client.Client, policy client.NetworkPolicy, done string) error {
	network, err := c.SetNetworkPolicy(ctx, policy)
	if err != nil {
		return err
	}
	return e.result(network, func() { e.say("%s", done) })
}
