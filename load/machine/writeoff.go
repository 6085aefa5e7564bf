package machine

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/net/mesh"
	"harborline/load/plan"
	"harborline/load/workload"
)

// followWriteOffs plays the operators who write off each provider that is lost for good.
func (m *machine) followWriteOffs(ctx context.Context) error {
	var spared []plan.PeerID
	for id := range plan.PeerID(m.Workload.CommunityPeers) {
		if len(m.plan.Peers[id].Faults) == 0 {
			spared = append(spared, id)
		}
	}
	for _, e := range m.Workload.Events {
		if !e.ForGood {
			continue
		}
		if err := m.sleepUntil(ctx, e.At.Duration()); err != nil {
			return err
		}
		if err := await.Each(ctx, spared, len(spared), func(ctx context.Context, id plan.PeerID) error {
			if m.layout.Machine(id) != m.Index {
				return nil
			}
			c := client.New(m.dirs.Home(id))
			defer c.Close()
			// Signatures count only in a network for members.
			if _, err := c.SetNetworkPolicy(ctx, client.NetworkPolicy{}); err != nil || slices.Index(spared, id) >= mesh.ExpelQuorum {
				return err
			}
			return m.writeOff(ctx, c, e)
		}); err != nil {
			return fmt.Errorf("write off a provider: %w", err)
		}
	}
	return nil
}

// writeOff signs as soon as a peer has all of the provider's as down.
func (m *machine) writeOff(ctx context.Context, c *client.Client, e workload.Event) error {
	provider := workload.ProviderName(e.Provider)
	ctx, cancel := context.WithTimeout(ctx, e.For.Duration())
	defer cancel()
	for await.Sleep(ctx, time.Second) == nil {
		network, err := c.Network(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(network.Peers, func(p client.NetworkPeer) bool { return p.Provider == provider && p.State == client.PeerUp }) {
			m.note("an operator wrote off %s after %v", provider, (m.now() - e.At.Duration()).Round(time.Second))
			_, err = c.WriteOff(ctx, provider)
			return err
		}
	}
	return ctx.Err()
}
